package score

import (
	"fmt"
	"maps"
	"slices"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

// lagS is how long a fault must have been back before it is wrong to have cleared it.
const lagS = 10

// A tie is a verdict that has been about a fault, with the time at which it was last named or first shown.
type tie struct {
	last  verdict.Verdict
	since float64
}

// see takes the verdict's next version, if that is open.
func (t *tie) see(v *verdict.Verdict, atS float64) {
	if v.State == verdict.Named || t.last.State != verdict.Undetermined {
		t.since = atS
	}
	t.last = *v
}

// followEnd says how the fault's verdicts ended too soon, and which was still open graceS after its repair. Either may be "".
func (j *Judge) followEnd(e *scenario.Event, history []verdict.Line) (allClear, stuck string) {
	ties, due := map[string]*tie{}, end(e)+graceS
	for n, line := range history {
		standsWhenDue := line.AtS <= due && history[min(n+1, len(history)-1)].AtS > due
		for _, v := range line.Verdicts {
			if ties[v.ID] == nil && line.AtS <= end(e) && j.isAbout(&v, e, line.AtS) {
				ties[v.ID] = new(tie)
			}
			if ties[v.ID] == nil || v.State == verdict.Cleared {
				continue
			}
			if ties[v.ID].see(&v, line.AtS); standsWhenDue && !v.OutOfSight() && !j.hasCause(&v, span{end(e), due}) {
				stuck = fmt.Sprintf("%s was still %s %d s after the repair", v.ID, v.State, graceS)
			}
		}
		ended := j.untie(ties, &line, e)
		if allClear == "" && ended != "" && j.goesOn(e, line.AtS) && !slices.ContainsFunc(line.Verdicts, func(v verdict.Verdict) bool { return j.mayBeAbout(&v, e) }) {
			allClear = fmt.Sprintf("%s at %.1f s", ended, line.AtS)
		}
	}
	return allClear, stuck
}

// untie drops the verdicts that are no longer open, and says how one ended, unless all ended as unconfirmed or as a host's limit.
func (j *Judge) untie(ties map[string]*tie, line *verdict.Line, e *scenario.Event) (ended string) {
	for _, id := range slices.Sorted(maps.Keys(ties)) {
		switch i := slices.IndexFunc(line.Verdicts, func(v verdict.Verdict) bool { return v.ID == id }); {
		case i >= 0 && line.Verdicts[i].State != verdict.Cleared:
			continue
		case i >= 0:
			ended = id + " was cleared"
		case j.isOfLimitedHost(&ties[id].last, e):
		case ties[id].last.State == verdict.Named || line.AtS-ties[id].since < verdict.UnprobedFor.Seconds():
			ended = id + " was gone"
		}
		delete(ties, id)
	}
	return ended
}

// goesOn reports whether the fault is there at a time, and has been for lagS, perhaps at another strength.
func (j *Judge) goesOn(e *scenario.Event, atS float64) bool {
	return atS < end(e) && slices.ContainsFunc(j.view.Scenario.Events, func(o scenario.Event) bool {
		return samePlace(&o, e) && o.AtS <= atS-lagS && end(&o) >= e.AtS
	})
}

func samePlace(a, b *scenario.Event) bool {
	return a.Kind == b.Kind && a.Link == b.Link && a.From == b.From && a.Router == b.Router && a.Prefix == b.Prefix
}

// isAbout reports whether a verdict is about this fault and no other: it names it, or nothing else has lately been wrong.
func (j *Judge) isAbout(v *verdict.Verdict, e *scenario.Event, atS float64) bool {
	if atS < e.AtS && !slices.ContainsFunc(j.view.Scenario.Events, func(o scenario.Event) bool { return samePlace(&o, e) && o.AtS <= atS && o.UntilS == e.AtS }) {
		return false
	}
	return j.mayBeAbout(v, e) && !slices.ContainsFunc(j.view.Scenario.Events, func(o scenario.Event) bool {
		return !samePlace(&o, e) && o.AtS <= atS && atS <= end(&o)+graceS && (o.Kind == scenario.AgentLoss || j.mayBeAbout(v, &o))
	})
}

// isOfLimitedHost reports whether a verdict suspects only one host, which limits its replies and loses far more than an even fault could take.
func (j *Judge) isOfLimitedHost(v *verdict.Verdict, e *scenario.Event) bool {
	if e.Kind != scenario.LinkLoss || e.BurstMs > 0 || e.FlowShare > 0 || v.State != verdict.Undetermined || v.Loss < 10*e.Loss || len(v.Candidates) != 1 {
		return false
	}
	suspect := &v.Candidates[0]
	if suspect.Scope != verdict.ScopeDestination || len(suspect.Prefixes) != 1 {
		return false
	}
	host := j.hosts.prefixes[suspect.Prefixes[0]]
	return host != nil && host.ReplyRate > 0
}

// mayBeAbout reports whether a verdict is open, and names the fault or no link at all.
func (j *Judge) mayBeAbout(v *verdict.Verdict, e *scenario.Event) bool {
	return v.Symptom == symptom(e) && (v.State == verdict.Undetermined || v.State == verdict.Named && j.Covers(&v.Place, e) != FalseBlame)
}

// hasCause reports whether anything that the verdict may be about goes on within a span.
func (j *Judge) hasCause(v *verdict.Verdict, during span) bool {
	return slices.ContainsFunc(j.view.Scenario.Events, func(o scenario.Event) bool {
		return o.AtS <= during.to && end(&o) > during.from && j.mayBeAbout(v, &o)
	})
}
