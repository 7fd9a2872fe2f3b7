package archive

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
)

// A cluster that has lost its log may still have a file that followed it. What that holds beyond the cluster's is inherited:
// it is kept beside the periods that follow the log, and spreads to every node. Salvage and agents bring some of the same
// probes again, so a read takes the larger of two rows, and never their sum.

const shareEvery = 3 * time.Second

func (p period) isInherited() bool { return level(p[0])&inherited != 0 }

func (p period) heir() period {
	p[0] |= byte(inherited)
	return p
}

// beats orders inherited copies of a period, so that all nodes end with the same.
func (s summary) beats(other summary) bool {
	return cmp.Or(cmp.Compare(s.Sent, other.Sent), cmp.Compare(s.Stamp, other.Stamp)) > 0
}

func (t tx) inheritance() map[period]summary {
	all := map[period]summary{}
	for l := range recent {
		maps.Insert(all, t.stored(l|inherited, 0, never))
	}
	return all
}

func digest(periods map[period]summary) (sum uint64) {
	for p, s := range periods {
		sum += uint64(checksum(p[:], s.bytes()))
	}
	return sum
}

// inherit keeps a period unless a fuller copy is kept.
func (t tx) inherit(one packed) error {
	if one.Period = one.Period.heir(); !one.Summary.beats(t.summary(one.Period)) {
		return nil
	}
	return t.put(one)
}

func (t tx) expired(p period, s summary, now clock.Time) bool {
	return now.Sub(s.Stamp) > t.life(p.level())
}

// bequeath moves periods that no longer follow the log. One transaction moves only so much.
func (t tx) bequeath(periods []period) (done bool, _ error) {
	for moved := 0; len(periods) > 0 && moved < parcelBytes; periods = periods[1:] {
		one, size, err := t.packOne(periods[0])
		if err == nil {
			err = cmp.Or(t.inherit(one), t.drop(one.Period))
		}
		if moved += size; err != nil {
			return false, err
		}
	}
	return len(periods) == 0, nil
}

// displaced returns the periods of which a parcel would erase something. The log brings the last hour again, if the parcel is only older than the file.
func (t tx) displaced(in *parcel) []period {
	all := slices.Clone(in.Surplus)
	for _, one := range in.Periods {
		switch p, own := one.Period, t.summary(one.Period); {
		case p.isInherited() || own == summary{}:
		case own.Sent > one.Summary.Sent || t.hasMoreThan(one):
			all = append(all, p)
		}
	}
	end := never
	if in.Stamp < t.number(numStamp) {
		end = floor(in.Stamp, time.Hour)
	}
	return slices.DeleteFunc(all, func(p period) bool {
		own := t.summary(p)
		copied := own.Stamp > t.number(numStamp)
		return p.level() == recent || own == summary{} || copied || p.level() <= hours && p.start() >= end || t.expired(p, own, in.Stamp)
	})
}

// hasMoreThan reports whether a period has a record, a row or some probes that another copy lacks.
func (t tx) hasMoreThan(other packed) bool {
	own, _, err := t.packOne(other.Period)
	if err != nil {
		return false // It is damaged, and the other copy replaces it.
	}
	theirs := other.contents()
	for key, sent := range own.contents() {
		if there, has := theirs[key]; !has || sent > there {
			return true
		}
	}
	return false
}

// contents gives the probes under each key. Its values have passed their checks.
func (one packed) contents() map[string]uint64 {
	all := map[string]uint64{}
	for i, key := range one.Keys {
		if one.Period.hasRecords() {
			all[string(key)] = 0
			continue
		}
		c, _ := openChunk(key, one.Values[i])
		_ = c.read(func(key []byte, cell series.Cell) bool {
			all[string(key)] = cell.Sent
			return true
		})
	}
	return all
}

// each is stored, with the inherited periods under the others' names.
func (t tx) each(l level, from, to clock.Time) iter.Seq2[period, summary] {
	all := map[period]summary{}
	for p, s := range t.stored(l|inherited, from, to) {
		all[l.at(p.start())] = s
	}
	if len(all) == 0 {
		return t.stored(l, from, to)
	}
	for p, s := range t.stored(l, from, to) {
		if s.beats(all[p]) {
			all[p] = s
		}
	}
	return func(yield func(period, summary) bool) {
		for _, p := range slices.SortedFunc(maps.Keys(all), func(a, b period) int { return bytes.Compare(a[:], b[:]) }) {
			if !yield(p, all[p]) {
				return
			}
		}
	}
}

// versionDays yields all periods of versions, the inherited first.
func (t tx) versionDays(yield func(period, summary) bool) {
	for _, layer := range []level{versions | inherited, versions} {
		for p, s := range t.stored(layer, 0, never) {
			if !yield(p, s) {
				return
			}
		}
	}
}

// inheritsWithin reports whether a finer level has inherited some of a period's time.
func (t tx) inheritsWithin(p period) bool {
	for l := tenSeconds; l < p.level() && p.level() <= hours; l++ {
		for range t.stored(l|inherited, p.start(), p.start().Add(widths[p.level()])) {
			return true
		}
	}
	return false
}

// scan is scanStored for a period that each has given. Where two histories have different parts of it, its finer steps add up to more than either.
func (t tx) scan(p period, span series.Span, visit func(series.Row)) (int, error) {
	if t.summary(p) == (summary{}) {
		return t.scanStored(p.heir(), span, visit)
	}
	layers, finer := []period{p}, t.inheritsWithin(p)
	if t.summary(p.heir()) != (summary{}) {
		layers = []period{p.heir(), p}
	} else if !finer {
		return t.scanStored(p, span, visit)
	}
	cells := map[series.Key]series.Cell{}
	if finer {
		for part := range t.each(p.level()-1, p.start(), p.start().Add(widths[p.level()])) {
			if _, err := t.scan(part, span, func(row series.Row) {
				row.Add(cells[row.Key])
				cells[row.Key] = row.Cell
			}); err != nil {
				return 0, err
			}
		}
	}
	for _, layer := range layers {
		if _, err := t.scanStored(layer, span, func(row series.Row) {
			other := cells[row.Key]
			if other.Sent > row.Sent {
				row.Cell, other = other, row.Cell
			}
			row.Seen |= other.Seen
			cells[row.Key] = row.Cell
		}); err != nil {
			return 0, err
		}
	}
	for _, key := range slices.Sorted(maps.Keys(cells)) {
		visit(series.Row{Key: key, Cell: cells[key]})
	}
	return len(cells), nil
}

// Share copies what other nodes have inherited, until ctx ends.
func (a *Archive) Share(ctx context.Context) {
	for wait.Sleep(ctx, shareEvery) {
		a.share(ctx)
	}
}

// share takes a parcel of what each other node has inherited. Whatever fails is tried again.
func (a *Archive) share(ctx context.Context) {
	_, others := a.Cluster.Members()
	for _, m := range others {
		var own map[period]summary
		if a.standing() != whole || a.view(func(t tx) error { own = t.inheritance(); return nil }) != nil {
			return
		}
		got, err := a.ask(ctx, m.Addr, order{Need: never, Digest: true})
		if err != nil || got.Digest == 0 || got.Digest == digest(own) {
			continue
		}
		if got, err = a.ask(ctx, m.Addr, order{Have: own, OnlyInherited: true}); err == nil && len(got.Periods) > 0 {
			_ = a.with(func(s *store) error { return s.update(func(t tx) error { return t.take(got) }) })
		}
	}
}
