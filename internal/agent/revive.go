package agent

import (
	"maps"
	"slices"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// reviveEvery outlasts the trace of a revived flow, during which its order is repeated.
const reviveEvery = 20 * time.Second

// orderRevival has like's target hold a sibling with the given fields, if the agent could have chosen them itself.
func (c *Core) orderRevival(like *flow, v plan.Variant) {
	t, key, s := like.target, like.key, &c.finder
	if key.SrcPort = v.SrcPort; key.Dst.Is6() {
		key.Label = v.Label & packet.MaxLabel
	}
	maps.DeleteFunc(s.revived, func(_ evidence.Flow, at clock.Time) bool { return c.now.Sub(at) > reviveEvery })
	_, begun := s.revived[key]
	if begun || t.role != watched || key.Proto == evidence.ICMP || key.SrcPort-FirstPort >= portCount || !c.roomForSibling(t, maxFlowsTo(t)) ||
		slices.ContainsFunc(t.flows, func(f *flow) bool { return f.key.SrcPort == key.SrcPort }) {
		return
	}
	if s.revived == nil {
		s.revived = map[evidence.Flow]clock.Time{}
	}
	s.revived[key] = c.now
	t.rushing++
	s.siblings.Push(&flow{pattern: true, key: key, target: t, path: like.path, slowest: like.slowest})
}
