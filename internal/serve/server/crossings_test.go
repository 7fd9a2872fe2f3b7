package server

import (
	"net/netip"
	"sync"
	"testing"

	"hopscope/internal/model/api"
)

func TestReadsOfManyLinksNeitherWaitForLookUpsNorGetThrottled(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.do(post(traced(testBatch("ams", 1, 0), "100.64.0.1", "100.64.0.7")), nil)
	c.settle()
	view := must(c[0].Read(t.Context()))
	c[0].glances.turn <- struct{}{}
	var readers sync.WaitGroup
	for i := range 500 {
		readers.Go(func() {
			want := api.Stale
			if i == 7 {
				want = ""
			}
			far := netip.AddrFrom4([4]byte{100, 64, byte(i >> 8), byte(i)})
			if _, err := view.Filtered(t.Context(), api.Query{Near: netip.MustParseAddr("100.64.0.1"), Far: far}); i != 1 && codeOf(err) != want {
				t.Errorf("%v: %v", far, err)
			}
		})
	}
	readers.Wait()
}
