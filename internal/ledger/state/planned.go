package state

import (
	"cmp"
	"slices"

	"hopscope/internal/model/maintenance"
	"hopscope/internal/model/verdict"
)

// replan gives the history a version of each name whose planned times differ from those under the windows before.
// Such a version is no change, so no alert comes of it.
func (s *State) replan(before []maintenance.Window) {
	slips := s.dateWindows(before)
	// A slip keeps only the time in which it was listed.
	retract := func(version, name *verdict.Verdict) {
		for _, w := range slips {
			if times := w.Times(); slices.Contains(s.planned(before, name), times) && !slices.Contains(s.planned(s.Windows, name), times) {
				version.Retracted = append(version.Retracted, times)
				version.Planned = append(version.Planned, verdict.Spell{From: w.Added, To: s.Time()})
			}
		}
	}
	names := map[string]*verdict.Verdict{}
	for i := range s.Changes {
		switch v := &s.Changes[i]; {
		case v.Open() && (v.State == verdict.Named || v.KeepsPlace()):
			names[v.ID] = v
		case !v.Open() && names[v.ID] != nil:
			last, had := *v, s.planned(before, names[v.ID])
			last.Planned = slices.DeleteFunc(s.planned(s.Windows, names[v.ID]), func(w verdict.Spell) bool {
				return w.From >= v.Watermark || slices.Contains(had, w)
			})
			retract(&last, names[v.ID])
			if delete(names, v.ID); len(last.Planned) > 0 {
				s.versions = append(s.versions, last)
			}
		}
	}
	for i := range s.Committed.Verdicts {
		if v := &s.Committed.Verdicts[i]; !slices.Equal(s.planned(before, v), s.planned(s.Windows, v)) {
			version := s.versionOf(v)
			version.Watermark++ // It follows any change of that answer.
			retract(&version, v)
			s.versions = append(s.versions, version)
		}
	}
}

// dateWindows notes when each window was added. It returns those that were added late, and have been removed soon after.
func (s *State) dateWindows(before []maintenance.Window) (slips []maintenance.Window) {
	gone := map[string]maintenance.Window{}
	for _, w := range before {
		gone[w.ID] = w
	}
	for i := range s.Windows {
		w := &s.Windows[i]
		w.Added = cmp.Or(gone[w.ID].Added, s.Time())
		delete(gone, w.ID)
	}
	for _, w := range before {
		// One that has ended leaves the list by itself.
		if _, is := gone[w.ID]; is && w.From < w.Added && w.Listed(s.Time()) && s.Time().Sub(w.Added) <= maintenance.SlipWithin {
			slips = append(slips, w)
		}
	}
	return slips
}

// ruled gives windows the rules of the entry that is being applied.
func (s *State) ruled(windows []maintenance.Window) []maintenance.Window {
	if s.beforeVersion7() {
		return maintenance.Earlier(windows)
	}
	return windows
}

func (s *State) planned(windows []maintenance.Window, v *verdict.Verdict) []verdict.Spell {
	return maintenance.Planned(s.ruled(windows), v)
}
