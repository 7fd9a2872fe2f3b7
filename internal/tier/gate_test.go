package tier

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"hopscope/internal/ledger/state"
)

func offerOf(s *sim, seq uint64, author uint32) []byte {
	return s.entries(&Output{Seq: seq, Cut: epoch, Schema: reports.Schema, Data: []byte{1}}, author)[0]
}

func (s *sim) took(entry []byte) bool {
	out := s.State.Apply(entry)
	return s.Book.Apply(0, s.State, &out).Output != nil
}

func simWithCuts(t *testing.T, n int) *sim {
	s := newSim(t, 0, 1)
	for i := range n {
		s.commit(state.CutEntry(epoch.Add(time.Duration(i) * time.Second)))
	}
	return s
}

func TestTheGateRefusesWhatTheFenceWouldAndNothingElse(t *testing.T) {
	const cuts = 6
	rapid.Check(t, func(r *rapid.T) {
		gated, open := simWithCuts(t, cuts), simWithCuts(t, cuts)
		var gate Gate
		var onTheWay [][]byte
		for _, seq := range rapid.SliceOfN(rapid.Uint64Range(1, cuts), 1, 40).Draw(r, "offers") {
			entry, before := offerOf(open, seq, 1), open.Book.Shards[0].Seq
			admitted, wanted := gate.Admit(gated.Book, state.TierBody(entry), epoch), open.took(entry)
			if admitted != wanted && seq <= before+1 {
				r.Fatalf("output %d after %d: admitted %v, taken %v", seq, before, admitted, wanted)
			} else if admitted {
				onTheWay = append(onTheWay, entry)
			}
			for len(onTheWay) > 0 && rapid.Bool().Draw(r, "commit") {
				gated.took(onTheWay[0])
				onTheWay = onTheWay[1:]
			}
		}
	})
}

func TestTheGateLetsInAgainWhatNeverArrived(t *testing.T) {
	s, gate := simWithCuts(t, 1), Gate{}
	for _, c := range []struct {
		after time.Duration
		want  bool
	}{{0, true}, {gateFor, false}, {gateFor + 1, true}, {gateFor + 2, false}} {
		if got := gate.Admit(s.Book, state.TierBody(offerOf(s, 1, 2)), epoch.Add(c.after)); got != c.want {
			t.Errorf("after %v: admitted %v", c.after, got)
		}
	}
}
