// Package archive keeps the history that outlives the log: series, route changes and past verdicts.
//
// Every node has all of it, in one bbolt file. The file is a function of the log up to one stamp: it takes an addition only
// if that follows the last, in the same transaction that moves the stamp. So a replay counts nothing twice. A node that has
// missed additions copies the periods that differ from another node, and answers nothing until it has.
//
// A period holds the rows of all series for one stretch of time at one level. So writes touch only the newest periods,
// old ones are dropped whole, and a chart costs one seek for each point.
package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
	"hopscope/internal/tier"
)

// fileVersion changes with the layout of the buckets, of chunks, of keys or of parcels. Version 1 differs only in its parcels, and in a field that verdicts lack.
const fileVersion = 2

// DefaultKeep covers 35 days whatever the hour.
const DefaultKeep = 36 * day

const day = 24 * time.Hour

// A level is one kind of period. The numbers are stored.
type level byte

const (
	tenSeconds level = iota
	minutes
	tenMinutes
	hours
	routes
	// blames also has the fine steps of named links, once those have expired.
	blames
	versions
	// recent has the additions themselves, so that they can be taken back.
	recent
	levels
	// inherited is added to the level of a period that came from another log.
	inherited level = 0x80
)

var widths = [levels]time.Duration{series.Narrow, series.Wide, 10 * time.Minute, time.Hour, time.Hour, day, day, series.Narrow}

// A period goes once nothing has been added to it for so long. The other levels go by the store's keep.
var briefly = map[level]time.Duration{tenSeconds: 6 * time.Hour, minutes: day, recent: 2 * time.Hour}

func floor(t clock.Time, d time.Duration) clock.Time   { return t - t%clock.Time(d) }
func ceiling(t clock.Time, d time.Duration) clock.Time { return floor(t.Add(d-1), d) }

// A period is a level, and then a start that sorts in order.
type period [9]byte

func (l level) at(t clock.Time) (p period) {
	p[0] = byte(l)
	binary.BigEndian.PutUint64(p[1:], uint64(floor(t, widths[l&^inherited])))
	return p
}

func (p period) start() clock.Time { return clock.Time(binary.BigEndian.Uint64(p[1:])) }

func (p period) level() level { return level(p[0]) &^ inherited }

// hasRecords tells a period of values under keys of their own from one of rows in chunks.
func (p period) hasRecords() bool { return p.level() >= versions }

// summary is equal on two nodes only if their copies of a period are.
type summary struct {
	// Stamp is that of the last addition to it, and Sent sums its rows, or counts its records.
	Stamp clock.Time
	Sent  uint64
}

func (s summary) bytes() []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(s.Stamp)), s.Sent)
}

// summaryOf takes what is stored under a period's name, or nil.
func summaryOf(p period, sealed []byte) summary {
	if sealed == nil {
		return summary{}
	}
	b, err := unseal(p[:], sealed)
	if err != nil {
		panic(damage{p})
	}
	return summary{clock.Time(binary.LittleEndian.Uint64(b)), binary.LittleEndian.Uint64(b[8:])}
}

// summary is zero for a period that is not stored.
func (t tx) summary(p period) summary {
	sealed := t.summaries.Get(p[:])
	if (sealed == nil) != (t.periods.Bucket(p[:]) == nil) {
		panic(damage{p})
	}
	return summaryOf(p, sealed)
}

// The file's buckets: numbers by name, each period's summary, and a bucket for each period.
var numbersBucket, summariesBucket, periodsBucket = []byte("numbers"), []byte("summaries"), []byte("periods")

// The numbers.
const (
	numVersion = "version"
	numStamp   = "stamp"
	// numMixed is set while the periods are not all as of the stamp. None is later than this.
	numMixed = "mixed"
	// numExported is the time up to which remote write has sent the series.
	numExported = "exported"
	// numTotal adds up the summaries' Sent, or is 0 until that is done again. Only it shows that a period and its summary have both gone back.
	numTotal = "total"
	// numExpired is the stamp of the newest period that has gone for being older than some node's keep.
	numExpired = "expired"
	// numLongest is the numExpired that no voter could better.
	numLongest = "longest"
)

// errBroken means that the file cannot be used at all.
var errBroken = errors.New("the file of history is damaged")

// damage is a period that fails its checksums.
type damage struct{ period period }

func (d damage) Error() string {
	return fmt.Sprintf("the history of %v is damaged on this node", d.period.start().Std().Format(time.RFC3339))
}

// store is the file. It is safe for concurrent use.
type store struct {
	db   *bolt.DB
	keep time.Duration
}

// tx is one transaction.
type tx struct {
	numbers, summaries, periods *bolt.Bucket
	keep                        time.Duration
}

// safely turns a crash into errBroken, since bbolt panics or faults on a page that has rotted.
// Look-ups that find a period damaged panic too, with the damage.
func safely(do func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case damage:
			err = cause
		default:
			err = fmt.Errorf("%w: %v\n%s", errBroken, cause, debug.Stack())
		}
	}()
	return do()
}

func openStore(path string, keep time.Duration) (*store, error) {
	// bbolt starts a file with four pages, and never gets over a full disk among them.
	if info, err := os.Stat(path); err == nil && info.Size() > 0 && info.Size() < int64(4*os.Getpagesize()) {
		return nil, fmt.Errorf("%w: it is cut short", errBroken)
	}
	if err := checkPages(path); err != nil {
		return nil, err
	}
	s := &store{keep: keep}
	err := safely(func() (err error) {
		s.db, err = bolt.Open(path, 0o600, &bolt.Options{Timeout: time.Second, FreelistType: bolt.FreelistMapType})
		if errors.Is(err, bolterrors.ErrInvalid) || errors.Is(err, bolterrors.ErrChecksum) {
			return fmt.Errorf("%w: %w", errBroken, err)
		} else if err != nil {
			return err
		}
		return s.db.Update(prepare)
	})
	if err != nil && s.db != nil {
		err = errors.Join(err, s.db.Close())
	}
	return s, err
}

func prepare(raw *bolt.Tx) error {
	for _, name := range [][]byte{numbersBucket, summariesBucket, periodsBucket} {
		if _, err := raw.CreateBucketIfNotExists(name); err != nil {
			return err
		}
	}
	t := wrap(raw, 0)
	if found := t.number(numVersion); found < 0 || found > fileVersion {
		return fmt.Errorf("%s has version %d, but this program reads up to version %d", raw.DB().Path(), int64(found), fileVersion)
	}
	if first, _ := t.periods.Cursor().First(); first != nil && t.number(numVersion) == 0 {
		return fmt.Errorf("%w: it has lost its numbers", errBroken)
	}
	return t.setNumber(numVersion, fileVersion)
}

func wrap(raw *bolt.Tx, keep time.Duration) tx {
	return tx{raw.Bucket(numbersBucket), raw.Bucket(summariesBucket), raw.Bucket(periodsBucket), keep}
}

func (s *store) view(read func(tx) error) error {
	return safely(func() error { return s.db.View(func(raw *bolt.Tx) error { return read(wrap(raw, s.keep)) }) })
}

func (s *store) update(write func(tx) error) error {
	err := safely(func() error { return s.db.Update(func(raw *bolt.Tx) error { return write(wrap(raw, s.keep)) }) })
	if errors.Is(err, bolterrors.ErrIncompatibleValue) || errors.Is(err, bolterrors.ErrBucketNotFound) {
		// A page of some other bucket stands in the tree.
		return fmt.Errorf("%w: %w", errBroken, err)
	}
	return err
}

func (t tx) number(name string) clock.Time {
	sealed := t.numbers.Get([]byte(name))
	value, err := unseal([]byte(name), sealed)
	if sealed != nil && err != nil {
		panic(err)
	}
	n, _ := binary.Varint(value)
	return clock.Time(n)
}

func (t tx) setNumber(name string, n clock.Time) error {
	return putSealed(t.numbers, []byte(name), binary.AppendVarint(nil, int64(n)))
}

// stored yields the periods of a level that overlap a time, in order. Each is listed twice, which shows one that rot has hidden.
func (t tx) stored(l level, from, to clock.Time) func(func(period, summary) bool) {
	return func(yield func(period, summary) bool) {
		first, summaries, periods := l.at(from), t.summaries.Cursor(), t.periods.Cursor()
		twin, _ := periods.Seek(first[:])
		for k, v := summaries.Seek(first[:]); k != nil || twin != nil; k, v = summaries.Next() {
			if k == nil || twin != nil && bytes.Compare(twin, k) < 0 {
				panic(damage{period(twin)})
			}
			p := period(k)
			if !bytes.Equal(k, twin) {
				panic(damage{p})
			}
			if k[0] != byte(l) || p.start() >= to || !yield(p, summaryOf(p, v)) {
				return
			}
			twin, _ = periods.Next()
		}
	}
}

func (t tx) manifest() map[period]summary {
	all := t.inheritance()
	for l := range levels {
		maps.Insert(all, t.stored(l, 0, never))
	}
	return all
}

const never = clock.Time(1<<63 - 1)

func (t tx) total() (sum clock.Time) {
	for _, s := range t.manifest() {
		sum += clock.Time(s.Sent)
	}
	return sum
}

// setStamp ends a change to the periods.
func (t tx) setStamp(stamp clock.Time) (err error) {
	if t.number(numTotal) == 0 {
		err = t.setNumber(numTotal, t.total())
	}
	return errors.Join(err, t.setNumber(numStamp, stamp))
}

func (t tx) drop(p period) error {
	if err := t.setNumber(numTotal, 0); err != nil {
		return err
	}
	if t.periods.Bucket(p[:]) == nil {
		return t.summaries.Delete(p[:])
	}
	return errors.Join(t.summaries.Delete(p[:]), t.periods.DeleteBucket(p[:]))
}

// touch returns a period's bucket, and notes an addition to it.
func (t tx) touch(p period, more summary) (*bolt.Bucket, error) {
	if total := t.number(numTotal); total != 0 {
		if err := t.setNumber(numTotal, total+clock.Time(more.Sent)); err != nil {
			return nil, err
		}
	}
	more.Sent += t.summary(p).Sent
	if err := putSealed(t.summaries, p[:], more.bytes()); err != nil {
		return nil, err
	}
	return t.periods.CreateBucketIfNotExists(p[:])
}

// add takes additions that follow the stamp, and each other.
func (s *store) add(additions []*tier.Addition, pace *pacer) (unread, _ error) {
	all, unread := gather(additions, pace)
	return unread, s.update(func(t tx) error {
		before, now := t.number(numStamp), additions[len(additions)-1].Stamp
		if tenMinutes.at(before) != tenMinutes.at(now) {
			if err := t.expire(now, time.Hour); err != nil {
				return err
			}
		}
		for p, more := range all {
			if err := t.merge(p, more.stamp, more.joined(), pace); err != nil {
				return err
			}
		}
		for _, a := range additions {
			if err := errors.Join(t.addVersions(a), t.addRecent(a)); err != nil {
				return err
			}
		}
		return t.setStamp(now)
	})
}

func (t tx) merge(p period, stamp clock.Time, rows run, pace *pacer) error {
	added := summary{Stamp: stamp}
	for i := range rows {
		added.Sent += rows[i].Sent
	}
	isNew := t.summary(p) == summary{}
	bucket, err := t.touch(p, added)
	if err != nil {
		return err
	} else if isNew {
		return mergeChunk(bucket, chunk{last: true}, rows, pace)
	}
	return blamePeriod(p, mergeRows(bucket, rows, pace))
}

func (t tx) life(l level) time.Duration { return min(t.keep, cmp.Or(briefly[l], t.keep)) }

// expire drops only so much time at once, so that a clock that leaps ahead takes hours to cost a day of history.
func (t tx) expire(now clock.Time, atOnce time.Duration) error {
	for l := range levels {
		life := t.life(l)
		var old []period
		expired := t.number(numExpired)
		for _, layer := range []level{l, l | inherited} {
			most := len(old) + max(1, int(atOnce/widths[l]))
			for p, s := range t.stored(layer, 0, now.Add(-life)) {
				if now.Sub(s.Stamp) > life && len(old) < most {
					old, expired = append(old, p), max(expired, s.Stamp)
				}
			}
		}
		if briefly[l] == 0 && old != nil {
			if err := t.setNumber(numExpired, expired); err != nil {
				return err
			}
		}
		if l < tenMinutes && life < t.keep {
			if err := t.keepNamed(old); err != nil {
				return err
			}
		}
		for _, p := range old {
			if err := t.drop(p); err != nil {
				return err
			}
		}
	}
	return nil
}
