package state

import (
	"slices"

	"hopscope/internal/model/maintenance"
	"hopscope/internal/model/verdict"
)

// replan gives the history a version of each name whose planned times differ from those under the windows before.
// Such a version is no change, so no alert comes of it.
func (s *State) replan(before []maintenance.Window) {
	names := map[string]*verdict.Verdict{}
	for i := range s.Changes {
		switch v := &s.Changes[i]; {
		case v.Open() && (v.State == verdict.Named || v.KeepsPlace()):
			names[v.ID] = v
		case !v.Open() && names[v.ID] != nil:
			last, had := *v, maintenance.Planned(before, names[v.ID])
			last.Planned = slices.DeleteFunc(maintenance.Planned(s.Windows, names[v.ID]), func(w verdict.Spell) bool {
				return w.From >= v.Watermark || slices.Contains(had, w)
			})
			if delete(names, v.ID); len(last.Planned) > 0 {
				s.versions = append(s.versions, last)
			}
		}
	}
	for i := range s.Committed.Verdicts {
		if v := &s.Committed.Verdicts[i]; !slices.Equal(maintenance.Planned(before, v), maintenance.Planned(s.Windows, v)) {
			version := s.versionOf(v)
			version.Watermark++ // It follows any change of that answer.
			s.versions = append(s.versions, version)
		}
	}
}
