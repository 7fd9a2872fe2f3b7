package archive

import (
	"cmp"
	"errors"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
	"hopscope/internal/tier"
)

// A run is rows in order, with each key once. Levels share them, so none is ever changed.
type run []series.Row

// pile is some runs, and the stamp of the last addition that brought any.
type pile struct {
	stamp clock.Time
	runs  []run
}

type piles map[period]*pile

func (p piles) add(to period, stamp clock.Time, rows run) {
	if len(rows) == 0 {
		return
	}
	if p[to] == nil {
		p[to] = new(pile)
	}
	p[to].stamp = max(p[to].stamp, stamp)
	p[to].runs = append(p[to].runs, rows)
}

// joined returns the rows as one run. Even a short one falls in most chunks, so each more would write the period again.
func (p *pile) joined() run {
	if len(p.runs) == 1 {
		return p.runs[0]
	}
	// One slot usually has nearly all, and is copied only once.
	slices.SortFunc(p.runs, func(a, b run) int { return cmp.Compare(len(b), len(a)) })
	return joinRuns([]run{p.runs[0], joinRuns(p.runs[1:])})
}

func joinRuns(runs []run) run {
	if len(runs) == 1 {
		return runs[0]
	}
	a, b := joinRuns(runs[:len(runs)/2]), joinRuns(runs[len(runs)/2:])
	joined := make(run, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if b[0].Key < a[0].Key {
			a, b = b, a
		}
		row := a[0]
		a = a[1:]
		if row.Key == b[0].Key {
			row.Add(b[0].Cell)
			b = b[1:]
		}
		joined = append(joined, row)
	}
	return append(append(joined, a...), b...)
}

// gather returns the rows that some additions bring to each period. A slot's are put in order once, for all levels.
func gather(additions []*tier.Addition, pace *pacer) (_ piles, unread error) {
	slots, changes, periods := heaps{}, heaps{}, piles{}
	blocks := make([][]byte, len(additions))
	for i, a := range additions {
		blocks[i] = a.Series
		var into *heap
		unread = errors.Join(unread, series.ScanBlocks(a.Series, func(slot series.Slot, key []byte, at int) {
			if series.Kind(key[0]) == series.Route {
				changes.of(slot, a.Stamp).add(key, i, at)
				return
			}
			if into == nil || into.slot != slot {
				into = slots.of(slot, a.Stamp)
			}
			into.add(key, i, at)
		}))
		for j := range a.Verdicts {
			for _, asn := range a.Verdicts[j].ASNs {
				periods.add(blames.at(a.Stamp), a.Stamp, run{{Key: series.Blame.Of(asn) + series.Key(a.Verdicts[j].ID)}})
			}
		}
		pace.breathe()
	}
	for slot, from := range changes {
		periods.add(routes.at(slot.Start()), from.stamp, from.sum(blocks, pace))
	}
	for slot, from := range slots {
		rows := from.sum(blocks, pace)
		for l := range hours + 1 {
			if widths[l] >= slot.Width() {
				periods.add(l.at(slot.Start()), from.stamp, rows)
			}
		}
		periods.add(tenMinutes.at(slot.Start()), from.stamp, watchedRows(slot, rows))
	}
	return periods, unread
}

// probedKey marks the slots that have any probes. No network has its number.
var probedKey = series.Watched.Of(0)

// watchedRows marks the slot as probed, and for each network across which a probe was answered.
func watchedRows(slot series.Slot, rows run) (watched run) {
	seen := (uint64(1)<<(slot.Width()/series.Narrow) - 1) << (slot.Start().Sub(tenMinutes.at(slot.Start()).start()) / series.Narrow)
	watched = run{{Key: probedKey, Cell: series.Cell{Seen: seen}}}
	for i := range rows {
		if row := &rows[i]; row.Key.Kind() == series.Network && row.Lost < row.Sent && row.Key != series.Network.Of(0) {
			asn, _ := row.Key.ASN()
			watched = append(watched, series.Row{Key: series.Watched.Of(asn), Cell: series.Cell{Seen: seen}})
		}
	}
	return watched
}
