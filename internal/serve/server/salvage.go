package server

import (
	"cmp"
	"context"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/tier"
)

const (
	salvageWindow = 64
	salvageRetry  = 200 * time.Millisecond
	// A scrub may set old entries aside while the node runs.
	salvageEvery = 10 * time.Second
	salvageAgain = time.Minute
)

// salvage hands the cluster whatever this node confirmed on a log that it then set aside.
// What the cluster has already is a repeat, and counts once.
func (n *Node) salvage(ctx context.Context) {
	failed := map[string]time.Time{}
	for more := true; more; more = wait.Sleep(ctx, salvageEvery) {
		strays, _ := n.ledger.Strays() // A directory that cannot be listed stops the ledger.
		for _, name := range strays {
			if time.Since(failed[name]) < salvageAgain {
				continue
			}
			n.ledger.SalvageFailed(name, nil)
			if err := n.salvageLog(ctx, name); err != nil && ctx.Err() == nil {
				failed[name] = time.Now()
				n.ledger.SalvageFailed(name, err)
				n.log.Error("cannot recover a log that was set aside; it is tried again in a minute", "folder", name, "error", err)
			}
		}
	}
}

// strayState is the state that a log which was set aside had reached.
type strayState struct{ *state.State }

func (s *strayState) Apply(_ uint64, entry []byte) { s.State.Apply(entry) }

func (s *strayState) Restore(_ uint64, checkpoint io.Reader) error {
	saved, err := tier.ReadCheckpoint(checkpoint, 0)
	if err == nil {
		s.State = saved.State
	}
	return err
}

// salvageLog takes revocations first: they are urgent, and decide whose lists may follow.
func (n *Node) salvageLog(ctx context.Context, name string) error {
	stray := strayState{state.New()}
	doubts, err := n.replayStray(ctx, name, &stray)
	if err != nil {
		return err
	}
	if !n.awaitCurrent(ctx) {
		return ctx.Err()
	}
	revocations := strayRevocations{node: n}
	// They are all judged before any applies, since the stray log has ordered them among themselves.
	var sound []state.Change
	for _, id := range stray.Revocations() {
		if c, holds := revocations.judge(stray.RevocationOf(id)); holds {
			sound = append(sound, c)
		}
	}
	n.salvageCredentials(ctx, stray.State, sound)
	for _, list := range stray.Lists() {
		if err := n.salvageList(ctx, name, stray.State, list); err != nil {
			return err
		}
	}
	var commits errgroup.Group
	commits.SetLimit(salvageWindow)
	var recovered, refused atomic.Int64
	damaged, err := n.ledger.ScavengeStray(ctx, name, func(data []byte) {
		// It may lie in a file that the replay did not follow.
		if c, holds := revocations.judge(state.Revocation(data)); holds {
			n.insistOnChange(ctx, c)
		}
		ticket := newTicket()
		if entry := stray.StrayEvidence(ticket, data); entry != nil && !n.holds(entry) {
			n.inspect(func(s *state.State) { entry = s.Reopening(stray.State, entry) })
			commits.Go(func() error {
				if out := n.salvageEvidence(ctx, ticket, entry); out.Took {
					recovered.Add(1)
				} else if out.Err != nil {
					refused.Add(1)
				}
				return nil
			})
		}
	})
	if err = cmp.Or(commits.Wait(), err, n.salvageRetirements(ctx, stray.State)); err != nil {
		return err
	}
	if err := cmp.Or(n.leaveDoubts(name, doubts), revocations.leave(name)); err != nil {
		return err
	}
	folder, err := n.ledger.Salvaged(name)
	n.log.Warn("recovered the evidence, revocations and lists in a log that was set aside",
		"batches", recovered.Load(), "refused", refused.Load(), "damaged_places", damaged, "folder", folder)
	return err
}

func (n *Node) holds(entry []byte) (held bool) {
	n.inspect(func(s *state.State) { held = s.Holds(entry) })
	return held
}

// salvageList puts a list in force, or leaves it to the operator.
func (n *Node) salvageList(ctx context.Context, folder string, stray *state.State, name api.Setting) error {
	text, err := stray.Setting(name).Text()
	for err == nil && n.awaitCurrent(ctx) {
		var command *state.Command
		var objection error
		n.inspect(func(s *state.State) { command, objection = s.StrayList(stray, name) })
		switch {
		case objection != nil:
			file := string(name) + ".txt"
			n.log.Warn("a log that was set aside has another list than the cluster; it is kept in that log's folder, to set again if it should hold",
				"list", name, "file", file, "cause", objection)
			return n.ledger.LeaveInStray(folder, file, text)
		case command == nil:
			return nil
		case n.saveUpload(ctx, *command, stray.UploadOf(uint64(newTicket()), name, text)) == nil:
			n.log.Warn("restored a list from a log that was set aside", "list", name)
			return nil
		}
	}
	return cmp.Or(err, ctx.Err())
}

// salvageRetirements must follow the evidence, which makes its sites active again.
func (n *Node) salvageRetirements(ctx context.Context, stray *state.State) error {
	for again := true; again && n.awaitCurrent(ctx); {
		var sites, agents map[string]state.Command
		n.inspect(func(s *state.State) { sites, agents = s.StrayRetirements(stray), s.StrayAgentRetirements(stray) })
		again = false
		for agent, command := range agents {
			again = n.saveAgentRetirement(ctx, command, agent) != nil || again
		}
		for site, command := range sites {
			if n.saveRetirement(ctx, command, site) != nil {
				again = true
			} else {
				n.log.Warn("retired a site, as a log that was set aside had done", "site", site)
			}
		}
	}
	return ctx.Err()
}

func (n *Node) insistOnChange(ctx context.Context, c state.Change) {
	ticket := newTicket()
	if entry, err := state.ChangeEntry(ticket, c); err == nil {
		n.insist(ctx, ticket, entry, func() bool { return true })
	}
}

// salvageEvidence offers what is left of an import's chunk until the cluster has every record. It gives way to live evidence.
func (n *Node) salvageEvidence(ctx context.Context, ticket state.Ticket, entry []byte) (out state.Outcome) {
	for entry != nil {
		if out = n.insist(ctx, ticket, entry, func() bool { return n.host.Pressure() < importPressure }); out.Known == nil {
			break
		}
		now, _ := n.clocks.now()
		ticket = newTicket()
		entry, out.Err = state.ChunkWithout(ticket, entry, out.Known, now)
	}
	return out
}

// insist repeats an entry, whenever there is room for it, until the state machine has seen it or ctx ends.
func (n *Node) insist(ctx context.Context, ticket state.Ticket, entry []byte, room func() bool) (out state.Outcome) {
	for ctx.Err() == nil {
		if room() {
			if out, _ = n.commit(ctx, commandPatience, ticket, entry); out.Ticket == ticket {
				break
			}
		}
		wait.Sleep(ctx, salvageRetry)
	}
	return out
}
