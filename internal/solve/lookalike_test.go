package solve_test

import (
	"crypto/sha256"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/evidence"
)

// Some rare faults give agents the very bytes that one plain fault on another link would, whatever the solver asks for.
// The plain fault must be named, so the rare one gets its name too. The scripts marked "unsolved blame" show that.
func TestRareFaultsThatGiveThePlainOnesEvidence(t *testing.T) {
	for name, c := range map[string]struct{ network, plain, rare string }{
		"routers grow slow to answer just as a link after them does": {
			`path s0,s1,s2 in t0,u0
			path t0 t1 t2 out
			path u0 u1 u2 out d0,d1,d2,d3
			until 55`,
			`from 40 link_delay link=in-t0 from=in added_ms=40`,
			`from 40 link_delay link=t2-out from=t2 added_ms=40
			from 40 icmp_delay router=t0 added_ms=40
			from 40 icmp_delay router=t1 added_ms=40
			from 40 icmp_delay router=t2 added_ms=40`,
		},
		"equal faults on every link out of a router with one link in": {
			`path s0,s1,s2 in w0,w1,w2,w3
			path w2 a mid
			path w0,w1,w3 mid d0,d1,d2,d3
			link w0-mid,w1-mid,w3-mid cost_ab=2 cost_ba=2
			link a-mid cost_ba=9
			until 50`,
			`from 30 link_loss link=w2-a from=w2 loss=1`,
			`from 30 link_loss link=w2-a from=a loss=1
			from 30 link_loss link=a-mid from=a loss=1`,
		},
		"one hash gives a parallel link the address of another": {
			`path s0,s1,s2 in,by
			path in mid,mid,mid,mid,mid,mid
			path by mid,mid,mid,mid,mid,mid
			path mid d0,d1,d2,d3
			router * hash_seed=7
			# The two draw their random numbers in another order.
			link * jitter_ms=0 loss=0
			until 40`,
			`from 20 link_loss link=in-mid.3 from=in loss=0.04`,
			`link in-mid.4,in-mid.5,in-mid.6,by-mid,by-mid.2,by-mid.3 cost_ab=9 cost_ba=9
			router mid reply_from=egress
			from 20 link_loss link=in-mid.2 from=in loss=0.04`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plain, report := digestOf(t, c.network+"\n"+c.plain)
			if !report.Faults[0].Found || report.Summary().FalseBlame > 0 {
				t.Error("the plain fault:", report.Problems())
			}
			if rare, _ := digestOf(t, c.network+"\n"+c.rare); rare != plain {
				t.Error(pooled.Broken, "the agents' batches differ, so a probe may tell the two apart")
			}
		})
	}
}

// digestOf plays a script, and digests every batch that its agents send.
func digestOf(t *testing.T, text string) (string, score.Report) {
	s, sum := parse(t, text), sha256.New()
	sc := s.network.scenario(t, s.seed, s.seconds)
	result, err := lab.Virtual{Scenario: sc, Cores: 1, Tap: func(b *evidence.Batch) error {
		_, err := sum.Write(evidence.Append(nil, b))
		return err
	}}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return string(sum.Sum(nil)), score.NewJudge(sc).Score(result.History.Lines)
}
