// Package gate tests a claim on probes that played no part in choosing it.
//
// A Test freezes the claim's links and size. It draws flows across those links, and controls across the steps near them,
// traces them afresh, and weighs only later probes, against thresholds that never fall.
// It does no I/O. Only the lab runs it so far: see journal/a-gate-in-shadow.md.
package gate

import (
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// Claim is what is to be tested.
type Claim struct {
	verdict.Place
	Only evidence.Kind
	// Loss is the share of probes that it is said to drop. Delay is set instead if it is said to slow them.
	Loss  float64
	Delay time.Duration
	Since clock.Time
}

func (c *Claim) lists(s seam.Step) bool {
	return slices.ContainsFunc(c.Links, func(l verdict.Link) bool { return l.Near == s.Near && l.Far == s.Far })
}

// within returns the first and the last of some legs that the claim lists.
func (c *Claim) within(legs []leg) (first, last int, crosses bool) {
	for i, l := range legs {
		if !c.lists(l.Step) {
			continue
		}
		if !crosses {
			first, crosses = i, true
		}
		last = i
	}
	return first, last, crosses
}

// Test is the experiment on one claim.
type Test struct {
	claim  Claim
	id     seam.TrialID
	frozen clock.Time
	shards int
	flows  []*flow
	byID   map[seam.FlowID]*flow
	order  seam.Order
	// followedUp is set once the controls have been called for.
	followedUp bool
	// asked is when holes were last asked, and rounds how often.
	asked  clock.Time
	rounds int
}

// New freezes a claim, which must list a link, and calls for flows across it from so many shards.
func New(id seam.TrialID, c Claim, now clock.Time, shards int) *Test {
	t := &Test{claim: c, id: id, frozen: now, asked: now, shards: max(1, shards), byID: map[seam.FlowID]*flow{}}
	t.callAcross()
	return t
}

// Hear takes the shards' news of one cut.
func (t *Test) Hear(now clock.Time, panels []seam.Panel) {
	for i := range panels {
		t.hear(&panels[i])
	}
	if !t.followedUp && len(t.flows) > 0 {
		t.followedUp = true
		across := t.across()
		t.probeFew(across)
		t.askRouters(across)
		t.callControls(across)
	}
	t.askHoles(now)
}

func (t *Test) hear(p *seam.Panel) {
	for _, d := range p.Drawn {
		if t.byID[d.Flow.ID] == nil {
			f := newFlow(d.Flow, &t.claim)
			t.byID[f.ID], t.flows = f, append(t.flows, f)
			t.order.Traces = append(t.order.Traces, seam.Trace{Flow: f.ID})
		}
	}
	for _, changed := range p.Changed {
		if f := t.byID[changed.ID]; f != nil {
			f.update(changed, &t.claim)
		}
	}
	for i := range p.Counts {
		c := &p.Counts[i]
		if f := t.byID[c.Flow]; f != nil && c.At > t.frozen {
			f.count(c, t.claim.Delay)
		}
	}
}
