package tally

import (
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// A backlog comes after newer evidence, and a cut applies its traces before its results.
// So a flow's earlier paths are kept for as long as results for them come in, or may yet.

// mostStints bounds the paths that are kept of one flow.
const mostStints = 64

// A Stint is a path that a flow took from some time on.
type Stint struct {
	From  clock.Time
	Links []topo.LinkID
	// Paid is the newest of what its links were given, if a late trace may yet divide it.
	Paid Shares
}

// Past holds a flow's paths up to Until, oldest first. The list is replaced, never changed.
type Past struct {
	Stints []Stint
	Until  clock.Time
	// Owed is from after Until, but left the rings when the flow moved.
	Owed Shares
	// Used is when it was last needed, by the cluster's clock.
	Used Second
}

// at returns the place of the stint that holds a time. The first also stands for all before it.
func (p *Past) at(when clock.Time) int {
	i := len(p.Stints) - 1
	for i > 0 && p.Stints[i].From > when {
		i--
	}
	return i
}

// extendPast notes that a flow took a path from its last known change until some time, and pays the path for that time.
// It returns what the flow still owes.
func (t *Tally) extendPast(id topo.FlowID, path *topo.Path, since, until clock.Time) (owed Shares) {
	f, p := &t.Flows[id], t.Pasts[id]
	paid, owed := t.owedShares(id).split(SecondOf(until))
	sent, lost := owed.sum()
	t.credit(path.Links(), f.Sent-sent, f.Lost-lost)
	f.Sent, f.Lost = sent, lost
	if until > p.Until {
		if !t.mayLackTraces(id) {
			paid = nil
		}
		p.Stints, p.Until = append(slices.Clip(p.Stints), Stint{max(since, p.Until), slices.Clone(path.Links()), paid}), until
	}
	_, p.Owed = p.Owed.split(SecondOf(until))
	t.keepPast(id, p)
	return owed
}

// leave ends a flow's stint on a path. Its rings are about to be restarted, which keeps only single seconds.
func (t *Tally) leave(id topo.FlowID, path *topo.Path, since, until clock.Time) {
	owed := t.extendPast(id, path, since, until)
	p := t.Pasts[id]
	p.Owed, _ = owed.split(t.Flows[id].Newest - Slices)
	t.keepPast(id, p)
}

func (t *Tally) mayLackTraces(id topo.FlowID) bool { return t.Lacks == nil || t.Lacks(id) }

func (t *Tally) keepPast(id topo.FlowID, p Past) {
	if t.Pasts == nil {
		t.Pasts = map[topo.FlowID]Past{}
	}
	if p.Used = SecondOf(t.Now); len(p.Stints) > mostStints {
		p.Stints = p.Stints[len(p.Stints)-mostStints:]
		t.forgetSightings(id, p.Stints[0].From)
	}
	t.Pasts[id], t.Flows[id].PastUntil = p, uint32(SecondOf(p.Until))
}

// applyOldTrace puts a trace that is older than its flow's last among the flow's stints, and gives it the results of its time.
func (t *Tally) applyOldTrace(id topo.FlowID, trace *evidence.Trace, at clock.Time) {
	flow := &t.m.Flows[id]
	now := slices.Clone(flow.Path.Links())
	then := now
	if p, past := t.pastAt(id, at); past {
		then = p.Stints[p.at(at)].Links
	}
	added := Stint{From: at, Links: t.m.LinksThen(id, trace, at, then, now)}
	if slices.Equal(added.Links, then) {
		t.sight(id, trace, at)
		return
	}
	t.Grow()
	t.extendPast(id, &flow.Path, flow.Since, flow.Traced)
	p := t.Pasts[id]
	p.Stints = slices.Clone(p.Stints)
	i := p.at(at)
	old, end := &p.Stints[i], p.Until
	if i+1 < len(p.Stints) {
		end = p.Stints[i+1].From
	}
	// The flow was on the old path whenever a trace showed a hop that only that one has.
	apart, stints := t.m.Apart(old.Links, added.Links), []Stint(nil)
	if old.From <= at {
		old.Paid, added.Paid = old.Paid.split(SecondOf(at))
		i++
	} else {
		end = old.From
		added.Paid, old.Paid = old.Paid.split(SecondOf(old.From) - 1)
		if from, seen := t.firstSighted(id, apart, 0, at); seen {
			stints = []Stint{{From: from, Links: old.Links}}
			stints[0].Paid, added.Paid = added.Paid.split(SecondOf(at))
		}
	}
	back, returned := t.firstSighted(id, apart, at, end)
	if returned {
		resumed := Stint{From: back, Links: old.Links}
		added.Paid, resumed.Paid = added.Paid.split(SecondOf(back) - 1)
		stints = append(stints, added, resumed)
	} else {
		stints = append(stints, added)
	}
	sent, lost := added.Paid.sum()
	t.debit(old.Links, sent, lost)
	t.credit(added.Links, sent, lost)
	p.Stints = slices.Insert(p.Stints, i, stints...)
	t.keepPast(id, p)
}

// pastAt returns a flow's past, if a time is in it, and notes that it is in use.
func (t *Tally) pastAt(id topo.FlowID, when clock.Time) (Past, bool) {
	if SecondOf(when) > Second(t.Flows[id].PastUntil) {
		return Past{}, false
	}
	p := t.Pasts[id]
	if when >= p.Until {
		return Past{}, false
	}
	p.Used = SecondOf(t.Now)
	t.Pasts[id] = p
	return p, true
}

// payPast gives a result to the path that its flow then took, and reports whether it is from the flow's past.
func (t *Tally) payPast(id topo.FlowID, when clock.Time, sent, lost uint32) bool {
	p, past := t.pastAt(id, when)
	if !past {
		return false
	}
	i := p.at(when)
	if t.credit(p.Stints[i].Links, sent, lost); t.mayLackTraces(id) {
		p.Stints = slices.Clone(p.Stints)
		p.Stints[i].Paid = p.Stints[i].Paid.with(shareAt(SecondOf(when), sent, lost))
		t.Pasts[id] = p
	}
	return true
}

// outOfUse reports whether no backlog is expected to need what was kept of a flow.
func (t *Tally) outOfUse(id topo.FlowID, used Second) bool {
	return SecondOf(t.Now)-used > Horizon && (t.Awaited == nil || !t.Awaited(t.m.Flows[id].Agent))
}

// tidyPast drops a flow's past once it is out of use. Until then it keeps its links on the map.
func (t *Tally) tidyPast(id topo.FlowID, gone bool) {
	if t.tidySightings(id, gone); t.Flows[id].PastUntil == 0 {
		return
	}
	p := t.Pasts[id]
	if gone || t.outOfUse(id, p.Used) {
		t.forgetSightings(id, p.Until)
		delete(t.Pasts, id)
		t.Flows[id].PastUntil = 0
		return
	}
	for _, stint := range p.Stints {
		for _, link := range stint.Links {
			t.m.Links[link].Idle = 0
		}
	}
}
