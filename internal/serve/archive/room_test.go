package archive

import (
	"testing"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/series"
)

func TestKeepingLessMakesRoomOnAShortDisk(t *testing.T) {
	c := newCluster(t, 1)
	n, keys := c.nodes[0], []series.Key{series.SiteKey("ams")}
	for i := range 3000 {
		keys = append(keys, series.PrefixKey(nthPrefix(i)))
	}
	for range 48 {
		c.now = c.now.Add(time.Hour)
		c.count(c.now, false, series.Cell{Sent: 1}, keys...)
		c.settle()
	}
	full := n.Bytes()
	n.Keep = time.Hour
	n.restart(len(c.log))
	for range 5 {
		n.short = n.Bytes() > full/2
		n.work()
	}
	if got, err := n.series(ams, 48*time.Hour, 49*time.Hour, time.Hour); err != nil || sent(got) != 1 {
		t.Errorf("the file has %d bytes of %d, and gives %+v: %v", n.Bytes(), full, got, err)
	}
}

func TestAShortNodeServesThePastThatItHasWhole(t *testing.T) {
	for name, spoil := range map[string]func(*cluster){
		"a late result":  func(c *cluster) { c.count(epoch, false, series.Cell{Sent: 1}, series.SiteKey("ams")) },
		"an old verdict": func(c *cluster) { c.commit(nil, life("v-1", 10, 1400, []uint32{1}, repaired)[1]) },
		"a restart":      func(c *cluster) { c.nodes[0].restart(len(c.log)) },
	} {
		c := newCluster(t, 1)
		n := c.nodes[0]
		c.count(epoch, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
		c.settle()
		n.short, c.now = true, epoch.Add(day)
		c.count(c.now, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
		c.settle()
		if got, err := n.series(ams, 0, time.Hour, time.Hour); err != nil || sent(got) != 1 {
			t.Fatalf("got %+v: %v", got, err)
		}
		if _, err := n.series(ams, 0, day+time.Second, time.Hour); codeOf(err) != api.NoQuorum {
			t.Errorf("a time that it lacks gets %v", err)
		}
		spoil(c)
		c.settle()
		if _, err := n.series(ams, 0, time.Hour, time.Hour); codeOf(err) != api.NoQuorum {
			t.Errorf("after %s it gets %v", name, err)
		}
	}
}
