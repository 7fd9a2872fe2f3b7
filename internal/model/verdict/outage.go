package verdict

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

const (
	// Destinations whose harm began within this of each other failed together.
	together = time.Minute
	// Those that are repaired together clear within this of the first, whose alert stands for longer.
	clearTogether = 45 * time.Second
	// A host that loses this much is down, even if its replies are limited too.
	deadHost = 0.98
)

func (v *Verdict) beganWith(o *Verdict) bool {
	return o.Symptom == v.Symptom && o.Since.Sub(v.Since).Abs() <= together
}

// muted reports whether a verdict pages nobody, whatever its severity. The page of a merged one goes on.
func (v *Verdict) muted() bool {
	return v.Unconfirmed || v.Maintenance != "" || v.Closed != nil && v.MergedInto == ""
}

// hurtsHosts reports whether the harm is at a destination, or may be. The more hosts fail, the fewer are left to show that the way to them is well.
func (v *Verdict) hurtsHosts() bool {
	switch {
	case v.Impact == nil, v.Closed != nil, v.muted():
		return false
	case v.State != Undetermined:
		return v.State == Named && v.Scope == ScopeDestination
	case v.Impact.Prefixes > 1, !v.suspectsHost():
		return false // Wider harm is graded by itself, after its wait for a name.
	}
	return slices.Contains([]ReasonCode{LoneTarget, MayBeEnds, SilentLast, LastRouter, UnlikeALimit}, v.ReasonCode) || v.ReasonCode == MayBeLimit && v.Loss >= deadHost
}

// FailedWith returns the verdicts on destinations that failed together with v, which is among them.
func (v *Verdict) FailedWith(all []Verdict) (group []*Verdict, hurt Impact) {
	for i := range all {
		if o := &all[i]; v.hurtsHosts() && o.hurtsHosts() && v.beganWith(o) {
			group = append(group, o)
		}
	}
	return group, harmOf(group)
}

func harmOf(group []*Verdict) (hurt Impact) {
	for _, v := range group {
		hurt.Prefixes += v.Impact.Prefixes
		hurt.TrafficShare = min(1, hurt.TrafficShare+v.Impact.TrafficShare)
	}
	return hurt
}

func (i Impact) isOutage() bool { return i.Prefixes >= manyHosts && i.TrafficShare >= manyHostsShare }

// needsPage reports whether the destinations that failed with v are an outage, without those that something pages for.
func (v *Verdict) needsPage(all []Verdict) bool {
	group, hurt := v.FailedWith(all)
	if !hurt.isOutage() {
		return false
	}
	for i := range all {
		o := &all[i]
		if o.Severity != Critical || o.muted() || !v.beganWith(o) || o.State == Cleared && v.Watermark.Sub(o.Ended) >= clearTogether {
			continue
		}
		if o.standsForHosts() {
			return false
		}
		if o.Scope == "" {
			group = slices.DeleteFunc(group, o.takesIn)
		}
	}
	return harmOf(group).isOutage()
}

// standsForHosts reports whether a page for v is one for the hosts that failed with it, even if v has since lost its name.
func (v *Verdict) standsForHosts() bool {
	narrow := v.Impact == nil || v.Impact.Prefixes <= 1
	return v.Scope == ScopeDestination || v.Scope == "" && narrow && (len(v.Candidates) == 0 || v.suspectsHost())
}

func (v *Verdict) suspectsHost() bool {
	return slices.ContainsFunc(v.Candidates, func(p Place) bool { return p.Scope == ScopeDestination })
}

// takesIn reports whether all the prefixes of a verdict on hosts are known to be among those that v is about.
func (v *Verdict) takesIn(hosts *Verdict) bool {
	mine, theirs := v.prefixesConcerned(), hosts.prefixesConcerned()
	return len(theirs) > 0 && !slices.ContainsFunc(theirs, func(p netip.Prefix) bool { return !slices.Contains(mine, p) })
}

func (v *Verdict) prefixesConcerned() (prefixes []netip.Prefix) {
	for _, p := range v.Whereabouts() {
		prefixes = append(prefixes, p.Prefixes...)
	}
	return prefixes
}

// GradeOutages makes one verdict critical for each outage that is spread over several verdicts on destinations.
func GradeOutages(all []Verdict) {
	var hosts []*Verdict
	for i := range all {
		if all[i].hurtsHosts() {
			hosts = append(hosts, &all[i])
		}
	}
	// One with a name pages if there is one, since it says whom to call.
	slices.SortStableFunc(hosts, func(a, b *Verdict) int {
		return cmp.Or(cmp.Compare(b.Scope, a.Scope), cmp.Compare(b.Impact.TrafficShare, a.Impact.TrafficShare))
	})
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
		if v.needsPage(all) {
			v.Severity = Critical
		}
	}
}
