package verdict

import (
	"cmp"
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

const (
	// Destinations whose harm began within this of each other failed together.
	together = time.Minute
	// Those that are repaired together clear within this of the first, whose alert stands for longer.
	clearTogether = 45 * time.Second
)

func (v *Verdict) beganWith(o *Verdict) bool {
	return o.Symptom == v.Symptom && o.Since.Sub(v.Since).Abs() <= together
}

func (v *Verdict) hurtsHosts() bool {
	return v.State == Named && v.Scope == ScopeDestination && v.Impact != nil
}

// FailedWith returns the verdicts on destinations that failed together with v, which is among them.
func (v *Verdict) FailedWith(all []Verdict) (group []*Verdict, hurt Impact) {
	for i := range all {
		if o := &all[i]; v.hurtsHosts() && o.hurtsHosts() && v.beganWith(o) {
			group = append(group, o)
			hurt.Prefixes += o.Impact.Prefixes
			hurt.TrafficShare = min(1, hurt.TrafficShare+o.Impact.TrafficShare)
		}
	}
	return group, hurt
}

func (i Impact) isOutage() bool { return i.Prefixes >= manyHosts && i.TrafficShare >= manyHostsShare }

// pagedFor reports whether a verdict that began with v pages for their outage, even one that has lost its name or just cleared.
func (v *Verdict) pagedFor(all []Verdict) bool {
	for i := range all {
		o := &all[i]
		if o.Severity == Critical && (o.Scope == ScopeDestination || o.Scope == "") && v.beganWith(o) &&
			(o.State != Cleared || v.Watermark.Sub(o.Ended) < clearTogether) {
			return true
		}
	}
	return false
}

// GradeOutages makes one verdict critical for each outage that is spread over several verdicts on destinations.
func GradeOutages(all []Verdict) {
	var hosts []*Verdict
	for i := range all {
		if all[i].hurtsHosts() {
			hosts = append(hosts, &all[i])
		}
	}
	slices.SortStableFunc(hosts, func(a, b *Verdict) int { return cmp.Compare(b.Impact.TrafficShare, a.Impact.TrafficShare) })
	type onset struct {
		symptom Symptom
		since   clock.Time
	}
	tried := map[onset]bool{}
	for _, v := range hosts {
		if tried[onset{v.Symptom, v.Since}] {
			continue
		}
		tried[onset{v.Symptom, v.Since}] = true
		if _, hurt := v.FailedWith(all); hurt.isOutage() && !v.pagedFor(all) {
			v.Severity = Critical
		}
	}
}
