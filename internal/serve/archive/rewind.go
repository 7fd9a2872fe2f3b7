package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
	"hopscope/internal/tier"
)

// A log that was restored, or cut short at damage, gives again some of what the file has. So the file must go back with it.

const stampBytes = 8

func stampKey(stamp clock.Time) []byte { return binary.BigEndian.AppendUint64(nil, uint64(stamp)) }
func stampIn(b []byte) clock.Time      { return clock.Time(binary.BigEndian.Uint64(b)) }

func (t tx) addRecent(a *tier.Addition) error {
	return t.putRecord(recent, a.Stamp, stampKey(a.Stamp), append(stampKey(a.Follows), a.Series...))
}

// recentFrom returns the links of the first addition that is kept at or after a stamp, or never.
func (t tx) recentFrom(from clock.Time) (stamp, follows clock.Time) {
	for p := range t.stored(recent, from, never) {
		if key, sealed := t.periods.Bucket(p[:]).Cursor().Seek(stampKey(from)); key != nil {
			value, err := unseal(key, sealed)
			if err != nil {
				panic(damage{p})
			}
			return stampIn(key), stampIn(value)
		}
	}
	return never, never
}

// passedOver reports whether the file went past a stamp without taking it, and so followed another log.
func (t tx) passedOver(at clock.Time) bool {
	stamp, follows := t.recentFrom(at)
	return follows < at && at < stamp
}

// rewind takes the file some way back to a stamp. Versions of verdicts and route changes stay, since they are not sums.
func (t tx) rewind(to clock.Time) error {
	var periods []period
	for p := range t.stored(recent, to, never) {
		periods = append(periods, p)
	}
	var undone []*tier.Addition
	stamp, size := t.number(numStamp), 0
	_, reach := t.recentFrom(to + 1)
	for _, p := range slices.Backward(periods) {
		if reach > to || size >= batchBytes {
			break
		}
		one, _, err := t.packOne(p)
		if err != nil {
			return err
		}
		n := len(one.Keys)
		for ; n > 0 && stamp > to && bytes.Equal(one.Keys[n-1], stampKey(stamp)); n-- {
			value, _ := unseal(one.Keys[n-1], one.Values[n-1]) // packOne has checked it.
			stamp, size = stampIn(value), size+len(value)
			undone = append(undone, &tier.Addition{Stamp: max(stamp, 1), Series: value[stampBytes:]})
		}
		if n == 0 {
			err = t.drop(p)
		} else {
			err = t.put(packed{p, summary{stampIn(one.Keys[n-1]), uint64(n)}, one.Keys[:n], one.Values[:n]})
		}
		if err != nil {
			return err
		} else if n > 0 {
			break
		}
	}
	if len(undone) == 0 {
		return t.disown(to)
	}
	return errors.Join(t.subtract(undone), t.setNumber(numStamp, stamp))
}

func (t tx) subtract(additions []*tier.Addition) (err error) {
	all, _ := gather(additions, nil) // What cannot be read was not added.
	for p, less := range all {
		var sent uint64
		rows := slices.Clone(less.joined()) // Levels share them.
		for i, row := range rows {
			sent += row.Sent
			rows[i].Cell = series.Cell{Sent: -row.Sent, Lost: -row.Lost, Untimed: -row.Untimed, RTT: -row.RTT, Added: -row.Added}
		}
		switch {
		case p.level() > hours:
		case sent >= t.summary(p).Sent:
			err = errors.Join(err, t.drop(p))
		default:
			err = errors.Join(err, t.merge(p, less.stamp, rows, nil))
		}
	}
	return err
}

// disown is for a file that has no additions to go back by. The sums that have changed since the stamp become inherited.
func (t tx) disown(to clock.Time) (err error) {
	var changed []period
	for p, s := range t.manifest() {
		if s.Stamp > to && p.level() == recent {
			err = errors.Join(err, t.drop(p))
		} else if s.Stamp > to && p.level() <= hours && !p.isInherited() {
			changed = append(changed, p)
		}
	}
	done, failure := t.bequeath(changed)
	if done {
		failure = t.settle(to)
	}
	return errors.Join(err, failure)
}
