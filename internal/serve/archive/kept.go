package archive

import (
	"bytes"
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
	"hopscope/internal/model/verdict"
)

// Only fine steps can show what a link did in an outage, and a report must say the same once they have expired.
// So the rows of links that were named at the time move to their day's blames. The file does not know the outages.

// keptKey is the name of a fine period's row among the blames.
func keptKey(p period, key series.Key) series.Key {
	return "k" + series.Key(p[:]) + key
}

// keepNamed saves the rows of named links from some periods, which are about to be dropped.
func (t tx) keepNamed(fine []period) error {
	if len(fine) == 0 {
		return nil
	}
	since := never
	for _, p := range fine {
		since = min(since, tenMinutes.at(p.start()).start())
	}
	named, err := t.namedSince(since)
	if err != nil {
		return err
	}
	kept := piles{}
	for _, p := range fine {
		var rows run
		for _, far := range farEnds(named, tenMinutes.at(p.start())) {
			if _, err := t.scanStored(p, series.Link.Within(far, far), func(row series.Row) {
				rows = append(rows, series.Row{Key: keptKey(p.level().at(p.start()), row.Key), Cell: row.Cell})
			}); err != nil {
				return err
			}
		}
		slices.SortFunc(rows, func(a, b series.Row) int { return cmp.Compare(a.Key, b.Key) })
		kept.add(blames.at(p.start()), t.summary(p).Stamp, rows)
	}
	for p, more := range kept {
		if err := t.merge(p, max(more.stamp, t.summary(p).Stamp), more.joined(), nil); err != nil {
			return err
		}
	}
	return nil
}

// namedLinks are all that one verdict has named, with the time that it lasted.
type namedLinks struct {
	verdict.Spell
	links []verdict.Link
}

// farEnds lists those of the links that were named in any part of a period.
func farEnds(named []namedLinks, p period) []netip.Addr {
	ends := map[netip.Addr]bool{}
	for _, n := range named {
		if n.From < p.start().Add(widths[p.level()]) && p.start() < n.To {
			for _, l := range n.links {
				ends[l.Far] = true
			}
		}
	}
	return slices.Collect(maps.Keys(ends))
}

// namedSince covers the verdicts that are open, or have changed since a time.
func (t tx) namedSince(since clock.Time) (all []namedLinks, _ error) {
	for id, last := range t.lastBriefs() {
		if stampIn(last.key[len(id+briefPart):]) < since {
			v, err := openJSON[verdict.Verdict](last.day, last.key, last.sealed)
			if err != nil {
				return nil, err
			} else if !v.Open() && v.Watermark < since {
				continue
			}
		}
		life, err := readJSON[verdict.Verdict](t, id+briefPart)
		if err != nil {
			return nil, err
		}
		all = append(all, namedIn(life))
	}
	return all, nil
}

func namedIn(life []verdict.Verdict) namedLinks {
	// A late window stores an earlier version again.
	slices.SortStableFunc(life, func(a, b verdict.Verdict) int { return cmp.Compare(a.Watermark, b.Watermark) })
	last := &life[len(life)-1]
	n := namedLinks{Spell: verdict.Spell{From: never, To: last.Watermark}}
	if last.Open() {
		n.To = never
	}
	for i := range life {
		v := &life[i]
		if n.From = min(n.From, cmp.Or(v.Since, v.Watermark)); v.State == verdict.Named {
			n.links = append(n.links, slices.DeleteFunc(v.Links, func(l verdict.Link) bool { return slices.Contains(n.links, l) })...)
		}
	}
	return n
}

// record is valid until its transaction writes to the day.
type record struct {
	day         period
	key, sealed []byte
}

// lastBriefs returns the version that was stored last for each id, unread, as most are of verdicts that ended long ago.
func (t tx) lastBriefs() map[string]record {
	all := map[string]record{}
	for p := range t.versionDays {
		cursor := t.periods.Bucket(p[:]).Cursor()
		for key, sealed := cursor.First(); key != nil; key, sealed = cursor.Next() {
			if end := bytes.IndexByte(key, 0); end >= 0 && bytes.HasPrefix(key[end:], []byte(briefPart)) {
				all[string(key[:end])] = record{p, key, sealed}
			}
		}
	}
	return all
}

// addKept adds to each of a grid's steps what is kept of it for a link.
func (t tx) addKept(g grid, link subject, steps []series.Cell) error {
	for d := range t.each(blames, g.From, g.To) {
		for at := max(g.From, d.start()); at < min(g.To, d.start().Add(day)); at = at.Add(g.Step) {
			start := keptKey(g.level.at(at), "")
			if _, err := t.scan(d, series.Span{First: start + link.span.First, Last: start + link.span.Last}, func(row series.Row) {
				if link.wants(row.Key[len(start):]) {
					steps[g.index(at)].Add(row.Cell)
				}
			}); err != nil {
				return err
			}
		}
	}
	return nil
}
