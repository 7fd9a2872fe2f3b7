package state

import (
	"cmp"
	"slices"

	"hopscope/internal/model/maintenance"
	"hopscope/internal/model/verdict"
)

// excuseEnded tells the history of each ended spell that a new window would have held. Open ones enter it with the next answer.
// The spell's last version is given again with the window's start. It is no change, so no alert comes of it.
func (s *State) excuseEnded(before []maintenance.Window) {
	earliestFirst := slices.SortedStableFunc(slices.Values(s.Windows), func(a, b maintenance.Window) int { return cmp.Compare(a.From, b.From) })
	added := map[string]maintenance.Window{}
	for _, w := range s.Windows {
		added[w.ID] = w
	}
	for _, w := range before {
		delete(added, w.ID)
	}
	names := map[string]*verdict.Verdict{}
	for i := 0; len(added) > 0 && i < len(s.Changes); i++ {
		switch v := &s.Changes[i]; {
		case v.Open() && (v.State == verdict.Named || v.KeepsPlace()):
			names[v.ID] = v
		case !v.Open() && names[v.ID] != nil:
			name, last := *names[v.ID], *v
			name.Watermark = v.Watermark
			delete(names, v.ID)
			if w, isNew := added[maintenance.Covering(earliestFirst, &name, "")]; isNew {
				last.PlannedFrom = w.From
				s.versions = append(s.versions, last)
			}
		}
	}
}
