package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"

	"hopscope/internal/base/wait"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
)

const (
	// remoteDelay is how long after its end a minute is sent. A receiver takes no corrections, so all shards must have given it out.
	remoteDelay = 90 * time.Second
	// After an outage the same time must pass with nothing added to its minutes, since a backlog waits in the shards as long
	// as any result. An import of old results, or one outage after another, holds a minute up for no more than longestWait.
	longestWait  = 10 * time.Minute
	requestBytes = 1 << 20
)

// RemoteKinds names the kinds of series that can be sent.
var RemoteKinds = map[string]series.Kind{"link": series.Link, "prefix": series.Prefix, "site": series.Site, "asn": series.Network}

// Remote describes a receiver of Prometheus remote write, version 1.
type Remote struct {
	URL string
	// Kinds are keys of RemoteKinds, and Cluster is a label of every series.
	Kinds   []string
	Cluster string
}

// Validate checks the URL, if there is one.
func (r *Remote) Validate() error {
	if u, err := url.Parse(r.URL); r.URL != "" && (err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https") {
		return errors.New("--remote-write must be a URL that starts with http:// or https://")
	}
	return nil
}

// Export sends each minute's series while this node leads, which is when present returns true.
// Meanwhile it learns how far the leader has got, so that it can go on from there.
func (a *Archive) Export(ctx context.Context, to Remote, present func(context.Context) (Present, bool)) {
	var complained time.Time
	var out outbox
	for wait.Sleep(ctx, max(time.Second, out.pause)) {
		now, leads := present(ctx)
		done, err := a.exported(ctx)
		if err == nil && done != out.minute {
			out = outbox{} // Another node has sent that minute, or it is too old.
		}
		for ; leads && err == nil && a.ripe(ctx, now, done); done = done.Add(time.Minute) {
			err = a.exportMinute(ctx, to, now, done, &out)
		}
		if err != nil && leads && ctx.Err() == nil && time.Since(complained) > complainEvery {
			complained = time.Now()
			a.Log.Warn("remote write has failed", "error", err)
		}
	}
}

// ripe reports whether a minute may be sent. It goes by the log alone, so no restart or change of leader alters the wait.
func (a *Archive) ripe(ctx context.Context, now Present, minute clock.Time) bool {
	if now.Watermark.Sub(minute) < time.Minute+remoteDelay {
		return false
	}
	if a.Flush(ctx); !a.hasFrom(minute) {
		return false // Its results may be in the spools of agents that are cut off, and to wait holds nothing up.
	}
	// Sites may be gone for good, or always late, so both the outage and the minute bound the wait for them.
	end := minute.Add(time.Minute)
	if now.CutOff != 0 && now.CutOff.Sub(end) < remoteDelay && now.Watermark.Sub(min(now.CutOff, end)) <= longestWait {
		return false
	}
	// The outages that matter are those that begin while it waits.
	var first, resumed clock.Time
	for _, outage := range now.Outages {
		if outage.To > minute && outage.From.Sub(max(end, resumed)) < remoteDelay {
			first, resumed = cmp.Or(first, outage.To), outage.To
		}
	}
	return resumed == 0 || now.Watermark.Sub(first) > longestWait || a.settled(ctx, resumed, now.Watermark)
}

// hasFrom reports whether anything is stored of that minute or a later one.
func (a *Archive) hasFrom(minute clock.Time) (has bool) {
	_ = a.view(func(t tx) error { // A closed file has nothing.
		for range t.each(minutes, minute, never) {
			has = true
			break
		}
		return nil
	})
	return has
}

// settled reports whether shards have given out what they and the agents held when inference resumed.
func (a *Archive) settled(ctx context.Context, resumed, watermark clock.Time) bool {
	changed := resumed
	err := a.read(ctx, func(t tx) error {
		for _, s := range t.stored(minutes, 0, floor(resumed, time.Minute)) {
			changed = max(changed, s.Stamp)
		}
		return nil
	})
	return err == nil && watermark.Sub(changed) > remoteDelay
}

// Exported is the time up to which remote write has sent the series, or 0.
func (a *Archive) Exported() (done clock.Time) {
	_ = a.view(func(t tx) error { // A closed file knows of nothing.
		done = t.number(numExported)
		return nil
	})
	return done
}

// exported returns the furthest that any node is known to have got. At first that is now.
func (a *Archive) exported(ctx context.Context) (clock.Time, error) {
	now, timed := a.Cluster.Now()
	own := a.Exported()
	if err := a.Behind(); err != nil || !timed {
		return never, err
	}
	done := own
	_, others := a.Cluster.Members()
	voters, silent := slices.DeleteFunc(others, func(m Member) bool { return !m.Voter }), 0
	for _, m := range voters {
		asking, cancel := context.WithTimeout(ctx, time.Second)
		got, err := a.ask(asking, m.Addr, order{Need: never})
		if cancel(); err != nil {
			silent++ // At worst some minutes are sent again.
		}
		done = max(done, got.Exported)
	}
	if done == 0 && 2*silent > len(voters) {
		return never, nil // To start from now would make the others skip what they owe.
	}
	if done = floor(min(max(cmp.Or(done, now), now.Add(-briefly[minutes])), now), time.Minute); done == own {
		return done, nil
	}
	return done, a.noteExported(done)
}

func (a *Archive) noteExported(done clock.Time) error {
	return a.with(func(s *store) error { return s.update(func(t tx) error { return t.setNumber(numExported, done) }) })
}

// exportMinute sends what is left of a minute. It returns errRejected if the minute is done with, but the receiver lacks a part of it.
func (a *Archive) exportMinute(ctx context.Context, to Remote, now Present, minute clock.Time, out *outbox) error {
	if out.minute != minute {
		err := a.read(ctx, func(t tx) (err error) {
			out.requests, err = t.requests(to, now, minute)
			return err
		})
		if err != nil {
			return err
		}
		out.minute, out.rejected = minute, nil
	}
	if err := out.send(ctx, to.URL); err != nil {
		return err
	}
	if err := a.noteExported(minute.Add(time.Minute)); err != nil {
		return err
	}
	return out.rejected
}

// requests returns the compressed bodies that hold one minute.
func (t tx) requests(to Remote, now Present, minute clock.Time) (bodies [][]byte, err error) {
	g := grid{api.Period{From: minute, To: minute.Add(time.Minute), Step: time.Minute}, minutes}
	harm := map[uint32][]series.Cell{}
	for v := range now.versions {
		for _, asn := range v.ASNs {
			if harm[asn] == nil && v.Watermark >= minute && err == nil {
				harm[asn], err = t.harm(g, now, asn)
			}
		}
	}
	var body []byte
	flush := func(least int) {
		if len(body) > least {
			bodies, body = append(bodies, bytes.Clone(snappy.Encode(nil, body))), body[:0]
		}
	}
	scan := func(from clock.Time, kind string, visit func(series.Row)) {
		for p := range t.each(minutes, from, from.Add(time.Minute)) {
			_, failure := t.scan(p, series.Key(RemoteKinds[kind]).Under(), visit)
			err = errors.Join(err, failure)
		}
	}
	write := func(kind string, key series.Key, gauges []gauge) {
		body = appendGauges(body, kind, labelsOf(key, to.Cluster), g.To, gauges)
		flush(requestBytes)
	}
	for _, kind := range to.Kinds {
		timed := map[series.Key]bool{}
		scan(minute, kind, func(row series.Row) {
			timed[row.Key] = row.Timed() > 0
			write(kind, row.Key, gaugesOf(row, harm))
		})
		// The minute before is read again, so that a new leader ends the series that the last one wrote.
		scan(minute.Add(-time.Minute), kind, func(row series.Row) {
			stillTimed, goesOn := timed[row.Key]
			if !goesOn || row.Timed() > 0 && !stillTimed {
				write(kind, row.Key, staleMarkers(gaugesOf(row, nil), goesOn))
			}
		})
	}
	flush(0)
	return bodies, err
}

// labelsOf returns names and values, in the order of the names.
func labelsOf(k series.Key, cluster string) []string {
	switch k.Kind() {
	case series.Link:
		near, far := k.Ends()
		if !near.IsValid() {
			return []string{"cluster", cluster, "far", far.String()}
		}
		return []string{"cluster", cluster, "far", far.String(), "near", near.String()}
	case series.Prefix:
		return []string{"cluster", cluster, "prefix", k.Prefix().String()}
	case series.Network:
		asn, _ := k.ASN()
		return []string{"asn", fmt.Sprint(asn), "cluster", cluster}
	default:
		return []string{"cluster", cluster, "site", strings.ToValidUTF8(k.Site(), "?")}
	}
}

// A gauge is one of a row's series.
type gauge struct {
	name  string
	value float64
	// needsReplies is set if a minute with none has no such value.
	needsReplies bool
}

// gaugesOf returns a row's values, given the harm that was placed in each network.
func gaugesOf(row series.Row, harm map[uint32][]series.Cell) []gauge {
	p := point(0, row.Cell)
	if row.Key.Kind() == series.Network {
		asn, _ := row.Key.ASN()
		p = networkPoint(0, row.Cell, cmp.Or(harm[asn]...))
	}
	gauges := []gauge{{"sent", float64(p.Sent), false}, {"lost", float64(p.Lost), false}}
	if p.RTTMs != nil {
		gauges = append(gauges, gauge{"rtt_seconds", *p.RTTMs / 1000, true}, gauge{"added_seconds", *p.AddedMs / 1000, true})
	}
	if p.LostAnywhere != nil {
		gauges = append(gauges, gauge{"lost_anywhere", float64(*p.LostAnywhere), false})
	}
	return gauges
}

// staleNaN ends a series. Without it, Prometheus repeats the last value for five minutes.
const staleNaN = 0x7ff0000000000002

// staleMarkers ends some gauges: all of them, or only those that need replies.
func staleMarkers(gauges []gauge, stillProbed bool) (markers []gauge) {
	for _, g := range gauges {
		if g.needsReplies || !stillProbed {
			markers = append(markers, gauge{name: g.name, value: math.Float64frombits(staleNaN)})
		}
	}
	return markers
}

func appendGauges(body []byte, kind string, labels []string, at clock.Time, gauges []gauge) []byte {
	for _, g := range gauges {
		body = appendSample(body, append([]string{"__name__", "hopscope_" + kind + "_" + g.name}, labels...), at, g.value)
	}
	return body
}

// appendSample adds a TimeSeries to a WriteRequest. The generated types would bring in the whole of Prometheus's module.
func appendSample(body []byte, labels []string, at clock.Time, value float64) []byte {
	field := func(dst []byte, number protowire.Number, content []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(dst, number, protowire.BytesType), content)
	}
	one, part := make([]byte, 0, 256), make([]byte, 0, 64)
	for pair := range slices.Chunk(labels, 2) {
		one = field(one, 1, field(field(part, 1, []byte(pair[0])), 2, []byte(pair[1])))
	}
	part = protowire.AppendFixed64(protowire.AppendTag(part, 1, protowire.Fixed64Type), math.Float64bits(value))
	part = protowire.AppendVarint(protowire.AppendTag(part, 2, protowire.VarintType), uint64(at.Std().UnixMilli()))
	return field(body, 1, field(one, 2, part))
}
