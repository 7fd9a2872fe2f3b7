package server

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
)

const (
	// ticksPerCut also sets how soon a change of leader is noticed.
	ticksPerCut = 10
	// A new cluster waits up to this long to hear every voter's clock, because
	// cluster time can never take back a first cut that a fast clock put too late.
	firstCutPatience = 5 * time.Second
	// disputePatience is how long clocks that disagree wait for the other voters'.
	disputePatience = time.Second
	// A voter that has kept time settles a tie once no cut has come for settleTieAfter. One that has not waits tiePatience for that.
	settleTieAfter = state.SlowCutInterval + state.CutInterval
	tiePatience    = settleTieAfter + 2*state.CutInterval
	// A node that has not ticked for stallAfter was paused. The requests that piled up meanwhile are read within drainTime.
	stallAfter = 2 * time.Second
	drainTime  = time.Second
)

// clocks is the node's state.Timekeeper, made safe for concurrent use.
type clocks struct {
	mu     sync.Mutex
	keeper state.Timekeeper
	// The keeper goes by this node's clock less slewed, since a time daemon slews even the monotonic one. lastSlew is as readSlew gave it.
	slewed   time.Duration
	lastSlew *time.Duration
	// agreed is when the voters' clocks were last undisputed.
	agreed clock.Time
	// untied is when there was last no tie, or no current log to settle one.
	untied clock.Time
	// witnesses holds, by host, the time that senders gave before the node had any, less its own clock.
	witnesses map[string]time.Duration
	// behind is how far a guess at cluster time has been seen to lag the log.
	behind time.Duration
	// first is the first cluster time that this run of the node knew.
	first atomic.Int64
	// caughtUp is set once the node has applied all that was committed before it started.
	caughtUp atomic.Bool
	// ticked is the node's last tick, and woke its first after a stall, on its own clock.
	ticked, woke atomic.Int64
}

// tick returns for how long the node has stood still. It heard nobody meanwhile, so that uses up no patience.
func (c *clocks) tick(at clock.Time) (lost time.Duration) {
	last := cmp.Or(clock.Time(c.ticked.Load()), at)
	if at.Sub(last) > stallAfter {
		c.woke.Store(int64(at))
	}
	c.ticked.Store(int64(at))
	lost = max(at.Sub(last)-state.CutInterval, 0)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.agreed, c.untied = c.agreed.Add(lost), c.untied.Add(lost)
	return lost
}

// stalled reports whether a request that is read now may have waited out a pause.
func (c *clocks) stalled(at clock.Time) bool {
	return at.Sub(clock.Time(c.ticked.Load())) > stallAfter || at.Sub(clock.Time(c.woke.Load())) < drainTime
}

func (c *clocks) with(use func(*state.Timekeeper)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	use(&c.keeper)
}

func (c *clocks) now() (clock.Time, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.keeper.Now(c.steady(clock.Now()))
}

// steady needs mu.
func (c *clocks) steady(at clock.Time) clock.Time { return at.Add(-c.slewed) }

func (c *clocks) noteSlew(slew time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lastSlew != nil {
		c.slewed += slew - *c.lastSlew
	}
	c.lastSlew = &slew
}

func (c *clocks) sawCut(cut clock.Time) {
	c.with(func(k *state.Timekeeper) { k.SawCut(cut, c.steady(clock.Now())) })
}

func (n *Node) tick(ctx context.Context) {
	beat := wait.Ticks(ctx, state.CutInterval/ticksPerCut)
	var last ledger.Status
	var leaderSince time.Time
	for ticks := ticksPerCut; ; ticks++ {
		if !beat.Wait(ctx) {
			return
		}
		at := clock.Now()
		leaderSince = leaderSince.Add(n.clocks.tick(at))
		if slew, ok := readSlew(); ok {
			n.clocks.noteSlew(slew)
		}
		status := n.ledger.Status()
		n.checkpoints.trail.note(&status, at)
		if status.Leader != last.Leader || status.Term != last.Term {
			last, leaderSince, ticks = status, time.Now(), ticksPerCut
			n.leaderChanged.Fire()
		}
		caughtUp := n.clocks.caughtUp.Load() // before the offsets that it vouches for
		voters, heardAll := n.clocks.hear(status.Members, n.loggedOffsets(), caughtUp, at)
		// Cuts that are made while the state is being restored would only add to the replay.
		if status.IsLeader && caughtUp && n.mayCutAfter(ticks) {
			ticks = 0
			n.cut(status.History(), voters, heardAll || time.Since(leaderSince) > firstCutPatience)
		} else if !status.IsLeader && caughtUp && ticks >= ticksPerCut {
			ticks = 0
			n.settleTie(voters)
		}
	}
}

// mayCutAfter reports whether so many ticks are enough between two cuts.
func (n *Node) mayCutAfter(ticks int) bool {
	since := time.Duration(ticks) * state.CutInterval / ticksPerCut
	return since >= state.CutInterval && n.host.ReadyForCut() || since >= crowdedCutInterval && n.crowded()
}

// catchUp notes when the offsets that this node has logged are the cluster's.
func (n *Node) catchUp(ctx context.Context) {
	for wait.Sleep(ctx, 10*time.Millisecond) {
		if _, err := n.ledger.ReadBarrier(ctx); err == nil {
			n.clocks.caughtUp.Store(true)
			return
		}
	}
}

// hear takes the members' clocks, and votes unless the answer could be a wrong
// clock's. While some are unheard, only a current log says which of the rest are wrong.
func (c *clocks) hear(members []ledger.Member, logged map[string]time.Duration, logIsCurrent bool, at clock.Time) (voters []string, heardAll bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	k := &c.keeper
	for _, m := range members {
		if m.ClockKnown {
			k.Hear(m.Addr, at.Add(m.ClockOffset), c.steady(at))
		} else {
			k.Forget(m.Addr)
		}
		if m.Voter {
			voters = append(voters, m.Addr)
		}
	}
	disputed := k.Disputed(voters, logged)
	if !disputed || c.agreed == 0 {
		c.agreed = at
	}
	if !k.Kept() && logIsCurrent && c.untied != 0 && at.Sub(c.untied) > witnessPatience && k.Tied(voters, logged) {
		c.askWitnesses(at)
	}
	blind := !k.Kept() && k.Tied(voters, logged)
	if !blind || !logIsCurrent || c.untied == 0 {
		c.untied = at
	}
	if (!disputed || logIsCurrent && at.Sub(c.agreed) > disputePatience) && (!blind || at.Sub(c.untied) > tiePatience) {
		k.Vote(voters, logged)
	}
	if now, timed := k.Now(c.steady(at)); timed {
		c.first.CompareAndSwap(0, int64(now))
	}
	return voters, k.HeardAll(voters)
}

// GuessTime is cluster time as well as the node can tell, even alone and just started. Its clock may have been set since its offset was logged.
func (n *Node) GuessTime() clock.Time {
	var kept bool
	n.clocks.with(func(k *state.Timekeeper) { kept = k.Kept() })
	now, _ := n.clocks.now()
	if !kept {
		self := n.Addr()
		var logged clock.Time
		n.inspect(func(s *state.State) { now, logged = clock.Now().Add(-s.LoggedOffsets()[self]), s.Time() })
		now = n.clocks.notBefore(now, logged)
	}
	return now
}

// notBefore puts a guess forward to the log's last time. It runs on from there, since an alert's patience is counted on it.
func (c *clocks) notBefore(guess, logged clock.Time) clock.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.behind = max(c.behind, logged.Sub(guess))
	return guess.Add(c.behind)
}

func (n *Node) loggedOffsets() (offsets map[string]time.Duration) {
	n.inspect(func(s *state.State) { offsets = s.LoggedOffsets() })
	return offsets
}

// crowdedCutInterval gives the last cut time to commit.
const crowdedCutInterval = 50 * time.Millisecond

// maxUncut is how many results the busiest host may hold for the next cut, however far behind the solver is.
// It grows with the fleet, whose usual rate must not force cuts on a solver that has no time for them.
func maxUncut(agents int) float64 {
	const least, perAgent, most = 2 << 20, 2500, 8 << 20
	return float64(min(max(least, perAgent*agents), most))
}

func (n *Node) crowded() bool {
	var results, limit float64
	n.inspect(func(s *state.State) {
		results, limit = float64(s.Totals.Results-min(n.cutResults.Load(), s.Totals.Results)), maxUncut(len(s.Agents))
	})
	return results >= limit && results*n.host.Busiest() >= limit
}

// cut proposes a cut if one is due, and the voters' clock offsets if they have moved.
func (n *Node) cut(history uint64, voters []string, mayBeFirst bool) {
	now, due := n.clocks.now()
	crowded, unsolved := n.crowded(), n.host.Unsolved()
	n.inspect(func(s *state.State) {
		due = due && (crowded || s.CutDue(now, unsolved)) && (mayBeFirst || s.Time() != 0)
	})
	if !due {
		return
	}
	// The offsets go first, so that no log has a cut and nothing to say whose clock made it.
	if err := cmp.Or(n.logOffsets(voters), n.proposeAndForget(state.CutEntryOf(history, now))); err != nil {
		n.log.Error("cannot propose a cut", "error", err)
	}
}

// settleTie logs whose clock has moved, for a leader that has just started and cannot tell.
func (n *Node) settleTie(voters []string) {
	now, timed := n.clocks.now()
	logged := n.loggedOffsets()
	var tied, awaited bool
	n.clocks.with(func(k *state.Timekeeper) { tied = k.Tied(voters, logged) })
	n.inspect(func(s *state.State) { awaited = s.Time() != 0 && now.Sub(s.Time()) > settleTieAfter })
	if timed && tied && awaited {
		if err := n.logOffsets(voters); err != nil {
			n.log.Error("cannot propose the clocks' offsets", "error", err)
		}
	}
}

func (n *Node) logOffsets(voters []string) error {
	var offsets map[string]time.Duration
	logged := n.loggedOffsets()
	if n.clocks.with(func(k *state.Timekeeper) { offsets = k.Drifted(voters, logged) }); offsets == nil {
		return nil
	}
	entry, err := state.ChangeEntry(0, state.Change{ClockOffsets: offsets})
	if err != nil {
		return err
	}
	return n.proposeAndForget(entry)
}
