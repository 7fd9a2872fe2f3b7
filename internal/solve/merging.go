package solve

import (
	"cmp"
	"slices"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve/incident"
)

// reconsider lets go of a problem's harms and witnesses that have since been explained.
func (s *Solver) reconsider(p *problem) {
	harms := p.Harms
	p.Harms = nil
	for _, h := range harms {
		switch by, explained := s.explanation(p, h.Sufferers); {
		case p.life.Phase == incident.Hurt && p.life.Recovered(h.group()), s.Now.Sub(h.Seen) > harmFor && !h.Adrift:
		case h.Adrift && s.Now.Sub(h.Seen) > 2*blindAfter && p.life.Phase == incident.Hurt && p.life.Revived():
		case explained:
			s.release(p, h.group(), by)
		case h.Adrift && !p.placed() && s.burstsBehind(h) != nil:
			s.release(p, h.group(), s.burstsBehind(h))
		case s.isEcho(h) && s.mayMerge(p, h):
			if causes := s.echoed(h); len(causes) > 0 {
				s.release(p, h.group(), causes[0])
			}
		case p.proved():
			// The problem has been placed, and this is something else. It is shown if a trial finds it again.
		default:
			p.Harms = append(p.Harms, h)
		}
	}
	var by *problem
	had, elsewhere := len(p.life.Groups), true
	if left := p.life.Keep(func(_ uint32, placed bool, flows []*seam.Flow) bool {
		o, explained := s.explanation(p, flows)
		elsewhere = elsewhere && explained && o != nil && o != p
		if explained = explained && (!placed || p.atHost() && !p.wasNamed() && o != nil && p.Began.meets(o.Began)) && o != p; explained {
			by = cmp.Or(by, o)
		}
		return !explained
	}); left == 0 && had > 0 {
		s.end(p, by)
	}
	if had > 0 && elsewhere && !p.proved() {
		p.life.Retract(s.Now)
	}
	s.settleDetour(p)
}

// release drops one group of witnesses, whose harm belongs to another problem or is no fault. The problem ends with its last.
func (s *Solver) release(p *problem, group uint32, by *problem) {
	if by != nil && !by.open() && p.life.Suffers(group) {
		return // A fault that has cleared has no echo, and its verdict would show nothing of this harm.
	}
	if by == p || p.placed() {
		return
	}
	// The calm of the rest must not clear a verdict whose harm goes on under another.
	handedOver := by != nil && p.life.SuffersOnly(group)
	left := p.life.Keep(func(id uint32, _ bool, _ []*seam.Flow) bool { return id != group })
	if left == 0 || handedOver {
		s.end(p, by)
	}
}

// end closes a problem that is part of another, or with none, that has proved to be no fault.
func (s *Solver) end(p, into *problem) {
	if into != nil {
		p.life.Merge(into.life, s.Now)
	} else {
		p.life.Close(verdict.NoFault, verdict.Closing{At: s.Now})
	}
}

// explanation reports whether findings or limits explain most of some flows of a problem, and returns the problem of those findings if they have one.
func (s *Solver) explanation(p *problem, flows []*seam.Flow) (by *problem, explained bool) {
	faults, benign := 0, 0
	for _, f := range flows {
		switch {
		case s.found[p.Symptom].any(f, func(t *trial) bool {
			o := s.problem(t.Problem)
			if o == nil || !slices.Contains(o.found, t) || !o.open() || t.hides(p) || o.cameAfter(p) || o.ID == p.Over || !o.couldCause(p.Rate, p.Excess) {
				return false
			}
			if o != p && p.Distinct != 0 && !p.placed() && !s.takesAllOf(f, &t.Finding) {
				return false
			}
			by = cmp.Or(by, o)
			return true
		}):
			faults++
		case s.found[p.Symptom].any(f, func(t *trial) bool { return t.dismisses(p) }), !p.News && s.Lossy.explain(p.Symptom, f),
			p.Symptom == loss && !p.AtRest && s.lostAtRest(f) == 0 && s.limited.any(f, func(l *limit) bool { return l.Shown > 1 && l.Until.Add(-limitFor) > p.Began.At }):
			benign++
		}
	}
	if 2*faults > len(flows) {
		return by, true
	}
	return nil, 4*benign > 3*len(flows)
}

// takesAllOf reports whether a flow meets a finding's fault wherever in its claim that lies.
// A finding also holds flows that cross only a part of it, or a link beside it, and those may have a fault of their own.
func (s *Solver) takesAllOf(flow *seam.Flow, f *finding) bool {
	if f.Kind != inNetwork || len(f.Routers) > 0 || !slices.ContainsFunc(f.Links, plain) {
		return true // Traces cannot show which flows meet a fault in silence.
	}
	at := s.atlas.stretchOver(flow, f.Links)
	return at.to > 0 && at.to-at.from >= f.To-f.From
}

// cameAfter reports whether a steady fault plainly began after another problem's flows were seen to get worse, so that it cannot be why.
func (p *problem) cameAfter(earlier *problem) bool {
	return p != earlier && earlier.News && earlier.Wide && !p.Bursts && !p.flaps() && earlier.olderThan(p.First)
}

// dismisses reports whether a finding shows that a problem's harm on its flows is no fault. A trial that comes late
// finds a fault in its flows' past, and takes it for a target that was always lossy, so that does not count against news.
func (t *trial) dismisses(p *problem) bool {
	if !t.Finding.Quiet || t.Finding.Undosed {
		return false
	}
	if t.foundSickAgent() {
		if !t.Finding.Final {
			return false // A place in the network still fits as well.
		}
		return slices.ContainsFunc(t.Members, func(m *member) bool {
			return m.Flow.Agent != t.Suspect.Site && slices.Contains(t.Finding.Sites, m.Flow.Site)
		}) || !p.News
	}
	dated := p.Began.From != 0 && len(p.life.Groups) == 1 // Then it is these flows that were seen to get worse.
	return !p.News && !dated || t.Symptom == delay || !t.Live
}

func (t *trial) foundSickAgent() bool { return t.Finding.Quiet && t.Suspect.Kind == agent }

// echoAfterRepair reports whether loss on the flows of a cleared name is far lighter than that fault, and about as heavy as an open one.
// Loss that spares some flows, with nothing for a way out, need only be like an open one that was there before the repair.
func (s *Solver) echoAfterRepair(h *harm, p *problem) bool {
	if p.open() || !p.placed() || h.Symptom != loss {
		return false
	}
	return slices.ContainsFunc(s.Problems, func(o *problem) bool {
		leftOver := !h.Even && !h.Outward && o.life.Phase == incident.Hurt && o.Began.At < p.life.LastHurt && o.hurtsAsOften(h.Rate)
		return o.open() && o.Wide && o.Symptom == loss && (3*h.Rate <= p.Rate && o.couldCause(h.Rate, 0) || leftOver)
	})
}
