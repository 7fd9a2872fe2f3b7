package archive

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"

	"hopscope/internal/model/api"
	"hopscope/internal/model/series"
)

// Rot in a page's count hides values whose own bytes are sound.
func TestWhatRotHasHiddenIsMissedAndCopiedAgain(t *testing.T) {
	hour, today := hours.at(epoch), versions.at(epoch)
	hide := func(b *bolt.Bucket, nth int) error {
		cursor := b.Cursor()
		key, _ := cursor.Last()
		for range nth {
			key, _ = cursor.Prev()
		}
		return b.Delete(key)
	}
	for name, spoil := range map[string]func(tx) error{
		"the last chunk": func(t tx) error { return hide(t.periods.Bucket(hour[:]), 0) },
		"a middle chunk": func(t tx) error { return hide(t.periods.Bucket(hour[:]), 2) },
		"a summary":      func(t tx) error { return t.summaries.Delete(hour[:]) },
		"a period":       func(t tx) error { return t.periods.DeleteBucket(hour[:]) },
		"a sum":          func(t tx) error { return t.summaries.Put(hour[:], make([]byte, 20)) },
		"a version":      func(t tx) error { return hide(t.periods.Bucket(today[:]), 1) },
	} {
		for _, finder := range []string{"read", "check"} {
			c := newCluster(t, 2)
			var keys []series.Key
			for i := range 5000 {
				keys = append(keys, series.PrefixKey(nthPrefix(i)))
			}
			c.count(epoch, false, series.Cell{Sent: 1}, keys...)
			c.commit(nil, life("v-1", 10, 20, []uint32{1}, repaired)...)
			c.settle()
			n := c.nodes[0]
			read := func() error {
				got, err := n.series(api.Query{Prefix: netip.MustParsePrefix("10.0.0.0/8")}, 0, time.Hour, time.Hour)
				if err != nil {
					return err
				}
				r, err := n.Report(c.hasty, present, 1, api.Period{From: epoch, To: epoch.Add(day)})
				if err == nil && (sent(got) != 5000 || r.Minutes != 10) {
					t.Errorf("without %s it gives %d probes and %v minutes", name, sent(got), r.Minutes)
				}
				return err
			}
			must(0, n.store.update(spoil))
			if finder == "check" && !n.checkFindsDamage() || finder == "read" && read() == nil {
				t.Errorf("a %s does not miss %s", finder, name)
			}
			if c.settle(); read() != nil {
				t.Errorf("%s is not repaired: %v", name, read())
			}
		}
	}
}

// checkFindsDamage waits for no repair, since nothing steps the node meanwhile.
func (n *node) checkFindsDamage() bool {
	ctx, cancel := context.WithCancel(n.c.Context())
	defer cancel()
	_, left := n.Check(ctx, func(int64) {
		if n.found != nil {
			cancel()
		}
	})
	return len(left) > 0
}

// A write that the disk has lost leaves an earlier chunk, whose checksum is sound.
func TestALostWriteIsNeitherServedNorCopied(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c, hour := newCluster(t, 2), hours.at(epoch)
		n, old := c.nodes[0], packed{}
		c.count(epoch, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
		c.settle()
		must(0, n.store.view(func(t tx) (err error) { old, _, err = t.packOne(hour); return err }))
		c.count(epoch, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
		c.settle()
		must(0, n.store.update(func(t tx) error { return t.periods.Bucket(hour[:]).Put(old.Keys[0], old.Values[0]) }))
		if restarts {
			n.restart(len(c.log))
		} else if !n.checkFindsDamage() {
			t.Error("a check does not find it")
		}
		c.settle()
		if got := sent(must(n.series(ams, 0, time.Hour, time.Hour))); got != 2 {
			t.Errorf("with a restart (%v), it gives %d probes of 2", restarts, got)
		}
	}
}

func TestAnIdleNodeCopiesABrokenFileAgain(t *testing.T) {
	c := newCluster(t, 2)
	c.count(epoch, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
	c.settle()
	c.nodes[0].notice(errBroken)
	c.settle()
	c.wantSent("with no further addition", time.Hour, 1, time.Hour)
}

func TestAPeriodThatIsLostWithItsSummaryIsCopiedAgain(t *testing.T) {
	c, hour := newCluster(t, 2), hours.at(epoch)
	c.count(epoch, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
	c.settle()
	n := c.nodes[0]
	must(0, n.store.update(func(t tx) error { return errors.Join(t.summaries.Delete(hour[:]), t.periods.DeleteBucket(hour[:])) }))
	n.restart(len(c.log))
	c.settle()
	c.wantSent("after a restart", time.Hour, 1, time.Hour)
}

// A write that the disk has lost can leave a page of another bucket in the tree.
func TestDamageThatCannotBeDroppedHasTheWholeFileCopied(t *testing.T) {
	hour, next := hours.at(epoch), hours.at(epoch.Add(time.Hour))
	for name, spoil := range map[string]func(tx) error{
		"a value in a bucket's place": func(t tx) error {
			return errors.Join(t.periods.DeleteBucket(hour[:]), t.periods.Put(hour[:], []byte{1}))
		},
		"a bucket in a value's place": func(t tx) error { _, err := t.summaries.CreateBucket(next[:]); return err },
		"a name that is too long":     func(t tx) error { return t.summaries.Put(append(next[:], 0), []byte{1}) },
	} {
		c := newCluster(t, 2)
		c.count(epoch, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
		c.settle()
		must(0, c.nodes[0].store.update(spoil))
		c.nodes[0].restart(len(c.log))
		c.settle()
		c.wantSent("with "+name, time.Hour, 1, time.Hour)
	}
}
