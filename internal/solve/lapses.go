package solve

import (
	"cmp"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// Round trips of the past are not held, so a delay is dated by the first slow reply that the solver hears.
// After a time in which it heard none, that says only that the delay had begun by then.

// A lapse is the end of such a time, for one site, or for all if it names none.
type lapse struct {
	Site  string
	Until clock.Time
}

func (s *Solver) findLapse(site string) (int, bool) {
	return slices.BinarySearchFunc(s.Lapses, site, func(l lapse, site string) int { return cmp.Compare(l.Site, site) })
}

func (s *Solver) noteLapses(cut *seam.Cut, before clock.Time) {
	s.Lapses = slices.DeleteFunc(s.Lapses, func(l lapse) bool { return s.Now.Sub(l.Until) > harmFor })
	sites := cut.Silent
	if s.Now.Sub(before) > s.params.Patience {
		sites = append(slices.Clip(sites), "")
	}
	for _, site := range sites {
		i, found := s.findLapse(site)
		if !found {
			s.Lapses = slices.Insert(s.Lapses, i, lapse{Site: site})
		}
		s.Lapses[i].Until = s.Now
	}
}

// doubtOnset marks the date of a delay as unknown if it was found after a lapse of all its sites, and may have begun in that.
func (s *Solver) doubtOnset(p *problem) {
	v := p.verdict()
	if p.Symptom != delay || v.SinceUnknown || len(p.life.Groups) == 0 || p.life.Groups[0].Recorded {
		return
	}
	watched := func(site string) bool {
		i, found := s.findLapse(site)
		return !found || p.Spell < s.Lapses[i].Until || v.Since.Sub(s.Lapses[i].Until) > s.params.Patience
	}
	v.SinceUnknown = !watched("") || v.Evidence != nil && len(v.Evidence.Sites) > 0 && !slices.ContainsFunc(v.Evidence.Sites, watched)
}
