package feed

import (
	"log/slog"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

type protocol int

const (
	protocolBMP protocol = iota
	protocolFlows
	protocols
)

func (p protocol) String() string { return [protocols]string{"bmp", "flows"}[p] }

// metrics count what a feed hears, and log a sample of what it refuses.
type metrics struct {
	log                   *slog.Logger
	of                    map[netip.Addr]*routerMetrics
	strangers             [protocols]prometheus.Counter
	records               [len(outcomeNames)]prometheus.Counter
	untemplated, failures prometheus.Counter
	held, entries         *prometheus.GaugeVec
	// A flood gets one line a minute of each kind.
	ofStrangers, ofMalformed, ofUseless rate.Sometimes
}

type routerMetrics struct {
	taken, malformed [protocols]prometheus.Counter
	routes           prometheus.Gauge
}

func newMetrics(registry prometheus.Registerer, routers Routers, log *slog.Logger) *metrics {
	add := promauto.With(prometheus.WrapRegistererWithPrefix("hopscope_feed_", registry))
	counters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return add.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	gauges := func(name, help, label string) *prometheus.GaugeVec {
		return add.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, []string{label})
	}
	m := &metrics{
		log: log, of: map[netip.Addr]*routerMetrics{},
		untemplated: counters("untemplated_total", "Datagrams with a set that came before its template.").WithLabelValues(),
		failures:    counters("failures_total", "Updates of a list that failed. The log has their causes.").WithLabelValues(),
		held:        gauges("list_held", "1 while a new list waits for a confirmation.", "list"),
		entries:     gauges("list_entries", "Entries of the list that was last set.", "list"),
		ofStrangers: rate.Sometimes{Interval: time.Minute}, ofMalformed: rate.Sometimes{Interval: time.Minute},
		ofUseless: rate.Sometimes{Interval: time.Minute},
	}
	strangers := counters("strangers_total", "Connections and datagrams from addresses that are no --router.", "protocol")
	for p := range protocols {
		m.strangers[p] = strangers.WithLabelValues(p.String())
	}
	records := counters("flow_records_total", "Flow records, by what became of them.", "outcome")
	for outcome, name := range outcomeNames {
		m.records[outcome] = records.WithLabelValues(name)
	}
	taken := counters("messages_total", "Sound BMP messages and datagrams.", "router", "protocol")
	malformed := counters("malformed_total", "BMP messages and datagrams that were passed over whole.", "router", "protocol")
	routes := gauges("routes", "Routes that a router's BMP session holds.", "router")
	for addr := range routers {
		r := &routerMetrics{routes: routes.WithLabelValues(addr.String())}
		for p := range protocols {
			r.taken[p], r.malformed[p] = taken.WithLabelValues(addr.String(), p.String()), malformed.WithLabelValues(addr.String(), p.String())
		}
		m.of[addr] = r
	}
	return m
}

func (r *routerMetrics) heard(p protocol) { r.taken[p].Inc() }

func (m *metrics) stranger(p protocol, from netip.Addr) {
	m.strangers[p].Inc()
	m.ofStrangers.Do(func() { m.log.Warn("refused an address that is no --router", "protocol", p, "from", from) })
}

func (m *metrics) malformed(p protocol, router netip.Addr, cause error) {
	m.of[router].malformed[p].Inc()
	m.ofMalformed.Do(func() { m.log.Warn("passed over a malformed message", "protocol", p, "router", router, "cause", cause) })
}

func (m *metrics) useless(router netip.Addr) {
	m.ofUseless.Do(func() { m.log.Warn("no record in a datagram has both a destination and bytes", "router", router) })
}
