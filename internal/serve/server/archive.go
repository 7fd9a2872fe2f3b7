package server

import (
	"cmp"
	"context"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"hopscope/internal/base/scavenger"
	"hopscope/internal/base/wait"
	"hopscope/internal/ledger"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/archive"
)

// historyFile is the archive's name in the data directory.
const historyFile = "HISTORY"

func (n *Node) newArchive() *archive.Archive {
	return archive.New(archive.Config{Path: filepath.Join(n.config.Ledger.Dir, historyFile), Keep: n.config.KeepHistory, Cluster: archivist{n}, Log: n.log})
}

func (n *Node) routeArchive() {
	n.HandleRead("GET "+api.PathSeries, pastRead(time.Hour, (*View).Series, "near", "far", "prefix", "site", "asn", "step"))
	n.HandleRead("GET "+api.PathRouteChanges, pastRead(n.archive.Keep, (*View).RouteChanges, "prefix", "site", "asn", "offset", "limit"))
	n.HandleRead("GET "+api.PathReport, pastRead(30*24*time.Hour, (*View).Report, "asn"))
	gauge := func(name, help string, read func() float64) {
		promauto.With(n.Metrics()).NewGaugeFunc(prometheus.GaugeOpts{Name: "hopscope_" + name, Help: help}, read)
	}
	gauge("history_bytes", "Size of the file of series, route changes and past verdicts.", func() float64 { return float64(n.archive.Bytes()) })
	gauge("history_behind", "1 while this node's history is incomplete, and is not served.", func() float64 { return oneIf(n.archive.Behind() != nil) })
	gauge("remote_write_timestamp_seconds", "The end of the last minute that remote write has sent, or 0.", func() float64 {
		return oneIf(n.config.RemoteWrite.URL != "") * n.archive.Exported().Seconds()
	})
}

// pastRead serves a question about a period. The past does not go stale.
func pastRead[T any](usual time.Duration, read func(*View, context.Context, api.Query, api.Period) (T, error), allowed ...string) func(*http.Request, *View) (any, error) {
	allowed = append(allowed, "from", "to")
	return func(r *http.Request, v *View) (any, error) {
		q, err := parseFilter(r, allowed...)
		if err != nil {
			return nil, err
		}
		period, err := api.ParsePeriod(r.URL.Query(), v.Now, usual)
		if err != nil {
			return nil, api.Errorf(api.Invalid, "%v", err)
		}
		return read(v, r.Context(), q, period)
	}
}

// present knows routers only if it needs them, since the solver must answer for that.
func (v *View) present(ctx context.Context, q api.Query) (archive.Present, error) {
	m, err := v.Matcher(ctx, q)
	return archive.Present{Router: m.router(), Verdicts: [][]verdict.Verdict{v.Changes, v.Past, v.Verdicts}, Watermark: v.Time, Outages: v.outages, CutOff: v.CutOff()}, err
}

// watchedPrefix makes an address stand for the prefix around it that was watched in a period.
func (v *View) watchedPrefix(ctx context.Context, p netip.Prefix, during api.Period) (netip.Prefix, error) {
	if !p.IsValid() {
		return p, nil
	}
	lists, err := v.node.host.Shop.Lists(v.node.host.Settings())
	if err != nil {
		return p, err
	}
	return v.node.archive.StoredAs(ctx, p, lists.SeriesFor(p), during)
}

// Series returns the probes of a link, prefix, site or network over time.
func (v *View) Series(ctx context.Context, q api.Query, p api.Period) (*api.Series, error) {
	now, err := v.present(ctx, q)
	if err == nil {
		q.Prefix, err = v.watchedPrefix(ctx, q.Prefix, p)
	}
	if err != nil {
		return nil, err
	}
	found, err := v.node.archive.Series(ctx, now, q, p)
	if err == nil && len(found.Points) == 0 && q.Site != "" {
		err = v.knowsSite(q.Site, v.LastVersions())
	}
	return found, err
}

// RouteChanges returns a page of them.
func (v *View) RouteChanges(ctx context.Context, q api.Query, p api.Period) (_ *api.RouteChanges, err error) {
	if q.Prefix, err = v.watchedPrefix(ctx, q.Prefix, p); err != nil {
		return nil, err
	}
	found, err := v.node.archive.RouteChanges(ctx, q, p)
	if err == nil && len(found.Changes) == 0 && q.Site != "" {
		err = v.knowsSite(q.Site, v.LastVersions())
	}
	return found, err
}

// Report sums up the harm that was placed in the query's network.
func (v *View) Report(ctx context.Context, q api.Query, p api.Period) (*api.Report, error) {
	if p.To = min(p.To, v.Now); q.ASN == 0 || p.From >= p.To {
		return nil, api.Errorf(api.Invalid, "give an asn, and a period that has begun")
	}
	now, _ := v.present(ctx, api.Query{}) // It needs no routers.
	lists, unparsed := v.node.host.Shop.Lists(v.node.host.Settings())
	r, err := v.node.archive.Report(ctx, now, q.ASN, p)
	r.Names = v.namesIn(r)
	for i := 0; i < len(lists.Networks) && r.Network == ""; i++ {
		if network := &lists.Networks[i]; network.ASN == q.ASN {
			r.Network = network.Name
		}
	}
	return r, cmp.Or(err, unparsed)
}

func (n *Node) exportSeries(ctx context.Context) {
	if n.config.RemoteWrite.URL == "" {
		return
	}
	n.archive.Export(ctx, n.config.RemoteWrite, func(ctx context.Context) (now archive.Present, sends bool) {
		if status := n.ledger.Status(); exporter(status.Leader, status.Members) != status.Self {
			return now, false
		}
		v, err := n.Read(ctx)
		if err == nil {
			now, err = v.present(ctx, api.Query{ASN: 1})
		}
		return now, err == nil
	})
}

// exporter is the leader, unless its disk is short: its history then stands still.
func exporter(leader string, members []ledger.Member) string {
	if slices.ContainsFunc(members, func(m ledger.Member) bool { return m.Addr == leader && m.ShortOfDisk }) {
		if i := slices.IndexFunc(members, func(m ledger.Member) bool { return m.Voter && m.Reachable && !m.ShortOfDisk }); i >= 0 {
			return members[i].Addr
		}
	}
	return leader
}

// archivist is the node as its archive sees it.
type archivist struct{ *Node }

func (n archivist) Now() (clock.Time, bool) {
	now, timed := n.clocks.now()
	return max(now, n.host.Stamp()), timed && n.clocks.caughtUp.Load()
}

func (n archivist) ShortOfDisk() bool { return n.ledger.Status().Disk.Short }

func (n archivist) Leaving() bool {
	return slices.ContainsFunc(n.ledger.Status().Members, func(m ledger.Member) bool { return m.Addr == n.Addr() && m.Leaving })
}

func (n archivist) Voter() bool {
	return slices.ContainsFunc(n.ledger.Status().Members, func(m ledger.Member) bool { return m.Addr == n.Addr() && m.Voter })
}

// Members puts the leader last, since its link carries the log to every node.
func (n archivist) Members() (self string, others []archive.Member) {
	status := n.ledger.Status()
	for _, m := range status.Members {
		if member := (archive.Member{Addr: m.Addr, Voter: m.Voter}); m.Addr == status.Self {
			continue
		} else if m.Addr == status.Leader || !m.Reachable {
			others = append(others, member)
		} else {
			others = slices.Insert(others, 0, member)
		}
	}
	return status.Self, others
}

// Ask gives up on a node that is out of reach.
func (n archivist) Ask(ctx context.Context, addr string, body []byte, read func(*http.Response) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for wait.Sleep(ctx, time.Second) && slices.ContainsFunc(n.ledger.Status().Members, func(m ledger.Member) bool { return m.Addr == addr && m.Reachable }) {
			continue
		}
	}()
	return n.host.AskPast(ctx, addr, body, read)
}

func (archivist) Reply(w http.ResponseWriter, r *http.Request, body []byte) {
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_ = scavenger.Send(r.Context(), w, connOf(r), body) // It fails only if the caller has gone.
}
