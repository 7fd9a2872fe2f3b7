package lab

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hopscope/internal/agent"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/verdict"
)

// Whichever second it comes in, one of these restarts finds a trial under way.
func TestAFaultIsNamedSoonAfterEveryAgentRestarts(t *testing.T) {
	const fault, within = 15 * time.Second, 20 * time.Second
	for restart := fault + time.Second; restart <= fault+4*time.Second; restart += time.Second {
		t.Run(fmt.Sprint(restart), func(t *testing.T) {
			t.Parallel()
			sc, err := scenario.Load("../../scenarios/diamonds.json")
			if err != nil {
				t.Fatal(err)
			}
			sc.Events = []scenario.Event{{AtS: fault.Seconds(), Kind: scenario.LinkLoss, Link: "in-w3", From: "in", Loss: 0.03}}
			r := newVirtualRun(Virtual{Scenario: sc})
			for elapsed := time.Duration(0); elapsed < restart+within; elapsed += step {
				now := VirtualStart.Add(elapsed)
				for i := 0; elapsed == restart && i < len(r.hosts); i++ {
					h := r.hosts[i]
					h.core = agent.NewCore(agentConfig(sc, sc.Agents()[i], uint64(i+1)), now)
					h.driver = agent.NewDriver(h.core, h, h)
					h.Plan()
				}
				if err := r.step(now); err != nil {
					t.Fatal(err)
				}
				if elapsed%state.CutInterval == 0 && slices.ContainsFunc(r.engine.Cut(now).Verdicts, func(v verdict.Verdict) bool { return v.State == verdict.Named }) {
					return
				}
			}
			t.Errorf("nothing was named within %v of the restart", within)
		})
	}
}
