package importer

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
	"hopscope/internal/offline/recording"
)

func TestProbesDoNotOvertakeEarlierTraces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flow := evidence.Flow{Src: netip.MustParseAddr("198.18.0.1"), Dst: netip.MustParseAddr("198.18.1.1"), Proto: evidence.UDP}
		var turns order
		taken := make(chan int, 4)
		// The first offer is the slowest.
		for i, isTrace := range []bool{false, true, true, false} {
			r := recording.Record{Def: evidence.FlowDef{Agent: "a", Site: "a", Flow: flow}, IsTrace: isTrace}
			r.Trace.Time, r.Probes = 1.8e18, evidence.Probes{Time: 1.8e18, Sent: 1}
			var o offer
			o.add(api.RecordID{}, recording.Pack(nil, &r))
			inTurn := turns.next(&o)
			go func() {
				_ = inTurn(t.Context(), func() error {
					time.Sleep(time.Second << (4 - i))
					taken <- i
					return nil
				})
			}()
		}
		if got := []int{<-taken, <-taken, <-taken, <-taken}; !slices.Equal(got, []int{2, 1, 3, 0}) {
			t.Errorf("they were taken in the order %v", got)
		}
	})
}
