package archive

import (
	"errors"
	"testing"
	"time"

	"hopscope/internal/model/series"
)

func TestKeepingLessMakesRoomWhereNoCopyFits(t *testing.T) {
	c := newCluster(t, 1)
	n, keys := c.nodes[0], []series.Key{series.SiteKey("ams")}
	for i := range 3000 {
		keys = append(keys, series.PrefixKey(nthPrefix(i)))
	}
	for range 24 {
		c.count(c.now, false, series.Cell{Sent: 1}, keys...)
		c.settle()
		c.now = c.now.Add(time.Hour)
	}
	full := n.Bytes()
	n.store.keep = 11 * time.Hour
	must(0, n.store.update(func(t tx) error { return t.expire(c.stamp, DefaultKeep) }))
	if err := n.releaseFreePages(); errors.Is(err, errors.ErrUnsupported) {
		t.Skip("this file system has no holes")
	} else if err != nil || n.Bytes() > full*3/4 {
		t.Errorf("it takes %d bytes of %d: %v", n.Bytes(), full, err)
	}
	n.restart(len(c.log))
	c.count(c.now, false, series.Cell{Sent: 1}, keys...)
	c.settle()
	c.wantSent("after a restart", 2*day, 13, time.Hour)
}
