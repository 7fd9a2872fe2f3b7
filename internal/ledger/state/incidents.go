package state

import (
	"cmp"
	"slices"

	"hopscope/internal/model/maintenance"
	"hopscope/internal/model/verdict"
)

const (
	maxChanges = 10_000
	maxPast    = 500
	// The history gets a version of a name whose size has grown by this factor, since a network is charged by the worst.
	swelling = 1.25
)

// follow returns an answer's verdicts with their course so far, and notes in the history what has changed.
func (s *State) follow(offered []verdict.Verdict) []verdict.Verdict {
	verdicts, gone := slices.Clone(offered), byID(s.Committed.Verdicts)
	for i := range verdicts {
		s.carryOver(&verdicts[i], gone[verdicts[i].ID])
	}
	if !s.beforeVersion3() {
		verdict.GradeOutages(verdicts)
	}
	current := byID(verdicts)
	for i := range verdicts {
		v := &verdicts[i]
		s.countImpact(v)
		old := gone[v.ID]
		if delete(gone, v.ID); !s.beforeVersion5() {
			s.Arrears = s.Arrears.Following(old, v, s.Affected)
		}
		same := old != nil && old.Standing() == v.Standing()
		if !s.upgrading() {
			// Alerts are derived from the changes, so these hold all that picks an alert's labels.
			same = same && old.Graded() == v.Severity && slices.Equal(old.ASNs, v.ASNs)
		}
		if same && !s.beforeVersion3() && v.Severity != verdict.Info && v.Site != old.Site {
			// It does not come back until something else changes, so sites that come and go cannot fill the history.
			v.Site, same = "", old.Site == ""
		}
		var window string
		if old != nil {
			window = old.Maintenance
		}
		windows := s.ruled(s.Windows)
		if v.Maintenance = maintenance.Covering(windows, v, window); v.Maintenance == "" {
			v.Maintenance = maintenance.Widened(windows, v, window, s.Changes)
		}
		if v.Maintenance == "" && v.Counterpart != "" {
			v.Maintenance = maintenance.Mirroring(windows, v, current[v.Counterpart])
		}
		if !same || v.Maintenance != window {
			s.Changes = s.remember(s.Changes, s.versionOf(v), maxChanges)
		} else if v.State == verdict.Named && !s.beforeVersion5() && sizeOf(v) > swelling*s.Sizes[v.ID] {
			s.versions = append(s.versions, s.versionOf(v))
		}
	}
	for _, old := range s.Committed.Verdicts {
		if old.Record = nil; gone[old.ID] != nil {
			s.Past = s.remember(s.Past, old, maxPast)
			delete(s.Sizes, old.ID)
		}
	}
	return verdicts
}

func sizeOf(v *verdict.Verdict) float64 {
	if v.Symptom == verdict.Delay {
		return v.AddedDelayMs
	}
	return v.Loss
}

// versionOf returns what the history keeps of a verdict, and notes its size.
func (s *State) versionOf(v *verdict.Verdict) verdict.Verdict {
	if !s.beforeVersion5() {
		if s.Sizes == nil {
			s.Sizes = map[string]float64{}
		}
		s.Sizes[v.ID] = sizeOf(v)
	}
	version := *v
	version.Evidence, version.Held, version.Record = nil, nil, nil
	version.Planned = s.planned(s.Windows, v)
	return version
}

// carryOver gives a verdict what it keeps from its last version, which may be nil.
func (s *State) carryOver(v, old *verdict.Verdict) {
	if old != nil && old.Closed != nil && v.Closed == nil && (v.Open() || s.Version > version4) {
		// The solver has yet to hear that an operator closed it.
		closed := *old
		closed.Watermark = v.Watermark
		*v = closed
	}
	if v.Migrate(); v.Record == nil && v.Closed == nil && old != nil {
		v.Record = old.Record // It is logged only when it changes.
	}
	if v.Evidence == nil && old != nil && (old.Claim() == v.Claim() || v.State == verdict.Cleared) {
		v.Evidence = old.Evidence
	}
	// A node that replays answers of version 1 must end as one that has them in its checkpoint.
	if !s.upgrading() {
		v.Follow(old)
	}
	v.Site = s.replayedSite(v, old)
	v.Maintenance = cmp.Or(old, v).Maintenance // One in a window can page for no outage.
}

// remember never overwrites an element, so readers may keep older slices. A full list drops its
// oldest tenth. Hosts going off and on must not push out what paged, so that goes only if it fills most of it.
func (s *State) remember(list []verdict.Verdict, v verdict.Verdict, limit int) []verdict.Verdict {
	if s.versions = append(s.versions, v); len(list) < limit || s.upgrading() {
		return append(list, v)[max(0, len(list)+1-limit):]
	}
	alerted := func(v *verdict.Verdict) bool { return v.Graded() != verdict.Info }
	loud := 0
	for i := range list {
		if alerted(&list[i]) {
			loud++
		}
	}
	kept, drop := make([]verdict.Verdict, 0, limit), limit/10
	for i := range list {
		if drop > 0 && alerted(&list[i]) == (loud > limit*3/4) {
			drop--
		} else {
			kept = append(kept, list[i])
		}
	}
	return append(kept, v)
}

// migrateVerdicts gives those of a checkpoint what follow gives those of the log.
func (s *State) migrateVerdicts() {
	for _, list := range [][]verdict.Verdict{s.Committed.Verdicts, s.Changes, s.Past} {
		for i := range list {
			list[i].Migrate()
		}
	}
}
