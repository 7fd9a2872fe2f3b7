package archive

import (
	"os"
	"testing"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/series"
	"hopscope/internal/model/verdict"
)

// cutLog keeps the first additions, and restarts the nodes that are up.
func (c *cluster) cutLog(kept int) {
	if c.log, c.stamp = c.log[:kept], 0; kept > 0 {
		c.stamp = c.log[kept-1].Stamp
	}
	for _, n := range c.nodes {
		if !n.down {
			n.restart(kept / 2)
		}
	}
}

func (c *cluster) wantSent(when string, to time.Duration, want uint64, steps ...time.Duration) {
	c.Helper()
	for _, n := range c.nodes {
		for _, step := range steps {
			if got, err := n.series(ams, 0, to, step); err != nil || sent(got) != want {
				c.Fatalf("%s, %s has %+v, %v; want %d probes", when, n.addr, got, err, want)
			}
		}
	}
}

func TestAFileThatIsAheadOfItsLogCountsNothingTwice(t *testing.T) {
	for name, tc := range map[string]struct {
		nodes, kept  int
		ahead, pause time.Duration
	}{
		"a restored backup":         {1, 4, time.Second, time.Hour},
		"three nodes":               {3, 4, time.Second, time.Hour},
		"an empty log":              {1, 0, time.Second, time.Hour},
		"stamps among the old ones": {1, 4, time.Second, -20 * time.Second},
		"too far to take back":      {1, 4, 3 * time.Hour, time.Hour},
	} {
		c := newCluster(t, tc.nodes)
		send := func(from int) {
			for i := from; i < 10; i++ {
				c.now = c.now.Add(4 * time.Second)
				c.count(minute(i), false, series.Cell{Sent: 10, Lost: 1}, series.SiteKey("ams"))
				c.settle()
			}
		}
		send(0)
		c.now = c.now.Add(tc.ahead)
		c.count(epoch, false, series.Cell{Sent: 1}, series.SiteKey("fra"))
		c.settle()
		c.cutLog(tc.kept)
		c.now = c.now.Add(tc.pause)
		send(tc.kept)
		c.wantSent("after "+name, time.Hour, 100, widths[:hours+1]...)
	}
}

func TestAReturningVoterHandsOverItsHistory(t *testing.T) {
	c := newCluster(t, 3)
	send := func(from, to int) {
		for hour := from; hour < to; hour++ {
			c.count(minute(60*hour), false, series.Cell{Sent: 10}, series.SiteKey("ams"))
		}
		c.settle()
	}
	wipe := func(n *node) {
		n.replace(nil)
		must(0, os.Remove(n.Path))
	}
	c.now = epoch.Add(2 * day)
	c.commit(nil, life("v-1", 10, 20, []uint32{1}, repaired)...)
	send(0, 48)
	c.nodes[2].down, c.now = true, c.now.Add(2*time.Hour)
	wipe(c.nodes[0])
	wipe(c.nodes[1])
	c.cutLog(0)
	namesake := life("v-1", 90, 95, []uint32{1}, repaired)
	namesake[0].Shown, namesake[1].Shown = minute(90), minute(90)
	c.commit(nil, namesake...)
	send(48, 50)
	c.nodes[2].restart(0)
	c.settle()
	for _, n := range c.nodes {
		n.share(t.Context())
	}
	c.wantSent("after its return", 3*day, 500, time.Minute, time.Hour)
	send(24, 48)
	wipe(c.nodes[2])
	c.nodes[2].restart(len(c.log))
	c.settle()
	c.wantSent("after a salvage and a wipe", 3*day, 500, time.Minute, time.Hour)
	if r := must(c.nodes[0].Report(c.hasty, present, 1, api.Period{From: epoch, To: epoch.Add(day)})); r.Minutes != 15 {
		t.Errorf("the report has %v minutes", r.Minutes)
	}
	for c.now = c.now.Add(DefaultKeep); c.now < epoch.Add(DefaultKeep+5*day); c.now = c.now.Add(time.Hour) {
		c.count(c.now, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
		c.settle()
	}
	c.wantSent("once it has expired", 3*day, 0, time.Hour)
}

// Two voters are restored from backups, and go on to have more incidents and probes than the third had.
func TestAReturningVoterKeepsWhatOnlyItHas(t *testing.T) {
	c := newCluster(t, 3)
	c.count(epoch, false, series.Cell{Sent: 1}, series.SiteKey("fra"))
	c.settle()
	c.now = minute(20)
	c.commit(nil, life("v-1", 10, 20, []uint32{1}, func(*verdict.Verdict) {})...)
	c.count(minute(10), false, series.Cell{Sent: 10}, series.SiteKey("ams"))
	c.nodes[2].work()
	c.nodes[2].down, c.now = true, minute(50)
	c.cutLog(1)
	c.commit(nil, append(life("v-2", 30, 31, []uint32{1}, repaired), life("v-3", 40, 41, []uint32{1}, repaired)...)...)
	c.count(minute(40), false, series.Cell{Sent: 50}, series.SiteKey("fra"))
	c.settle()
	c.nodes[2].restart(0)
	c.settle()
	for _, n := range c.nodes {
		n.share(t.Context())
	}
	if r := must(c.nodes[0].Report(c.hasty, present, 1, api.Period{From: epoch, To: epoch.Add(day)})); len(r.Incidents) != 3 || r.Incidents[0].End != "unseen" {
		t.Errorf("the report has %+v", r.Incidents)
	}
	c.wantSent("after its return", time.Hour, 10, time.Minute, time.Hour)
}
