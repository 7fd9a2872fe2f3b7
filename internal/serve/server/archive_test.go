package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/api"
)

func (m *member) sentInSeries(query string) (sum uint64, err error) {
	var series api.Series
	err = cluster{m}.try(get(api.PathSeries+"?"+query), &series)
	for _, p := range series.Points {
		sum += p.Sent
	}
	return sum, err
}

// The log is trimmed at once, so a node that was away or is wiped has only the others' history to go by.
func TestSeriesAddUpOnEveryNodeThroughMovesRestartsAndWipes(t *testing.T) {
	const link = "near=100.64.0.1&far=100.64.0.2"
	c, batches := startCluster(t, 3, Config{CheckpointInterval: 300 * time.Millisecond}), uint64(0)
	send := func(to cluster) {
		for range 10 {
			batches++
			to.do(post(traced(testBatch(fmt.Sprint("site", batches%5), batches, 15*time.Second), "100.64.0.1", "100.64.0.2")), nil)
		}
	}
	check := func(nodes cluster) {
		for _, m := range nodes {
			for query, want := range map[string]uint64{link: 10 * batches, "prefix=198.18.9.1&step=1h": 10 * batches, "site=site3&step=60": 2 * batches} {
				eventually(t, m.addr+" to have each probe of "+query, func() bool {
					got, err := m.sentInSeries(query)
					if got > want {
						t.Fatalf("%s has %d probes of %s, and %d were sent", m.addr, got, query, want)
					}
					return err == nil && got == want
				})
			}
		}
	}
	send(c)
	for _, s := range c.awaitHosts(c)[:3] {
		_ = c.try(moveRequest(s.ID, s.Nodes[0], c[slices.IndexFunc(c, func(m *member) bool { return !slices.Contains(s.Nodes, m.addr) })].addr), nil)
	}
	c[0].stop()
	send(c[1:])
	check(c[1:])
	c[0].start()
	check(c)
	for _, m := range c {
		for _, other := range c {
			eventually(t, "a checkpoint", func() bool { return other.Checkpoint(t.Context()) == nil })
		}
		m.stop()
		m.settings.Ledger.Dir = t.TempDir()
		m.start()
		eventually(t, "the wiped node to answer", func() bool {
			got, err := m.sentInSeries(link)
			if err == nil && got != 10*batches {
				t.Fatalf("a wiped node has %d probes of %d", got, 10*batches)
			}
			return err == nil
		})
	}
	for query, want := range map[string]api.Code{
		"": api.Invalid, link + "&from=yesterday": api.Invalid, link + "&from=1h&to=2h": api.Invalid, link + "&step=-1": api.Invalid, link + "&from=1970-01-02": api.TooLarge,
	} {
		if err := c.insist(get(api.PathSeries+"?"+query), nil); codeOf(err) != want {
			t.Errorf("%q: %v", query, err)
		}
	}
}
