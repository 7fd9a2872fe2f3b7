package lab

import (
	"errors"
	"fmt"
	"io"
	"time"

	"hopscope/internal/lab/proc"
	"hopscope/internal/model/verdict"
)

// Result is what a run saw and cost.
type Result struct {
	History verdict.History
	Fleet   FleetStats
	// Counted is how far results_counted rose.
	Counted uint64
	// Seconds is the scenario time that was run.
	Seconds float64
	// MaxLag is the age of the oldest watermark that a read returned.
	MaxLag time.Duration
	Warm   Warm
	// The usage of the processes that the run started.
	Nodes, Routers, Agents proc.Usage
}

// Err says why the run cannot be trusted, if it cannot.
func (r *Result) Err() error {
	var faults []error
	if t := r.Fleet.Tunnel; t.Spoilt() {
		faults = append(faults, fmt.Errorf("the run is spoilt: this machine was overloaded, so the emulator dropped %d packets and delayed %d", t.Dropped, t.Late))
	}
	if r.Fleet.Undelivered > 0 {
		faults = append(faults, fmt.Errorf("%d batches were never acknowledged", r.Fleet.Undelivered))
	} else if r.Nodes.Processes > 0 && r.Counted != r.Fleet.Acknowledged {
		// Someone else's cluster may have other agents, so only our own must match.
		faults = append(faults, fmt.Errorf("the cluster counted %d results but acknowledged %d", r.Counted, r.Fleet.Acknowledged))
	}
	return errors.Join(faults...)
}

// WriteFigures prints the run's throughput and cost.
func (r *Result) WriteFigures(w io.Writer) {
	if r.Fleet.Sent > 0 {
		fmt.Fprintf(w, "%d probes sent, %d results acknowledged, %d counted, %.0f results/s\n",
			r.Fleet.Sent, r.Fleet.Acknowledged, r.Counted, float64(r.Counted)/max(r.Seconds, 1))
	}
	if r.Fleet.Probes.Sent > 0 {
		fmt.Fprintf(w, "probes: %v\n", r.Fleet.Probes)
	}
	if t := r.Fleet.Tunnel; t.HeldBack > 0 {
		fmt.Fprintf(w, "the emulator could not keep up, so agents were held back %d times and sent fewer probes than planned\n", t.HeldBack)
	}
	if sent := float64(r.Fleet.PeerBytes); sent > 0 {
		fmt.Fprintf(w, "each agent process sent the others %.0f kB/s, or %.1f bytes for each probe\n", sent/float64(r.Agents.Processes)/r.Seconds/1e3, sent/float64(r.Fleet.Sent))
	}
	if latency := &r.Fleet.Latency; latency.Quantile(1) > 0 {
		fmt.Fprintf(w, "acknowledged within %v at p50 and %v at p99\n",
			latency.Quantile(0.5).Round(time.Millisecond), latency.Quantile(0.99).Round(time.Millisecond))
	}
	if r.MaxLag > 0 {
		fmt.Fprintf(w, "watermark at most %v old\n", r.MaxLag.Round(time.Millisecond))
	}
	r.Warm.write(w)
	r.writeUsage(w, "nodes", r.Nodes)
	r.writeUsage(w, "router processes", r.Routers)
	r.writeUsage(w, "agent processes", r.Agents)
}

func (r *Result) writeUsage(w io.Writer, what string, u proc.Usage) {
	if u.Processes > 0 && r.Counted > 0 {
		fmt.Fprintf(w, "%s: %d, using %.1f cores or %.2f CPU-s per million results, and at most %d MiB each\n",
			what, u.Processes, u.CPU.Seconds()/r.Seconds, u.CPU.Seconds()/float64(r.Counted)*1e6, u.PeakBytes>>20)
	}
}
