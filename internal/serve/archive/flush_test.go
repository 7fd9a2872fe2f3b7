package archive

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/api"
	"hopscope/internal/model/series"
)

// behindByOne returns a cluster of one whose file lacks its newest addition.
func behindByOne(t *testing.T) (*cluster, *node) {
	c := newCluster(t, 1)
	c.tick()
	c.count(epoch, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
	return c, c.nodes[0]
}

func TestACheckpointWaitsForASlowFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, n := behindByOne(t)
		write := time.AfterFunc(10*time.Minute, func() {
			if err := n.step(t.Context()); err != nil {
				t.Error(err)
			}
			n.moved.Fire()
		})
		if err := n.Flush(t.Context()); err != nil {
			t.Fatal(err)
		}
		write.Stop()
		n.restart(len(c.log))
		c.settle()
		if got, err := n.Series(t.Context(), present, ams, api.Period{From: epoch, To: epoch.Add(time.Hour)}); err != nil || sent(got) != 2 {
			t.Errorf("after a restart from that checkpoint it gives %+v, %v", got, err)
		}
	})
}

func TestOnlyAShortDiskOrACopyLetsACheckpointPassUnwrittenHistory(t *testing.T) {
	for name, tc := range map[string]struct {
		meet   func(*node)
		passes bool
	}{
		"the node is stopping":    {meet: func(*node) {}},
		"writes fail":             {meet: func(n *node) { n.trouble = errors.New("input/output error") }},
		"the disk is short":       {meet: func(n *node) { n.short = true }, passes: true},
		"the file must be copied": {meet: func(n *node) { n.stuck = true }, passes: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			_, n := behindByOne(t)
			tc.meet(n)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if err := n.Flush(ctx); (err == nil) != tc.passes || !errors.Is(err, n.trouble) && n.trouble != nil {
				t.Errorf("if %s, Flush returns %v", name, err)
			}
		})
	}
}

func TestImportsAndThenBacklogsWaitBeforeTheQueueOverflows(t *testing.T) {
	c, n := behindByOne(t)
	block := make([]byte, 8<<20)
	for _, imported := range []bool{true, false} {
		if err := n.RoomFor(imported); err != nil {
			t.Fatalf("with %d bytes queued: %v", n.queued, err)
		}
		for codeOf(n.RoomFor(imported)) != api.Throttled {
			if c.commit(block); n.missed > n.saved {
				t.Fatal("the queue has overflowed")
			}
		}
	}
	if n.trouble = errShort; n.RoomFor(false) != nil || n.RoomFor(true) == nil {
		t.Errorf("a short disk answers a backlog with %v, and an import with %v", n.RoomFor(false), n.RoomFor(true))
	}
}

// Fresh batches never wait for the file.
func TestKnownLiveResultsCanOutrunEveryVotersHistory(t *testing.T) {
	c, n := behindByOne(t)
	// One addition's worth of memory stands for all that came while the disk was slow.
	c.commit(make([]byte, queueBytes))
	c.count(epoch, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
	c.settle()
	got, err := n.Series(t.Context(), present, ams, api.Period{From: epoch, To: epoch.Add(time.Hour)})
	if err == nil && sent(got) != 3 {
		err = fmt.Errorf("the series has %d of 3 probes", sent(got))
	}
	knownbug.Shows(t, "the series has 2 of", err)
}
