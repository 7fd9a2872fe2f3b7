package server

import (
	"net/netip"
	"testing"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// flowsTo defines ref 0 as a flow to each of the hosts in turn.
func flowsTo(hosts ...byte) *evidence.Batch {
	b := &evidence.Batch{ID: evidence.BatchID{Agent: "a", Incarnation: 1}}
	for _, host := range hosts {
		b.Flows = append(b.Flows, evidence.FlowDef{Flow: evidence.Flow{Dst: netip.AddrFrom4([4]byte{198, 18, 0, host})}})
	}
	return b
}

func TestAFlowUnderAUsedRefIsNew(t *testing.T) {
	var s seen
	for i, c := range []struct {
		batch *evidence.Batch
		want  int
	}{{flowsTo(1), 1}, {flowsTo(1, 1), 0}, {flowsTo(2), 1}, {flowsTo(1), 1}, {flowsTo(2, 1, 2), 3}} {
		news, growth := s.news(c.batch)
		if s.add(news, clock.Now()); growth.Flows != c.want {
			t.Errorf("batch %d has %d new flows, not %d", i, growth.Flows, c.want)
		}
	}
}

func TestARefThatTwoNodesKnowAsDifferentFlowsIsCharged(t *testing.T) {
	c := startCluster(t, 2, Config{})
	for turn := range 4 {
		b, at := testBatch("ams", uint64(1+turn), 0), turn%2
		b.Flows[0].Flow.SrcPort += uint16(at)
		if _, growth := c[at].seen.news(b); growth.Flows == 0 {
			t.Errorf("in turn %d the map gets a new flow, and the agent is not charged", turn)
		}
		c[at:at+1].do(post(b), nil)
		if _, growth := c[at].seen.news(b); growth.Flows > 0 {
			t.Errorf("in turn %d a repeat is charged", turn)
		}
		for i := range c {
			c[i : i+1].settle()
		}
	}
}

// useUpImports leaves imports room for one flow.
func (c cluster) useUpImports() {
	m, now := c[0], clock.Now()
	c.settle()
	whole := must(state.New().ChargeImport(0, now, state.Growth{Flows: 1_250_000 - 1}))
	must(0, m.ledger.Propose(state.ImportChargeEntry(whole)))
	eventually(m.t, "the charge to be applied", func() (applied bool) {
		m.inspect(func(s *state.State) { applied = s.ImportsWhole == whole })
		return applied
	})
}

func TestImportsShareAnAllowanceThatOutlastsARestart(t *testing.T) {
	c, now := startCluster(t, 1, Config{}), clock.Now()
	c.useUpImports()
	c[0].stop()
	c[0].start()
	c.settle()
	hosts := make([]byte, 255)
	for i := range hosts {
		hosts[i] = byte(i)
	}
	one, many := flowsTo(1), flowsTo(hosts...)
	one.Recorded, many.Recorded = true, true
	for range 3 {
		must(0, c[0].chargeImport(one, now.Add(1e9)))
	}
	if err := c[0].chargeImport(many, now.Add(1e9)); codeOf(err) != api.TooLarge {
		t.Errorf("past the allowance: %v", err)
	}
	must(0, c[0].chargeImport(many, now.Add(10e9)))
}
