package archive

import (
	"testing"
	"time"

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
