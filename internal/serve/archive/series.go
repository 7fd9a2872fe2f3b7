package archive

import (
	"cmp"
	"context"
	"math"
	"net/netip"
	"slices"
	"time"

	"go4.org/netipx"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
	"hopscope/internal/model/verdict"
)

const (
	// A question may read mostPeriods periods and mostRows rows. The first allows all that is kept, at 10 minutes.
	mostPeriods, mostRows = 6000, 2_000_000
	// usualPoints bounds those of a question that gives no step.
	usualPoints = 500
)

var usualSteps = []time.Duration{
	10 * time.Second, 30 * time.Second, time.Minute, 5 * time.Minute, 10 * time.Minute, 30 * time.Minute, time.Hour, 2 * time.Hour, 6 * time.Hour, day,
}

// Present is what the cluster knows now, by which history is read.
type Present struct {
	// Router gives one address for all those of one router.
	Router func(netip.Addr) netip.Addr
	// Verdicts are the versions that the log's state holds. The archive lacks the newest, and those from before an upgrade.
	Verdicts [][]verdict.Verdict
	// Watermark is the last cut that all shards have made.
	Watermark clock.Time
	// Outages are the last times in which it stood, oldest first.
	Outages []verdict.Spell
	// CutOff is when half of the sites last measured, if that is an outage which still lasts. Otherwise it is 0.
	CutOff clock.Time
}

// subject picks the rows that a series sums. With no wants, it is all in the span.
type subject struct {
	span  series.Span
	wants func(series.Key) bool
}

func exactly(key series.Key) subject {
	return subject{span: series.Span{First: key, Last: key + "\x00"}}
}

func within(p netip.Prefix) subject {
	return subject{series.Prefix.Within(p.Addr(), netipx.PrefixLastIP(p)), func(k series.Key) bool { return int(k[len(k)-1]) >= p.Bits() }}
}

// link takes all links into far, if near is unset.
func (now Present) link(near, far netip.Addr) subject {
	return subject{series.Link.Within(far, far), func(k series.Key) bool {
		from, _ := k.Ends()
		return !near.IsValid() || verdict.Link{Near: from, Far: far}.StartsAt(near, now.Router)
	}}
}

func (now Present) subject(q api.Query) (s subject, err error) {
	var subjects []subject
	if q.Far.IsValid() {
		subjects = append(subjects, now.link(q.Near, q.Far))
	}
	if q.Prefix.IsValid() {
		subjects = append(subjects, within(q.Prefix))
	}
	if q.Site != "" {
		subjects = append(subjects, exactly(series.SiteKey(q.Site)))
	}
	if q.ASN != 0 {
		subjects = append(subjects, exactly(series.Network.Of(q.ASN)))
	}
	if len(subjects) != 1 || q.Near.IsValid() && !q.Far.IsValid() {
		return s, api.Errorf(api.Invalid, "give just one of: near and far, far alone, prefix, site or asn")
	}
	return subjects[0], nil
}

// Series answers a question about a link, prefix, site or network.
func (a *Archive) Series(ctx context.Context, now Present, q api.Query, asked api.Period) (out *api.Series, _ error) {
	s, err := now.subject(q)
	if err != nil {
		return nil, err
	}
	err = a.readPeriod(ctx, asked, func(t tx) error {
		g, err := t.grid(asked)
		if err != nil {
			return err
		}
		cells, err := t.sum(g, s)
		var harm []series.Cell
		if err == nil && q.ASN != 0 {
			harm, err = t.harm(g, now, q.ASN)
		}
		out = g.series(cells, harm)
		return err
	})
	return out, err
}

// grid is a period that can be read from one level.
type grid struct {
	api.Period
	level level
}

func (g grid) index(t clock.Time) int { return int(t.Sub(g.From) / g.Step) }

// finest returns the finest level that holds every probe of a time. One that has expired there, or that wide slots have passed by,
// holds fewer than the next.
func (t tx) finest(from, to clock.Time) level {
	sent := func(l level, around time.Duration) (sum uint64) {
		for _, s := range t.each(l, floor(from, around), ceiling(to, around)) {
			sum += s.Sent
		}
		return sum
	}
	l := hours
	for l > tenSeconds && sent(l-1, widths[l]) >= sent(l, widths[l]) {
		l--
	}
	return l
}

func (t tx) grid(asked api.Period) (grid, error) {
	span := asked.To.Sub(asked.From)
	usual := usualSteps[slices.IndexFunc(usualSteps, func(step time.Duration) bool { return span/step <= usualPoints || step == day })]
	g := grid{level: t.finest(asked.From, asked.To)}
	g.Step = time.Duration(ceiling(clock.Time(cmp.Or(asked.Step, usual)), widths[g.level]))
	for g.level < hours && g.Step%widths[g.level+1] == 0 {
		g.level++
	}
	width := widths[g.level]
	if g.From, g.To = floor(asked.From, width), ceiling(asked.To, width); asked.Step == 0 {
		g.From = floor(g.From, g.Step)
	}
	if n := g.To.Sub(g.From) / width; n > mostPeriods {
		return g, api.Errorf(api.TooLarge, "that reads %d steps of %v, and the limit is %d; ask for less time, or a step of whole minutes or hours", n, width, mostPeriods)
	}
	return g, nil
}

// sum returns a cell for each step.
func (t tx) sum(g grid, s subject) ([]series.Cell, error) {
	var periods []period
	for p := range t.each(g.level, g.From, g.To) {
		periods = append(periods, p)
	}
	cells, read := make([]series.Cell, g.index(g.To-1)+1), 0
	for i, p := range periods {
		rows, err := t.scan(p, s.span, func(row series.Row) {
			if s.wants == nil || s.wants(row.Key) {
				cells[g.index(p.start())].Add(row.Cell)
			}
		})
		if err != nil {
			return nil, err
		}
		if read += rows; read+rows*(len(periods)-1-i) > mostRows {
			return nil, api.Errorf(api.TooLarge, "that sums %d series over %d steps, and the limit is %d values; ask for a narrower prefix, or less time", rows, len(periods), mostRows)
		}
	}
	return cells, nil
}

// series takes the harm that was placed in a network, or nil.
func (g grid) series(cells, harm []series.Cell) *api.Series {
	out := &api.Series{From: g.From, To: g.To, StepS: int64(g.Step / time.Second), Points: []api.Point{}}
	for i, c := range cells {
		if c.Sent > 0 && harm != nil {
			out.Points = append(out.Points, networkPoint(g.From.Add(time.Duration(i)*g.Step), c, harm[i]))
		} else if c.Sent > 0 {
			out.Points = append(out.Points, point(g.From.Add(time.Duration(i)*g.Step), c))
		}
	}
	return out
}

func point(at clock.Time, c series.Cell) api.Point {
	p := api.Point{Time: at, Sent: c.Sent, Lost: c.Lost}
	if timed := float64(c.Timed()); timed > 0 {
		p.RTTMs, p.AddedMs = new(math.Round(float64(c.RTT)/timed)/1000), new(float64(c.Added/int64(timed))/1000)
	}
	return p
}

func networkPoint(at clock.Time, c, harm series.Cell) api.Point {
	anywhere := c.Lost
	c.Lost, c.Added = min(harm.Lost, c.Lost), min(harm.Added, max(c.Added, 0))
	p := point(at, c)
	p.LostAnywhere = &anywhere
	return p
}
