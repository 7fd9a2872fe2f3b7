package server

import (
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// metrics describe this node as it sees itself. They need no quorum.
type metrics struct {
	registry                 *prometheus.Registry
	refusals                 *prometheus.CounterVec
	ackSeconds, solveSeconds prometheus.Histogram
	solverErrors, repairs    prometheus.Counter
	pastLimit, undated       prometheus.Counter
	damagedFiles             prometheus.Gauge
}

func newMetrics(n *Node) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	add := promauto.With(prometheus.WrapRegistererWithPrefix("hopscope_", registry))
	n.addEvidenceMetrics(add)
	n.addNodeMetrics(add)
	n.addCheckpointMetrics(add)
	n.addMemoryMetrics(add)
	n.classes.addMetrics(add)
	registry.MustRegister(&uplinkMetrics{node: n}, listMetrics{n})
	buckets := []float64{.005, .01, .025, .05, .1, .25, .5, 1, 2.5}
	return &metrics{
		registry: registry,
		refusals: add.NewCounterVec(prometheus.CounterOpts{Name: "refusals_total", Help: "Requests refused, by error code."}, []string{"code"}),
		ackSeconds: add.NewHistogram(prometheus.HistogramOpts{
			Name: "ack_seconds", Help: "Time from a batch's arrival to its acknowledgement.", Buckets: buckets,
		}),
		solveSeconds: add.NewHistogram(prometheus.HistogramOpts{Name: "solve_seconds", Help: "Time to solve one cut.", Buckets: buckets}),
		solverErrors: add.NewCounter(prometheus.CounterOpts{Name: "solver_errors_total", Help: "Faults in inference. The log has their causes."}),
		pastLimit:    add.NewCounter(prometheus.CounterOpts{Name: "batches_past_limit_total", Help: "Batches put off because their agent adds too much to the map."}),
		undated:      add.NewCounter(prometheus.CounterOpts{Name: "results_undated_total", Help: "Results of unknown age, which are counted but not weighed."}),
		repairs:      add.NewCounter(prometheus.CounterOpts{Name: "repairs_total", Help: "Damaged files that were repaired."}),
		damagedFiles: add.NewGauge(prometheus.GaugeOpts{Name: "damaged_files", Help: "Damaged files that the last scrub could not repair."}),
	}
}

func (m *metrics) handler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{})
}

// Metrics is where other parts of the program add theirs.
func (n *Node) Metrics() prometheus.Registerer { return n.metrics.registry }

func (n *Node) addEvidenceMetrics(add promauto.Factory) {
	of := func(read func(*state.State, *state.Solved, clock.Time) float64) func() float64 {
		return func() (value float64) {
			now, _ := n.clocks.now()
			n.inspect(func(s *state.State) { value = read(s, new(s.Latest()), now) })
			return value
		}
	}
	add.NewCounterFunc(prometheus.CounterOpts{Name: "results_acknowledged_total", Help: "Results saved by the cluster."},
		of(func(s *state.State, _ *state.Solved, _ clock.Time) float64 { return float64(s.Acknowledged().Results) }))
	add.NewCounterFunc(prometheus.CounterOpts{Name: "results_counted_total", Help: "Results up to the watermark."},
		of(func(_ *state.State, a *state.Solved, _ clock.Time) float64 { return float64(a.Results) }))
	add.NewGaugeFunc(prometheus.GaugeOpts{Name: "watermark_age_seconds", Help: "Cluster time less the watermark."},
		of(func(_ *state.State, a *state.Solved, now clock.Time) float64 { return now.Sub(a.Time).Seconds() }))
	add.NewGaugeFunc(prometheus.GaugeOpts{Name: "stale", Help: "1 if reads are refused as stale."},
		of(func(_ *state.State, a *state.Solved, now clock.Time) float64 { return oneIf(a.Stale(now) != "") }))
	add.NewGaugeFunc(prometheus.GaugeOpts{Name: "sites", Help: "Active sites."},
		of(func(_ *state.State, a *state.Solved, _ clock.Time) float64 { return float64(a.Sites) }))
	add.NewGaugeFunc(prometheus.GaugeOpts{Name: "sites_behind", Help: "Active sites with nothing newer than 60 s."},
		of(func(_ *state.State, a *state.Solved, now clock.Time) float64 {
			return float64(len(a.Answer(now).SitesBehind))
		}))
	for _, wanted := range []verdict.State{verdict.Named, verdict.Undetermined} {
		options := prometheus.GaugeOpts{Name: "verdicts", Help: "Open verdicts.", ConstLabels: prometheus.Labels{"state": string(wanted)}}
		add.NewGaugeFunc(options, of(func(_ *state.State, a *state.Solved, _ clock.Time) (count float64) {
			for i := range a.Verdicts {
				count += oneIf(a.Verdicts[i].State == wanted)
			}
			return count
		}))
	}
}

func (n *Node) addNodeMetrics(add promauto.Factory) {
	gauge := func(name, help string, read func() float64) {
		add.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	gauge("leader", "1 on the leader.", func() float64 { return oneIf(n.IsLeader()) })
	gauge("has_leader", "1 if this node knows a leader.", func() float64 { return oneIf(n.ledger.Status().Leader != "") })
	gauge("pressure", "How far behind the slowest shard is, or this node's log. Probes are thinned from 0.15, and batches refused from 0.5.",
		func() float64 { return n.pressure() })
	gauge("steady_probes_thinned", "The highest share of their steady probes that this node tells any shard's agents to leave unsent.",
		func() float64 { return n.admission.mostThinned(clock.Now()) })
	gauge("checkpoint_seconds", "Time that the last checkpoint took.", func() float64 { return time.Duration(n.checkpoints.cost.Load()).Seconds() })
	gauge("replay_seconds", "Inference that a restart would repeat.", func() float64 { return n.unsaved().Seconds() })
	gauge("credential_expiry_seconds", "Time left to the first credential to expire, of those in use at this node.", n.secondsToExpiry)
	gauge("disk_bytes", "Size of the log and checkpoints.", func() float64 { return float64(n.ledger.Status().Disk.Bytes) })
	gauge("disk_short", "1 if raw evidence is being dropped early to make room.", func() float64 { return oneIf(n.ledger.Status().Disk.Short) })
	gauge("disk_full", "1 if this node has stopped saving for lack of room.", func() float64 { return oneIf(n.ledger.Status().Disk.Full) })
	gauge("voters_down", "Voters that this node cannot hear.", func() (count float64) {
		for _, m := range n.ledger.Status().Members {
			count += oneIf(m.Voter && !m.Reachable)
		}
		return count
	})
	gauge("shards_hosted", "Copies of shards that are placed on this node.", func() (count float64) {
		for _, s := range n.host.Shards() {
			count += oneIf(slices.Contains(s.Nodes, n.Addr()))
		}
		return count
	})
	gauge("results_unplaced", "Probes that links' totals lack, since their path is not known.", func() float64 { return float64(unplaced(n.host.Shards())) })
	gauge("maps_full", "Copies of site shards on this node that have refused a new flow in the last two minutes.",
		func() float64 { return float64(n.host.FullMaps()) })
	gauge("shards_down", "Shards with no copy running. The watermark waits for them.", func() (count float64) {
		for _, s := range n.host.Shards() {
			count += oneIf(len(s.Loading) == len(s.Nodes))
		}
		return count
	})
	gauge("shards_single", "Shards with one copy placed, for want of nodes or of room on them.", func() (count float64) {
		for _, s := range n.host.Shards() {
			count += oneIf(len(s.Nodes) == 1)
		}
		return count
	})
	add.NewCounterFunc(prometheus.CounterOpts{Name: "standbys_started_total", Help: "Copies that this node has started from its own recent snapshot of a shard."},
		func() float64 { return float64(n.host.StandbysStarted()) })
	add.NewCounterFunc(prometheus.CounterOpts{Name: "shard_busy_seconds_total", Help: "Time that this node's copies have worked."},
		func() float64 { return n.host.Busy().Seconds() })
	add.NewCounterFunc(prometheus.CounterOpts{Name: "answers_differed_total", Help: "Times that a copy on this node did not reproduce the log, and was replaced."},
		func() float64 { return float64(n.host.Differed()) })
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
