package replica

import (
	"fmt"
	"slices"
	"strings"
)

const acceptLoss = "`hopscope cluster recover --accept-loss`"

// waiting tells an operator why the node is not serving and whom it waits for, or returns "".
func (c *Core) waiting() string {
	t := c.count(0)
	var foreign, forked, rivals, ahead []string
	for _, p := range c.peers {
		switch {
		case slices.Contains(c.rivals(), p):
			rivals = append(rivals, p.addr)
		case p.forked:
			forked = append(forked, p.addr)
		case p.foreign && c.known.IsVoter(p.addr):
			foreign = append(foreign, p.addr)
		case c.ahead(p, t):
			ahead = append(ahead, p.addr)
		}
	}
	missing := list(t.missing)
	switch {
	case len(rivals) > 0:
		return fmt.Sprintf("this node started on an old or empty disk, and %s holds a later history of the cluster; "+
			"start that history's other voters, or run %s on every node: they then go back to it, unless only workers hold it", list(rivals), acceptLoss)
	case !c.known.Has(c.addr) && !c.worker:
		return "this node is not a member of the cluster; add it with `hopscope cluster add`"
	case c.leader != 0 && c.known.Version == 0 && missing != "":
		return "a new cluster starts when every voter is up; waiting for " + missing
	case c.leader != 0:
		return ""
	case !c.known.Has(c.addr) && c.rejoin.admitted:
		return "this worker was removed from the cluster; stop it, or restart it to join again"
	case len(forked) > 0:
		return list(forked) + ": holding another history than this node; `hopscope cluster list` there says what to do"
	case c.Seceded() != nil:
		return list(c.Seceded()) + ": in another cluster than this node, and serving; if that followed --force-alone, wipe this node and add it there"
	case len(foreign) > 0:
		return list(foreign) + ": in another cluster than this node, or given other --peers"
	case c.rejoin.admitted && missing != "":
		return "no leader; no word from " + missing
	case t.Short && !t.leader && len(ahead) > 0:
		return list(ahead) + " holds acknowledged entries that no voter has; restore the voters' disks, or start that node with --force-alone"
	case c.rejoin.admitted:
		return "no leader; an election is under way"
	case t.leader:
		return "waiting for the leader to confirm this node"
	case missing == "" && t.Lossy():
		return fmt.Sprintf("%s: empty, old or damaged, and a majority of the voters that this node knows of; "+
			"waiting for their disks, or for any voter that was added later (if there is none, run %s)", list(t.blank), acceptLoss)
	case missing == "":
		return "this node has just started, and is comparing logs with the other voters"
	case len(c.known.Voters) > 1 && slices.ContainsFunc(t.missing, func(addr string) bool { return slices.Contains(c.newcomers(), addr) && !c.known.IsVoter(addr) }):
		return "--peers lists a voter that this disk does not know of, so the disk may be old; waiting for " + missing + " (if it is no voter, take it out of --peers)"
	case c.newcomers() != nil && len(c.known.Voters) <= 1:
		return "this node was a cluster of one, and serves once all its --peers are up; waiting for " + missing + " (to stay alone, start it without --peers)"
	case c.known.Version == 0 && c.last.Index == 0:
		return "an empty node starts when every other voter is up, or a leader confirms it; waiting for " + missing
	}
	return fmt.Sprintf("this node restarted, and must hear from every voter to know that it has lost nothing; waiting for %s "+
		"(if they are gone for good, run %s)", missing, acceptLoss)
}

func list(addrs []string) string { return strings.Join(addrs, ", ") }
