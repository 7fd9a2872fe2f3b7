package archive

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
	"hopscope/internal/tier"
)

// pile is some rows, and the stamp of the last addition that brought any.
type pile struct {
	stamp clock.Time
	rows  []series.Row
	// tidy is set while the rows are in order, with each key once.
	tidy bool
}

type piles[K comparable] map[K]*pile

func (p piles[K]) add(key K, stamp clock.Time, rows ...series.Row) {
	into := p[key]
	if into == nil {
		into = new(pile)
		p[key] = into
	}
	*into = pile{stamp: max(into.stamp, stamp), rows: append(into.rows, rows...)}
}

// gather returns the rows that some additions bring to each period. A slot's are put in order once, for all levels.
func gather(additions []*tier.Addition) (_ piles[period], unread error) {
	slots, periods := piles[series.Slot]{}, piles[period]{}
	for _, a := range additions {
		unread = errors.Join(unread, series.ReadBlocks(a.Series, func(slot series.Slot, row series.Row) {
			if row.Key.Kind() == series.Route {
				periods.add(routes.at(slot.Start()), a.Stamp, row)
			} else {
				slots.add(slot, a.Stamp, row)
			}
		}))
		for i := range a.Verdicts {
			for _, asn := range a.Verdicts[i].ASNs {
				periods.add(blames.at(a.Stamp), a.Stamp, series.Row{Key: series.Blame.Of(asn) + series.Key(a.Verdicts[i].ID)})
			}
		}
	}
	for slot, from := range slots {
		for l := range hours + 1 {
			rows, p := slices.Clip(from.sorted()), l.at(slot.Start())
			if l == tenMinutes {
				rows = append(rows, watchedRows(slot, rows)...) // They sort last.
			}
			if widths[l] < slot.Width() {
				continue
			}
			if periods[p] == nil {
				periods[p] = &pile{from.stamp, rows, true}
			} else {
				periods.add(p, from.stamp, rows...)
			}
		}
	}
	return periods, unread
}

// watchedRows marks the slot for each network across which a probe was answered.
func watchedRows(slot series.Slot, rows []series.Row) (watched []series.Row) {
	seen := (uint64(1)<<(slot.Width()/series.Narrow) - 1) << (slot.Start().Sub(tenMinutes.at(slot.Start()).start()) / series.Narrow)
	for i := range rows {
		if row := &rows[i]; row.Key.Kind() == series.Network && row.Lost < row.Sent {
			asn, _ := row.Key.ASN()
			watched = append(watched, series.Row{Key: series.Watched.Of(asn), Cell: series.Cell{Seen: seen}})
		}
	}
	return watched
}

// sorted tidies the pile. It sorts copies of the keys' first bytes, since to follow each key's pointer would miss the cache.
func (p *pile) sorted() []series.Row {
	if p.tidy {
		return p.rows
	}
	type head struct {
		high, low uint64
		row       int
	}
	heads := make([]head, len(p.rows))
	for i := range p.rows {
		var start [16]byte
		copy(start[:], p.rows[i].Key)
		heads[i] = head{binary.BigEndian.Uint64(start[:]), binary.BigEndian.Uint64(start[8:]), i}
	}
	slices.SortFunc(heads, func(a, b head) int {
		if a.high != b.high {
			return cmp.Compare(a.high, b.high)
		} else if a.low != b.low {
			return cmp.Compare(a.low, b.low)
		}
		return cmp.Compare(p.rows[a.row].Key, p.rows[b.row].Key)
	})
	rows := make([]series.Row, 0, len(heads))
	for _, h := range heads {
		if row, n := &p.rows[h.row], len(rows); n > 0 && rows[n-1].Key == row.Key {
			rows[n-1].Add(row.Cell)
		} else {
			rows = append(rows, *row)
		}
	}
	p.rows, p.tidy = rows, true
	return rows
}
