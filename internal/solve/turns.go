package solve

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// A way back can grow longer while flows keep their paths, and their targets' replies their hop counts.
// A trace still shows that if the replies of the router at which the delay starts travel more hops, or fewer.

// A turn is a router whose replies to a site were seen to take another way.
type turn struct {
	Site   string
	Router netip.Addr
	At     clock.Time
}

const mostTurns = 1024

// noteTurns compares the new traces in trials of delay with the old. It must come before the trials take them in.
func (s *Solver) noteTurns(panels map[seam.TrialID][]*seam.Panel) {
	s.Turns = slices.DeleteFunc(s.Turns, func(t turn) bool { return s.Now.Sub(t.At) > 2*history })
	for _, t := range s.Trials {
		for i := 0; t.Symptom == delay && i < len(panels[t.ID]); i++ {
			for _, f := range panels[t.ID][i].Changed {
				if m := t.members[f.ID]; m != nil && m.Flow.Since == f.Since {
					s.compareWaysBack(m.Flow, f)
				}
			}
		}
	}
}

func (s *Solver) compareWaysBack(old, next *seam.Flow) {
	for i := range min(len(old.Hops), len(next.Hops)) {
		was, is := &old.Hops[i], &next.Hops[i]
		if was.Addr == is.Addr && was.Back != is.Back && min(was.Back, is.Back) > 0 && len(s.Turns) < mostTurns && !s.turned(next.Site, is.Addr, s.Now) {
			s.Turns = append(s.Turns, turn{next.Site, is.Addr, s.Now})
		}
	}
}

// turned reports whether a router's replies to a site took another way at about a time.
func (s *Solver) turned(site string, router netip.Addr, at clock.Time) bool {
	return slices.ContainsFunc(s.Turns, func(t turn) bool { return t.Router == router && t.Site == site && t.At.Sub(at).Abs() <= stirLag })
}

// onLongerWayBack reports whether a delay with no place began as routes changed, and starts at routers whose ways back did.
func (s *Solver) onLongerWayBack(p *problem) bool {
	return p.mayBeLongerWay() && p.life.StartsAt(func(site string, router netip.Addr) bool { return s.turned(site, router, p.Began.At) }, s.Now)
}
