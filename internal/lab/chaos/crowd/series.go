package crowd

import (
	"context"
	"net/http"
	"strings"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/lab/chaos/record"
	"hopscope/internal/model/api"
)

// seriesWithin is how long the largest shards take to give out a result.
const seriesWithin = 2 * time.Minute

// series waits until a node's series of the marked flows' prefix has all their probes, and notes how many it has.
func (c *Crowd) series(ctx context.Context, a *record.Account) error {
	var marked []record.LinkCount
	var sent uint64
	c.Recorder.With(func(r *record.Record) {
		r.Flooded = 0
		for _, w := range r.Writes {
			if strings.HasPrefix(w.ID.Agent, "flood-") && w.Acked != 0 {
				r.Flooded += floodRecords
			}
		}
		marked, sent = r.Links, r.MarkedProbes()
	})
	if len(marked) == 0 {
		return nil
	}
	for began := time.Now(); ; {
		var got api.Series
		if err := c.Call(ctx, a.Node, http.MethodGet, api.PathSeries+"?from=200d&step=1d&prefix="+marked[0].Far.String(), &got); err != nil {
			return err
		}
		a.InSeries = new(uint64)
		for _, p := range got.Points {
			*a.InSeries += p.Sent
		}
		if *a.InSeries >= sent || time.Since(began) > seriesWithin || !wait.Sleep(ctx, 250*time.Millisecond) {
			return nil
		}
	}
}
