package incident

import (
	"encoding/json"
	"errors"
	"testing"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// handOver starts the book again from its verdict, as the log holds it, some seconds later.
func (b *bench) handOver(t *testing.T, later float64) {
	t.Helper()
	var logged []verdict.Verdict
	text, err := json.Marshal([]verdict.Verdict{b.Incidents[0].Verdict})
	if err = errors.Join(err, json.Unmarshal(text, &logged)); err != nil {
		t.Fatal(err)
	}
	now := at(b.Now.Sub(start).Seconds() + later)
	b.Book = Book{}
	b.Adopt(logged, now)
}

// proveUntil has a trial bear the name out in each second.
func (b *bench) proveUntil(second float64) {
	for b.Now < at(second) {
		b.until(b.Now.Sub(start).Seconds() + 1)
		b.Incidents[0].Describe(&Finding{Place: link, Seen: b.Now}, b.Now)
	}
}

// The witnesses go on suffering, but no trial shows that the link is why.
func TestNoHandoverRenewsAName(t *testing.T) {
	const lastProof = 30
	for _, c := range []struct{ every, stall float64 }{{10, 0}, {40, 0}, {1, 32}, {5, 8}} {
		b := newBench(1, 0.03, 0, during(1e6, 0.03))
		b.proveUntil(lastProof)
		for second := float64(lastProof); second < lastProof+54; second += c.stall + c.every {
			b.handOver(t, c.stall)
			b.until(min(second+c.stall+c.every, max(lastProof+54, second+c.stall+1)))
		}
		if v := b.Incidents[0].Verdict; !v.Open() || v.ReasonCode != verdict.Retesting {
			t.Errorf("%+v: %v after its last proof it is %s %s", c, b.Now.Sub(at(lastProof)), v.State, v.ReasonCode)
		}
	}
}

func TestANameHasTimeToBeProvedAgainAfterAHandover(t *testing.T) {
	b := newBench(1, 0.03, 0, during(1e6, 0.03))
	b.proveUntil(200)
	b.handOver(t, 5)
	if v := b.until(240); v.State != verdict.Named {
		t.Fatalf("40 s after its last proof it is %s %s", v.State, v.ReasonCode)
	}
	b.proveUntil(245)
	if v := b.until(262); v.ReasonCode != verdict.Retesting {
		t.Errorf("17 s after a new trial's last proof it is %s %s", v.State, v.ReasonCode)
	}
}

func TestATrialThatRepeatsAnOldProofRenewsNoName(t *testing.T) {
	b := newBench(1, 0.03, 0, during(1e6, 0.03))
	for second := 1.0; second <= 17; second++ {
		b.until(second)
		b.Incidents[0].Describe(&Finding{Place: link, Seen: start}, b.Now)
	}
	if v := b.Incidents[0].Verdict; v.ReasonCode != verdict.Retesting {
		t.Errorf("17 s after its proof it is %s %s", v.State, v.ReasonCode)
	}
}

func TestACloseThatOnlyTheNextSolverHearsOfLeavesASuccessor(t *testing.T) {
	b := newBench(1, 0.1, 0, during(1e6, 0.1))
	b.proveUntil(30)
	v := &b.Incidents[0].Verdict
	record, how := v.Record, verdict.Closing{At: b.Now, By: "ops"}
	v.Close(verdict.ClosedByHand, how)
	v.Record = record
	b.handOver(t, 10)
	b.Advance(&seam.Cut{Now: b.Now, Closed: []verdict.Verdict{{ID: "v-1", Closed: &how}}}, &b.world)
	if v := b.Incidents[0].Verdict; v.ReasonCode != verdict.ClosedByHand || v.Record != nil || len(b.Incidents) != 2 {
		t.Fatalf("there are %d incidents, and the first is %+v", len(b.Incidents), v)
	}
	b.Incidents = b.Incidents[1:]
	if v := b.until(50); !v.Open() || v.ID == "v-1" || !b.Incidents[0].Listed() {
		t.Errorf("the fault goes on, and its successor is %+v", v)
	}
}
