package archive

import (
	"cmp"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/series"
	"hopscope/internal/model/verdict"
)

// seenParts cuts out of an incident the times in which nobody saw its place. The fault may have paused then.
func (t tx) seenParts(now Present, in api.Incident, versions []verdict.Verdict) ([]api.Incident, error) {
	unprobed, err := t.unprobed(&in)
	unshown, failure := t.unshownInOutages(now, &in)
	parts := []api.Incident{in}
	for _, gap := range slices.Concat(outOfSight(versions), unprobed, unshown) {
		var left []api.Incident
		for _, part := range parts {
			for _, side := range without([]verdict.Spell{part.Spell}, gap) {
				left = append(left, cut(part, side))
			}
		}
		parts = left
	}
	return parts, cmp.Or(err, failure)
}

// outOfSight returns the times from the last harm before a verdict was lost from sight until it was next seen.
func outOfSight(versions []verdict.Verdict) (gaps []verdict.Spell) {
	for i, next := range versions[1:] {
		if v := &versions[i]; v.OutOfSight() && v.Measured != 0 && v.Measured < next.Watermark {
			gaps = append(gaps, verdict.Spell{From: v.Measured, To: next.Watermark})
		}
	}
	return gaps
}

// unprobed returns the times within an incident at which no agent sent anything. A cluster that is down then logs no version.
func (t tx) unprobed(in *api.Incident) (gaps []verdict.Spell, err error) {
	var probed []verdict.Spell
	during := in.Spell
	l := t.finest(during.From, during.To)
	for p := range t.each(l, during.From, during.To) {
		var seen uint64
		if l == tenMinutes {
			if seen, err = t.probedSlots(p, &in.Verdict); err != nil {
				return nil, err
			}
		}
		if probed = appendSeen(probed, p, seen); seen == 0 {
			probed = append(probed, verdict.Spell{From: p.start(), To: p.start().Add(widths[l])})
		}
	}
	probed = slices.DeleteFunc(probed, func(s verdict.Spell) bool { return s.To <= during.From || s.From >= during.To })
	for i := 1; i < len(probed); i++ {
		if probed[i-1].To < probed[i].From {
			gaps = append(gaps, verdict.Spell{From: probed[i-1].To, To: probed[i].From})
		}
	}
	return gaps, nil
}

// nearlyAll is the loss from which a fault may leave a slot with no answered probe.
const nearlyAll = 0.9

// probedSlots marks those of ten minutes that have any probes, or returns 0 if that is not known.
// Earlier releases marked only the slots with answers, and a period may be partly theirs.
func (t tx) probedSlots(p period, v *verdict.Verdict) (uint64, error) {
	var probed, answered uint64
	_, err := t.scan(p, series.Key(series.Watched).Under(), func(row series.Row) {
		if row.Key == probedKey {
			probed = row.Seen
		} else {
			answered |= row.Seen
		}
	})
	if answered&^probed != 0 && v.Loss >= nearlyAll {
		return 0, err // The silence may be the fault itself.
	}
	return probed | answered, err
}

// cut returns the part of an incident that lies in a time within it.
func cut(in api.Incident, to verdict.Spell) api.Incident {
	if to.To < in.To {
		in.End = "unseen"
	}
	v, whole := &in.Verdict, in.Unplanned
	v.Since, v.Measured, v.SinceUnknown = to.From, to.To, v.SinceUnknown || to.From > in.From
	in.Spell, in.Unplanned = to, nil
	for _, s := range whole {
		if s.From, s.To = max(s.From, to.From), min(s.To, to.To); s.From < s.To {
			in.Unplanned = append(in.Unplanned, s)
		}
	}
	return in
}

// afterClosed starts a verdict that came back after a close where the closed one stopped. It inherits that one's start.
func afterClosed(all []api.Incident) []api.Incident {
	for _, closed := range slices.Clone(all) {
		for i := 0; i < len(all) && closed.End == "unseen"; i++ {
			if in := &all[i]; in.From < closed.To && closed.From < in.To && succeeds(&in.Verdict, &closed.Verdict) {
				*in = cut(*in, verdict.Spell{From: closed.To, To: in.To})
			}
		}
	}
	return slices.DeleteFunc(all, func(in api.Incident) bool { return in.From >= in.To })
}

// succeeds reports whether a name was still given to the same harm once another's had ended.
func succeeds(v, closed *verdict.Verdict) bool {
	return v.ID != closed.ID && v.Watermark >= closed.Measured && v.Watermark > closed.Watermark && v.Symptom == closed.Symptom && v.Only == closed.Only &&
		slices.ContainsFunc(v.Links, func(l verdict.Link) bool { return slices.Contains(closed.Links, l) })
}
