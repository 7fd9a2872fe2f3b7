package archive

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
	"hopscope/internal/model/verdict"
)

// Report sums up the harm that was placed in a network.
func (a *Archive) Report(ctx context.Context, now Present, asn uint32, p api.Period) (*api.Report, error) {
	r := &api.Report{ASN: asn, From: p.From, To: p.To}
	var watched, all, inside, unplanned []verdict.Spell
	err := a.readPeriod(ctx, p, func(t tx) (err error) {
		if r.Incidents, err = t.incidents(now, asn, p); err == nil {
			watched, err = t.watched(asn, p)
		}
		for i := 0; err == nil && i < len(r.Incidents); i++ {
			err = t.addEvidence(&r.Incidents[i].Verdict)
		}
		return err
	})
	for i := range r.Incidents {
		in := &r.Incidents[i]
		in.From, in.To = max(in.From, p.From), min(in.To, p.To)
		in.Minutes, all = minutesOf([]verdict.Spell{in.Spell}, p), append(all, in.Spell)
		if len(in.Verdict.ASNs) == 1 {
			inside = append(inside, in.Spell)
		}
		unplanned = append(unplanned, in.Unplanned...)
	}
	r.WatchedMinutes = minutesOf(append(watched, all...), p)
	r.Minutes, r.InsideMinutes, r.UnplannedMinutes = minutesOf(all, p), minutesOf(inside, p), minutesOf(unplanned, p)
	return r, err
}

// minutesOf returns how much of a period any of the spells covers.
func minutesOf(spells []verdict.Spell, p api.Period) float64 {
	slices.SortFunc(spells, func(a, b verdict.Spell) int { return cmp.Compare(a.From, b.From) })
	var sum time.Duration
	for _, s := range spells {
		if from, to := max(s.From, p.From), min(s.To, p.To); from < to {
			sum, p.From = sum+to.Sub(from), to
		}
	}
	return math.Round(sum.Minutes()*100) / 100
}

// watched returns the times in which a probe across the network was answered.
func (t tx) watched(asn uint32, during api.Period) (spells []verdict.Spell, _ error) {
	for p := range t.each(tenMinutes, during.From, during.To) {
		if _, err := t.scan(p, series.Watched.Of(asn).Under(), func(row series.Row) {
			spells = appendSeen(spells, p, row.Seen)
		}); err != nil {
			return nil, err
		}
	}
	return spells, nil
}

// appendSeen adds the slots that are marked in a period of ten minutes.
func appendSeen(spells []verdict.Spell, p period, seen uint64) []verdict.Spell {
	for at := p.start(); seen != 0; at, seen = at.Add(series.Narrow), seen>>1 {
		if n := len(spells); seen&1 != 0 && n > 0 && spells[n-1].To == at {
			spells[n-1].To = at.Add(series.Narrow)
		} else if seen&1 != 0 {
			spells = append(spells, verdict.Spell{From: at, To: at.Add(series.Narrow)})
		}
	}
	return spells
}

// incidents returns the whole spells of a network's harm that overlap a period, oldest first.
func (t tx) incidents(now Present, asn uint32, p api.Period) ([]api.Incident, error) {
	lives, err := t.lives(now, asn)
	all := []api.Incident{}
	for _, life := range lives {
		for cleared := clock.Time(0); len(life) > 0; {
			n := 1
			for n < len(life) && sameSpell(&life[n-1], &life[n]) {
				n++
			}
			spell, failure := t.untilSucceeded(now, life[:n])
			err = cmp.Or(err, failure)
			if in, placed := incidentOf(spell, asn, cleared); placed && in.From < p.To && in.To > p.From {
				err = cmp.Or(err, t.raiseToWorst(&in.Verdict, spell))
				if in.End == "ongoing" && !now.has(in.Verdict.ID) {
					in.End = "unseen" // It was open in a log that was lost.
				}
				parts, failure := t.seenParts(now, in, spell)
				all, err = append(all, parts...), cmp.Or(err, failure)
			}
			if cleared = 0; life[n-1].State == verdict.Cleared {
				cleared = life[n-1].Ended
			}
			life = life[n:]
		}
	}
	all = slices.DeleteFunc(afterClosed(all), func(in api.Incident) bool { return in.From >= p.To || in.To <= p.From })
	slices.SortFunc(all, func(a, b api.Incident) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Verdict.ID, b.Verdict.ID))
	})
	return all, err
}

// sameSpell also tells apart two verdicts with one id, as a log that has gone back gives it out again. The first release counted no recurrences.
func sameSpell(v, next *verdict.Verdict) bool {
	recurs := v.Recurrences != next.Recurrences || v.State == verdict.Cleared && next.Open()
	return !recurs && (next.Shown <= v.Watermark || next.Since <= v.Watermark)
}

// withdrawals are the reasons for which a name is taken back, and does not just lack fresh proof. A merged verdict counts under its heir.
var withdrawals = []verdict.ReasonCode{verdict.Refuted, verdict.NoFault, verdict.Merged, verdict.MayBeEcho, verdict.MayBeLimit, verdict.OnWayBack}

// incidentOf takes the versions of one spell, and the end of the spell before. It is a network's if the last name is, and was not taken back.
func incidentOf(spell []verdict.Verdict, asn uint32, lastEnd clock.Time) (in api.Incident, placed bool) {
	last := &spell[len(spell)-1]
	clearedInPlace := last.State == verdict.Cleared && last.Scope != ""
	for i := range spell {
		switch v := &spell[i]; {
		case v.State == verdict.Named:
			in.Verdict, placed = *v, slices.Contains(v.ASNs, asn) && !slices.Contains(v.Bystanders, asn)
		case v.ReasonCode == verdict.Refuted && clearedInPlace && v.Watermark > lastHarm(last):
			// The name stood for as long as the harm did. A repaired place explains no later loss.
		case slices.Contains(withdrawals, v.ReasonCode):
			placed = false
		}
	}
	named := &in.Verdict
	named.Loss, named.AddedDelayMs = cmp.Or(last.Loss, named.Loss), cmp.Or(last.AddedDelayMs, named.AddedDelayMs)
	if named.Impact = cmp.Or(last.Impact, named.Impact); evidenceKey(last) == evidenceKey(named) {
		named.Evidence = cmp.Or(named.Evidence, last.Evidence)
	}
	in.From, in.To, in.End = last.Since, lastHarm(last), "unseen"
	if n := len(last.Spells); n > 0 {
		in.From = last.Spells[n-1].From
	} else if in.From < lastEnd {
		in.From = spell[0].Watermark
	}
	if last.Ended != 0 {
		// A relapse that proved to be another fault ends where the spell before it did.
		in.End, placed = "repaired", placed && last.Ended >= in.From
	} else if last.Open() && !last.OutOfSight() {
		in.End = "ongoing"
	}
	in.To = max(in.To, in.From+1)
	named.Since, named.SinceUnknown, named.Measured = in.From, last.SinceUnknown, in.To
	in.Unplanned = outsideWindows(spell, in.Spell)
	return in, placed
}

// raiseToWorst keeps an incident's last measure, which rests on the most probes, unless the fault has plainly eased.
// A first measure rests on few, and may be twice the truth. So the low end of its range must be above the last one too.
func (t tx) raiseToWorst(in *verdict.Verdict, spell []verdict.Verdict) error {
	// Evidence can be some seconds older than its version, so it is not asked about a far greater size.
	const plainly, surely = 1.25, 3
	size := func(v *verdict.Verdict) *float64 {
		if in.Symptom == verdict.Delay {
			return &v.AddedDelayMs
		}
		return &v.Loss
	}
	last, worst := *size(in), in
	for i := range spell {
		if v := &spell[i]; v.State == verdict.Named && *size(v) > *size(worst) {
			worst = v
		}
	}
	if *size(worst) <= headroom*last {
		return nil
	}
	briefs, err := readJSON[brief](t, in.ID+briefPart)
	rough := func(b brief) bool { return b.Watermark == worst.Watermark && b.Low != nil && *b.Low <= plainly*last }
	if *size(worst) > surely*last || !slices.ContainsFunc(briefs, rough) {
		*size(in) = *size(worst)
	}
	return err
}

// outsideWindows cuts the planned times out of a spell of harm. Each name speaks for the time until the next, and the first also for that before it.
// A window that was added late is known only to later versions.
func outsideWindows(versions []verdict.Verdict, harm verdict.Spell) (parts []verdict.Spell) {
	var names []verdict.Verdict
	for _, v := range versions {
		for _, slip := range v.Retracted {
			for i := range names {
				names[i].Planned = slices.DeleteFunc(slices.Clone(names[i].Planned), func(w verdict.Spell) bool { return w == slip })
			}
		}
		if n := len(names); v.State == verdict.Named || v.KeepsPlace() {
			names = append(names, v)
		} else if n > 0 {
			names[n-1].Planned = slices.Concat(names[n-1].Planned, v.Planned)
		}
	}
	for i, v := range names {
		part := harm
		if i > 0 {
			part.From = max(part.From, v.Watermark)
		}
		if i+1 < len(names) {
			part.To = min(part.To, names[i+1].Watermark)
		}
		// The version in the answer names its window, but has no times.
		if part.From >= part.To || v.Maintenance != "" && v.Planned == nil {
			continue
		}
		left := []verdict.Spell{part}
		for _, later := range names[i:] {
			// A name that has since narrowed was about the same fault.
			if slices.Equal(later.Links, v.Links) || slices.ContainsFunc(later.Links, func(l verdict.Link) bool { return slices.Contains(v.Links, l) }) {
				for _, window := range later.Planned {
					left = without(left, window)
				}
			}
		}
		parts = append(parts, left...)
	}
	return parts
}

// without returns what lies on either side of a gap.
func without(spells []verdict.Spell, gap verdict.Spell) (left []verdict.Spell) {
	for _, s := range spells {
		left = append(left, verdict.Spell{From: s.From, To: min(s.To, gap.From)}, verdict.Spell{From: max(s.From, gap.To), To: s.To})
	}
	return slices.DeleteFunc(left, func(s verdict.Spell) bool { return s.From >= s.To })
}

// lastHarm never counts time in which nobody saw the fault.
func lastHarm(v *verdict.Verdict) clock.Time { return cmp.Or(v.Ended, v.Measured) }
