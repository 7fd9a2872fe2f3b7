package sweep

import (
	"context"
	"net/netip"
	"slices"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
)

// Shrink takes from a case's network all that it can while the case still draws false blame.
func (cfg *Config) Shrink(ctx context.Context, r *Result) *Result {
	s := shrinker{cfg: *cfg, ctx: ctx, best: r}
	s.cfg.Changed = nil
	for before := (*Result)(nil); before != s.best && ctx.Err() == nil; {
		before = s.best
		thin(&s, func(sc *scenario.Scenario) *[]scenario.Event { return &sc.Events })
		thin(&s, func(sc *scenario.Scenario) *[]scenario.Site { return &sc.Sites })
		thin(&s, func(sc *scenario.Scenario) *[]scenario.Prefix { return &sc.Prefixes })
		thin(&s, func(sc *scenario.Scenario) *[]scenario.Link { return &sc.Links })
		thin(&s, func(sc *scenario.Scenario) *[]scenario.Router { return &sc.Routers })
		s.plainer()
	}
	s.best.Network, s.best.Case = r.Network, r.Case
	return s.best
}

type shrinker struct {
	cfg  Config
	ctx  context.Context
	best *Result
}

// attempt keeps a change to a copy of the scenario if it changes something, and the case is still wrong.
func (s *shrinker) attempt(change func(*scenario.Scenario) bool) bool {
	sc := *s.best.Scenario
	sc.Routers, sc.Links, sc.Sites = slices.Clone(sc.Routers), slices.Clone(sc.Links), slices.Clone(sc.Sites)
	sc.Prefixes, sc.Events = slices.Clone(sc.Prefixes), slices.Clone(sc.Events)
	if !change(&sc) || sc.Validate() != nil {
		return false
	}
	// The case's own events come last, and stay there, so that their chances are drawn alike.
	own := slices.IndexFunc(sc.Events, func(e scenario.Event) bool { return e.AtS == s.cfg.WarmS && e.UntilS == 0 })
	if own < 0 {
		own = len(sc.Events)
	}
	faults := sc.Events[own:]
	sc.Events = sc.Events[:own]
	result, err := s.cfg.try(s.ctx, s.cfg.prepare(&sc), faults)
	if err != nil || !slices.ContainsFunc(result.Report.Claims, func(c score.Claim) bool { return c.Outcome == score.FalseBlame }) {
		return false
	}
	s.best = result
	return true
}

// thin drops ever shorter runs of a list.
func thin[T any](s *shrinker, of func(*scenario.Scenario) *[]T) {
	for size := (len(*of(s.best.Scenario)) + 1) / 2; size > 0; size /= 2 {
		for from := 0; from < len(*of(s.best.Scenario)); {
			if !s.attempt(func(sc *scenario.Scenario) bool {
				list := of(sc)
				*list = slices.Delete(*list, from, min(from+size, len(*list)))
				return true
			}) {
				from += size
			}
		}
	}
}

// plainer takes each habit from all that have it, or else from one at a time.
func (s *shrinker) plainer() {
	routers := func(sc *scenario.Scenario) []scenario.Router { return sc.Routers }
	for _, mend := range []func(*scenario.Router){
		func(r *scenario.Router) { r.ICMPRate = 0 },
		func(r *scenario.Router) { r.AskerRate = 0 },
		func(r *scenario.Router) { r.ASN, r.EchoByAddress = 0, false },
		func(r *scenario.Router) { r.SymmetricHash, r.HashSeed = false, 0 },
		func(r *scenario.Router) { r.Tunnel, r.LabelSwitched = false, false },
		func(r *scenario.Router) { r.ReplyFrom = "" },
		func(r *scenario.Router) { r.ReplyAddr = netip.Addr{} },
		func(r *scenario.Router) { r.Balance = scenario.PerFlow },
		func(r *scenario.Router) { r.Silent = false },
	} {
		mendAll(s, routers, mend)
	}
	links := func(sc *scenario.Scenario) []scenario.Link { return sc.Links }
	mendAll(s, links, func(l *scenario.Link) { l.Loss, l.JitterMs, l.DelayMs = 0, 0, 1 })
	mendAll(s, links, func(l *scenario.Link) { l.PolicePPS = 0 })
	mendAll(s, func(sc *scenario.Scenario) []scenario.Prefix { return sc.Prefixes }, func(p *scenario.Prefix) {
		*p = scenario.NewPrefix(p.Prefix, p.Router, p.Target)
	})
	for i := range s.best.Scenario.Sites {
		s.attempt(func(sc *scenario.Scenario) bool {
			site, was := &sc.Sites[i], sc.Sites[i]
			site.NAT, site.ResetPorts = netip.Addr{}, nil
			return was.NAT.IsValid() || was.ResetPorts != nil
		})
	}
}

func mendAll[T comparable](s *shrinker, of func(*scenario.Scenario) []T, mend func(*T)) {
	some := func(from, to int) bool {
		return s.attempt(func(sc *scenario.Scenario) bool {
			list := of(sc)
			for i := from; i < to; i++ {
				mend(&list[i])
			}
			return !slices.Equal(list, of(s.best.Scenario))
		})
	}
	if n := len(of(s.best.Scenario)); !some(0, n) {
		for i := range n {
			some(i, i+1)
		}
	}
}
