package replica

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"hopscope/internal/ledger/store"
)

// startingMembership squares the command line with the directory, or refuses.
// latest is the last membership in the log, which may not be committed.
func startingMembership(cfg Config, committed, latest Membership) (Membership, error) {
	alone, owner := []string{cfg.Addr}, cfg.Store.Owner()
	// A log that is young or damaged may not name the others.
	hasOthers := len(committed.Voters) > 1 || !slices.Equal(cfg.Peers, alone)
	cutShort := owner.Left != 0 && committed.Cluster == owner.Left && !cfg.Store.Damaged()
	switch state, _ := cfg.Store.Durable(); {
	case !cfg.ForceAlone || cfg.Reopened || !state.Partial && slices.Equal(committed.Voters, alone):
	case owner.Addr == "" && !cfg.Store.Damaged():
		cfg.Logger.Warn("ignoring --force-alone, because the data directory is empty")
	case hasOthers && !owner.Unforced && !cutShort && cmp.Or(owner.Addr, cfg.Addr) == cfg.Addr:
		// It holds for one outage, and may have been left in the command. At a new address, the node could not rejoin.
		cfg.Logger.Warn("ignoring --force-alone, because the last start may have had it too; if a majority is lost again, start once without it, and then with it")
	default:
		cfg.Logger.Warn("forced to become a new cluster of one; entries that this disk lacks are lost")
		return Membership{Cluster: cfg.Rand.Uint64() | 1, Version: max(latest.Version, 1) + 1, Voters: alone}, nil
	}
	return checkedMembership(cfg, committed, latest)
}

func beganAlone(owner store.Owner) bool {
	return owner.Growing || slices.Equal(owner.Peers, []string{owner.Addr})
}

// nextOwner is what the directory records of this start.
func nextOwner(cfg Config, members, latest Membership) store.Owner {
	last, newcomers := cfg.Store.Owner(), map[string]uint64{}
	for _, peer := range cfg.Peers {
		since, awaited := last.Newcomers[peer]
		if !slices.Contains(last.Peers, peer) || last.Growing && last.Newcomers == nil {
			since, awaited = last.Version, last.Addr != ""
		}
		if awaited && !cfg.ForceAlone && !members.settledSince(peer, since) {
			newcomers[peer] = since
		}
	}
	owner := store.Owner{
		Addr: cfg.Addr, Peers: cfg.Peers, Growing: len(newcomers) > 0, Newcomers: newcomers, Version: members.Version,
		Cluster: cmp.Or(members.Cluster, last.Cluster), Unforced: !cfg.ForceAlone,
	}
	if members.Version > 0 && members.Cluster != latest.Cluster {
		owner.Left = latest.Cluster
	}
	return owner
}

// newcomers are the voters that the cluster is about to add, going by --peers. For all that this disk
// can tell it added them long ago, and has been rolled back, so it must hear from them before it serves.
// One that the log has added or removed since it was listed is accounted for.
func (c *Core) newcomers() (addrs []string) {
	for _, peer := range c.owner.Peers {
		if since, awaited := c.owner.Newcomers[peer]; awaited && !c.known.settledSince(peer, since) {
			addrs = append(addrs, peer)
		}
	}
	return addrs
}

// LoneFounder returns the only voter if it runs without peers. Were it to gain any
// and then lose its disk, it would found a second cluster.
func (c *Core) LoneFounder() string {
	if len(c.known.Voters) != 1 {
		return ""
	}
	founder := c.known.Voters[0]
	if founder == c.addr && c.hello().Peerless || founder != c.addr && c.recent(c.peer(founder)) && c.peer(founder).hello.Peerless {
		return founder
	}
	return ""
}

func checkedMembership(cfg Config, committed, latest Membership) (Membership, error) {
	owner, damaged, alone := cfg.Store.Owner(), cfg.Store.Damaged(), []string{cfg.Addr}
	m := committed
	if m.Version == 0 {
		m.Voters = cfg.Peers
	}
	startsAlone := slices.Equal(cfg.Peers, alone)
	wasAlone := beganAlone(owner) && len(latest.Voters) <= 1 && !latest.Changed
	switch {
	case wasAlone && startsAlone:
		if latest.Version > 0 && !committed.IsVoter(cfg.Addr) { // A cluster of one may move.
			m = Membership{Cluster: latest.Cluster, Version: latest.Version + 1, Voters: alone}
		}
	case wasAlone && !damaged && (cfg.Worker || !committed.IsVoter(cfg.Addr)):
		return m, fmt.Errorf("the data directory holds a cluster of one at %s: to grow it, start it once at this address without --peers, and with --advertise %s; or use an empty directory", owner.Addr, cfg.Addr)
	case owner.Addr != "" && owner.Addr != cfg.Addr:
		return m, fmt.Errorf("the data directory belongs to node %s of the cluster %s, not to %s",
			owner.Addr, strings.Join(m.Voters, ","), cfg.Addr)
	case startsAlone && m.Version == 0 && owner.Addr != "":
		return m, fmt.Errorf("the data directory belongs to the cluster %s: give --peers", strings.Join(owner.Peers, ","))
	}
	if state, _ := cfg.Store.Durable(); state.Partial && !startsAlone && owner.Cluster != 0 && owner.Cluster != m.Cluster {
		m = Membership{Voters: cfg.Peers} // What is left of its log ends in a cluster that was given up.
	}
	if !damaged {
		return m, nil
	}
	if slices.Equal(m.Voters, alone) {
		if startsAlone {
			return m, fmt.Errorf("%w; no other voter can repair it: restore the directory from a backup, or accept the loss with --force-alone", cfg.Store.Damage())
		}
		m = Membership{Cluster: m.Cluster, Voters: cfg.Peers} // What is left of its log ends before the others joined.
	}
	cfg.Logger.Warn("the data directory is damaged, and will be repaired from the other voters", "cause", cfg.Store.Damage())
	return m, nil
}
