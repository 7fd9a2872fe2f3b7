package incident

import (
	"cmp"
	"math"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// Phase is where an incident is in its life.
type Phase uint8

// The phases. The first three are open.
const (
	// Hurt witnesses still suffer on their paths.
	Hurt Phase = iota + 1
	// HoldDown is a calm that has yet to be proved.
	HoldDown
	// Unseen means that no witness shows how the place is.
	Unseen
	Cleared
	// Closed is an end with no proof of repair.
	Closed
)

// An event is a reading of the witnesses, or a decision from outside.
type event uint8

const (
	readHurt event = iota
	readCalm
	readUnseen
	readWell
	relapsed
	closed
	events
)

// transitions gives the next phase. A calm does not bring an unseen incident back, since that would page again for a repair.
var transitions = [...][events]Phase{
	Hurt:     {readHurt: Hurt, readCalm: HoldDown, readUnseen: Unseen, readWell: Cleared, closed: Closed},
	HoldDown: {readHurt: Hurt, readCalm: HoldDown, readUnseen: Unseen, readWell: Cleared, closed: Closed},
	Unseen:   {readHurt: Hurt, readCalm: Unseen, readUnseen: Unseen, readWell: Cleared, closed: Closed},
	Cleared:  {relapsed: Hurt},
	Closed:   {},
}

const (
	// A finding is fresh for so long, and a gap in the counts that is longer hides when a fault ended.
	lately = 5 * time.Second
	// retiredFor is how long a verdict outlasts the retirement of all its sites.
	retiredFor = time.Minute
)

// An Incident is one fault's verdict, and the witnesses that it rests on.
type Incident struct {
	Verdict verdict.Verdict
	Phase   Phase
	// Entered is when the phase began, and Sighted when it last ceased to be unseen.
	Entered, Sighted clock.Time
	Groups           []*group
	// Pause is the longest calm after which the harm came back.
	Pause time.Duration
	// Former is the spell that had cleared, until a relapse is placed.
	Former *verdict.Spell

	// Reading is the latest, made at ReadAt.
	Reading Reading
	ReadAt  clock.Time
	// LastHurt is when the witnesses last suffered, and Found when a trial last saw the harm.
	LastHurt, Found clock.Time
	// ProvedAt is when probes last showed the harm at the named place. Only probes renew it.
	ProvedAt clock.Time
	// Excused is the last time until which no trial could have renewed it. Inherited is set from a handover until the name is proved anew.
	Excused   clock.Time
	Inherited bool
	// Idle is how long it has been unseen while its sites reported, and Retired is since when they all have been that.
	Idle    time.Duration
	Retired clock.Time
	// Unlisted is when it succeeded a verdict that was closed, until its witnesses suffer.
	Unlisted clock.Time
	// NotBefore is when that verdict was closed, if the harm was not in sight then. An earlier onset is that verdict's.
	NotBefore clock.Time
	// PlacedLight is set once a light loss has been placed in its present spell.
	PlacedLight bool
	// Tested are the witnesses that an experiment rests on. They share TestRate probes a second, and no others while Hushed.
	Tested   []seam.Key
	TestRate float64
	Hushed   bool
	// AtLimit is set once some of its witnesses were shown to lose to a limit.
	AtLimit bool
	// Policed is set if its loss was shown to be a limit's, and never a fault's. The calm that ends it is then no repair.
	Policed bool
	// Stale is set while the record lacks a change.
	Stale bool
}

// A Finding is what trials say of an incident's harm.
type Finding struct {
	// Place is named, unless there is a Reason.
	Place      verdict.Place
	Reason     verdict.ReasonCode
	Candidates []verdict.Place
	Only       evidence.Kind
	// Seen is when they last saw the harm. Evidence is nil if they have no new figures.
	Seen               clock.Time
	Loss, AddedDelayMs float64
	Impact             verdict.Impact
	Evidence           *verdict.Evidence
}

// Open reports whether the incident has neither cleared nor been closed.
func (in *Incident) Open() bool { return in.Phase < Cleared }

// Returned reports whether its witnesses have only just come back into sight.
func (in *Incident) Returned(now clock.Time) bool {
	return in.Sighted != 0 && now.Sub(in.Sighted) < nameFor
}

// on makes the transition for an event, and reports whether there is one.
func (in *Incident) on(e event, now clock.Time) bool {
	next := transitions[in.Phase][e]
	if next != 0 && next != in.Phase {
		in.Stale = in.Stale || next == Unseen || in.Phase == Unseen
		if in.Phase == Unseen {
			in.Sighted = now
		}
		in.Phase, in.Entered, in.Idle, in.Retired = next, now, 0, 0
		in.Verdict.Unconfirmed = in.Verdict.Unconfirmed && next == Closed
	}
	return next != 0
}

// Date sets when the present spell began. It is unknown if the flows were not seen well just before.
func (in *Incident) Date(since clock.Time, unknown bool) {
	if in.NotBefore != 0 && since < in.NotBefore {
		return
	}
	if in.Former != nil {
		since = max(since, in.Former.To)
	}
	in.Verdict.Since, in.Verdict.SinceUnknown = since, unknown
}

// Describe has the verdict say what trials have found. What they found before the witnesses were lost from sight is ignored.
func (in *Incident) Describe(f *Finding, now clock.Time) {
	if in.Found = max(in.Found, f.Seen); in.Phase == Unseen && now.Sub(f.Seen) <= lately {
		in.on(readHurt, now)
	}
	v := &in.Verdict
	if !in.Open() || in.Phase == Unseen || f.Reason == "" && v.LastNamed != nil && now.Sub(f.Seen) > recordedSlack*in.patience() {
		return
	}
	if f.Reason != "" {
		in.unname(f.Reason, now)
		if f.Candidates != nil {
			v.Candidates = f.Candidates
		}
	} else {
		v.Explain("")
		v.State, v.Place, v.Candidates, v.LastNamed = verdict.Named, f.Place, nil, nil
		in.Former, in.Stale = nil, in.Stale || in.Former != nil
		in.AtLimit, in.Policed = false, false
		in.Prove(f.Seen)
		if in.isRecorded() || v.Scope == verdict.ScopeReturnPath {
			in.Excused = now // A recording cannot be asked for fresh proof, and the trials of a way back come one by one.
		}
	}
	// The witnesses have fresher figures than a trial that has ended.
	if f.Evidence != nil && (v.Evidence == nil || now.Sub(f.Seen) <= 2*lately || f.Seen > v.Measured) {
		v.Loss, v.AddedDelayMs, v.Only = f.Loss, f.AddedDelayMs, f.Only
		v.Impact, v.Evidence, v.Measured = new(f.Impact), f.Evidence, max(v.Measured, f.Seen)
	}
}

// unname makes the verdict undetermined. A place that it had named is then its one candidate.
func (in *Incident) unname(reason verdict.ReasonCode, now clock.Time) {
	v := &in.Verdict
	if v.State == verdict.Named {
		v.LastNamed, v.Candidates = &verdict.LastNamed{Place: v.Place, At: now}, []verdict.Place{v.Place}
	}
	v.State, v.Place = verdict.Undetermined, verdict.Place{}
	v.Explain(reason)
}

func (in *Incident) paused(d time.Duration) {
	if d > in.Pause {
		in.Pause, in.Stale = d, true
	}
}

// Relapse opens a cleared incident again, for harm that began at the given time. It must then be described.
func (in *Incident) Relapse(since, now clock.Time) {
	if !in.on(relapsed, now) {
		return
	}
	v := &in.Verdict
	in.Former, in.Stale = &verdict.Spell{From: v.Since, To: max(v.Ended, v.Measured)}, true
	in.PlacedLight, in.AtLimit, in.Policed = false, false, false
	in.paused(max(since.Sub(in.Former.To), time.Second))
	in.Date(since, false)
	if v.Ended, v.EndUnseen = 0, false; v.Scope != "" {
		v.State = verdict.Named
	}
	in.unname(in.unexplained(), in.Former.To)
	for _, g := range in.Groups {
		// The harm may be back on other flows, which its trial is about to put forward.
		g.restart(now, v.Since)
		g.Filled, g.Settled = 0, now.Add(lately)
	}
	in.list(v.Since, false, now)
}

// Retract undoes a relapse whose harm has been placed elsewhere, and reports whether there was one.
func (in *Incident) Retract(now clock.Time) bool {
	if in.Former == nil || !in.Open() {
		return false
	}
	in.Verdict.Since, in.Verdict.Measured, in.LastHurt = in.Former.From, in.Former.To, in.Former.To
	in.Verdict.Explain(verdict.Retesting)
	in.on(readWell, now)
	in.clear(in.LastHurt)
	return true
}

// Merge closes the incident, because its harm is part of another's.
func (in *Incident) Merge(into *Incident, now clock.Time) {
	if in.Close(verdict.Merged, verdict.Closing{At: now}) {
		if in.Verdict.MergedInto = into.Verdict.ID; in.Listed() {
			into.list(in.Verdict.Since, in.Verdict.SinceUnknown, now)
		}
	}
}

// Close ends an open incident with no proof of repair, and reports whether it was open.
func (in *Incident) Close(code verdict.ReasonCode, how verdict.Closing) bool {
	if !in.on(closed, how.At) {
		return false
	}
	in.Verdict.Close(code, how)
	in.Groups = nil
	return true
}

// clear shows a repair. The witnesses were next seen at the given time after they last suffered.
func (in *Incident) clear(well clock.Time) {
	v := &in.Verdict
	// Loss that came after the repair refutes no name.
	if v.LastNamed != nil && (v.ReasonCode != verdict.Refuted || v.LastNamed.At > in.LastHurt) {
		v.Place, v.Candidates = v.LastNamed.Place, nil
	}
	v.Explain("")
	v.State, v.LastNamed, v.Measured = verdict.Cleared, nil, max(v.Since, min(v.Measured, in.LastHurt))
	if v.EndUnseen = well.Sub(in.LastHurt) > in.patience(); !v.EndUnseen {
		v.Ended = max(in.LastHurt, v.Since)
	}
	in.Former, in.Stale = nil, true
}

// patience is the longest gap in the counts that is no loss of sight.
func (in *Incident) patience() time.Duration {
	if in.Reading.Recorded {
		return recordedSlack * lately
	}
	return lately
}

// unexplained is the reason for harm that goes on, and that no trial speaks for at present.
func (in *Incident) unexplained() verdict.ReasonCode {
	if in.Verdict.LastNamed != nil || in.Verdict.State == verdict.Named {
		return verdict.Retesting
	}
	return verdict.TooWeak
}

// resume goes on after a time in which nobody watched, whose counts are still to come. A name does not outlast a long one.
func (in *Incident) resume(gap time.Duration, now clock.Time) {
	const long = 45 * time.Second
	in.Excused = now
	lost := gap > long && in.Verdict.State == verdict.Named && in.on(readUnseen, now)
	if lost {
		in.unname(verdict.Unproven, now.Add(-gap))
	}
	for w := range in.witnesses() {
		w.Pinned = now
	}
	wait := lately
	if in.Pause > 0 {
		wait = proofTakes // Agents that have no orders probe too seldom to catch short spells.
	}
	for _, g := range in.Groups {
		if g.Seen, g.Started, g.Settled = now, now, now.Add(wait); lost {
			g.Sight, g.Lost = readUnseen, true
		}
	}
}

// advance reads the witnesses, and makes the transition.
func (in *Incident) advance(w *World, now clock.Time, passed time.Duration) {
	v := &in.Verdict
	r := in.read(w.Off, now)
	if r.sight == readUnseen && now.Sub(in.Found) <= in.patience() {
		r.sight = readHurt // A trial sees what the witnesses cannot.
	}
	in.Reading, in.ReadAt = r, now
	if r.LastHurt != 0 {
		in.LastHurt = r.LastHurt
	} else if r.Calm != 0 {
		in.LastHurt = min(in.LastHurt, r.Calm)
	}
	faint := slices.ContainsFunc(in.Groups, func(g *group) bool { return g.Rate*g.Share < clumpedUnder || g.AddedMs > 0 })
	if in.paused(r.Pause); faint && in.Phase == HoldDown && r.sight == readHurt && r.LastHurt > in.Entered {
		in.paused(settling) // Faint harm that has once passed for a calm comes in clumps.
	}
	in.Policed = in.Policed && (in.Phase != HoldDown || r.sight != readHurt) // Loss that comes back under the limit may be a fault's.
	if r.sight == readWell && in.Policed {
		in.Close(verdict.NoFault, verdict.Closing{At: now})
		return
	}
	in.on(r.sight, now)
	if v.State == verdict.Named && in.proofIsOld(now) {
		in.unname(verdict.Retesting, now)
	}
	switch in.Phase {
	case Hurt:
		in.measure(now)
		if v.OutOfSight() || v.ReasonCode == verdict.Unproven {
			in.unname(in.unexplained(), now)
		}
	case Unseen:
		in.wait(w, now, passed)
	case Cleared:
		in.clear(r.Calm)
	}
}

// measure dates the harm by the witnesses, and sizes it by them once trials have stopped doing so.
func (in *Incident) measure(now clock.Time) {
	v, r := &in.Verdict, &in.Reading
	if v.Measured = max(v.Measured, r.LastHurt.Add(-slotLength)); now.Sub(in.Found) <= 2*lately || r.Size == 0 {
		return
	}
	size, digits := &v.Loss, 1e4
	if v.Symptom == verdict.Delay {
		size, digits = &v.AddedDelayMs, 10
	}
	if r.Size > *size/2 && r.Size < *size*2 {
		return
	}
	if *size = math.Round(r.Size*digits) / digits; v.Evidence != nil {
		e := *v.Evidence
		e.Low, e.High = min(e.Low, *size), max(e.High, *size)
		v.Evidence = &e
	}
}

// wait says why an incident is unseen, and ages it. Time in which its sites did not report counts for nothing.
func (in *Incident) wait(w *World, now clock.Time, passed time.Duration) {
	reason := cmp.Or(in.Reading.reason, in.Verdict.ReasonCode)
	if in.Reading.sight == readCalm || in.Reading.reason == "" && !in.Verdict.OutOfSight() {
		reason = verdict.Unproven
	}
	if (reason == verdict.Unprobed || reason == verdict.Unwatched) && in.all(w.silent) {
		reason = verdict.Unwatched
	} else {
		in.Idle += passed
	}
	in.unname(reason, now)
	in.Verdict.Unconfirmed = in.Idle >= verdict.UnprobedFor
	if in.Retired = cmp.Or(in.Retired, now); !in.all(w.retired) {
		in.Retired = 0
	}
}

// expired reports whether it has been unseen for a day, or for a while since the sites of all its witnesses were retired.
func (in *Incident) expired(now clock.Time) bool {
	return in.Retired != 0 && now.Sub(in.Retired) > retiredFor || in.Verdict.Unconfirmed && now.Sub(in.Entered) >= verdict.UnseenFor
}

// all reports whether there are witnesses, and something holds for each.
func (in *Incident) all(holds func(*witness) bool) (found bool) {
	for x := range in.witnesses() {
		if found = true; !holds(x) {
			return false
		}
	}
	return found
}
