package server

import (
	"fmt"
	"testing"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
)

// Only an agent's first batch has the trace. Whichever batch gets through first brings the answer that dates the later requests.
func TestALinkCountsAnAgentsFirstBatchesInAnyOrder(t *testing.T) {
	c := startCluster(t, 1, Config{})
	orders := [][]uint64{{1, 2, 3, 4}, {1, 3, 2, 4}, {2, 1, 3, 4}, {2, 3, 1, 4}, {3, 1, 2, 4}, {3, 2, 1, 4}}
	far := func(i int) string { return fmt.Sprintf("100.64.%d.2", i) }
	for i, order := range orders {
		notBefore := api.NotYetHeard
		for _, seq := range order {
			b := testBatch(fmt.Sprint("site", i), seq, time.Duration(4-seq)*500*time.Millisecond)
			if seq == 1 {
				b = traced(b, fmt.Sprintf("100.64.%d.1", i), far(i))
			}
			request := post(b)
			request.Header = api.Sender{Clock: clock.Now(), NotBefore: notBefore}.SetHeaders
			c.do(request, nil)
			notBefore = clock.Now()
		}
	}
	c.settle()
	var page struct{ Links []api.MapLink }
	c.do(get(api.PathLinks), &page)
	sent := map[string]uint64{}
	for _, l := range page.Links {
		sent[l.Far.String()] = l.Sent
	}
	for i, order := range orders {
		if got := sent[far(i)]; got != 40 {
			t.Errorf("in the order %v, the link counts %d probes of 40", order, got)
		}
	}
}
