package trip

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/timing"
)

// source is the samples of a node or a machine in a period, in order. It has two or more.
type source struct {
	name    string
	samples []Sample
	// unanswered counts those that failed.
	unanswered int
}

func (r *Run) sources(from, to clock.Time) (nodes, machines []source) {
	byName := map[string]source{}
	for _, sample := range r.samples {
		if sample.At < from || sample.At > to {
			continue
		}
		s := byName[sample.Source]
		if sample.Node == nil && sample.Machine == nil {
			s.unanswered++
		} else {
			s.samples = append(s.samples, sample)
		}
		byName[sample.Source] = s
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		s := byName[name]
		s.name = name
		slices.SortStableFunc(s.samples, func(a, b Sample) int { return cmp.Compare(a.At, b.At) })
		switch {
		case len(s.samples) < 2:
		case !slices.ContainsFunc(s.samples, func(sample Sample) bool { return sample.Node == nil }):
			nodes = append(nodes, s)
		default:
			machines = append(machines, s)
		}
	}
	return nodes, machines
}

func (s *source) seconds() float64 {
	return s.samples[len(s.samples)-1].At.Sub(s.samples[0].At).Seconds()
}

// rate is a counter's rise a second. A fall is a restart, and adds nothing.
func (s *source) rate(counter func(*Sample) float64) float64 {
	rise := 0.0
	for i := 1; i < len(s.samples); i++ {
		rise += max(0, counter(&s.samples[i])-counter(&s.samples[i-1]))
	}
	return rise / s.seconds()
}

func (s *source) mean(gauge func(*timing.Reading) float64) float64 {
	sum := 0.0
	for _, sample := range s.samples {
		sum += gauge(sample.Node)
	}
	return sum / float64(len(s.samples))
}

func cores(s *Sample) float64   { return s.Node.CPUSeconds }
func batches(s *Sample) float64 { return float64(s.Node.Batches) }

func writeLoad(w io.Writer, nodes []source) {
	var results, allCores, allBatches float64
	var terms, missed uint64
	for _, n := range nodes {
		first, last := n.samples[0].Node, n.samples[len(n.samples)-1].Node
		// Each node knows the cluster's total. One that died early saw only the good part of the run.
		if n.seconds() > 0.95*longest(nodes) {
			results = max(results, (float64(last.Results)-float64(first.Results))/n.seconds())
		}
		allCores += n.rate(cores) * n.seconds() / longest(nodes)
		allBatches += n.rate(batches) * n.seconds() / longest(nodes)
		terms = max(terms, last.Term-min(first.Term, last.Term))
		for _, s := range n.samples[1:] {
			missed += s.Node.Missed
		}
	}
	fmt.Fprintf(w, "For %.0f s, %d nodes took %.3fM results/s in %.0f batches/s, on %.1f cores: %.1f CPU-s per million. Raft's term rose by %d.\n",
		longest(nodes), len(nodes), results/1e6, allBatches, allCores, allCores/results*1e6, terms)
	if missed > 0 {
		fmt.Fprintf(w, "The sampler missed %d events, so some stages look slower than they were.\n", missed)
	}
}

func longest(sources []source) (seconds float64) {
	for _, s := range sources {
		seconds = max(seconds, s.seconds())
	}
	return seconds
}

func writeNodes(w io.Writer, nodes []source, slowness map[string]float64) {
	writeHead(w, "node", "led", "cores", "most GiB", "work's time against twins'", "pressure", "thinned", "batches/s", "half acknowledged in", "99% in", "samples failed")
	for _, n := range nodes {
		led, resident := 0.0, 0
		for _, s := range n.samples {
			resident = max(resident, s.Node.ResidentBytes)
			if s.Node.Leads {
				led++
			}
		}
		against := ""
		if ratio, paired := slowness[n.name]; paired {
			against = fmt.Sprintf("%.2f", ratio)
		}
		writeRow(w, n.name, percent(led/float64(len(n.samples))), fmt.Sprintf("%.2f", n.rate(cores)), fmt.Sprintf("%.1f", float64(resident)/(1<<30)), against,
			fmt.Sprintf("%.2f", n.mean(func(r *timing.Reading) float64 { return r.Pressure })),
			percent(n.mean(func(r *timing.Reading) float64 { return r.Thinned })),
			fmt.Sprintf("%.0f", n.rate(batches)), n.acknowledged(0.5), n.acknowledged(0.99), fmt.Sprint(n.unanswered))
	}
}

func writeWaits(w io.Writer, nodes []source) {
	writeHead(w, "node", "threads awaiting a core", "wake-ups that awaited a thread for "+timing.LongWait.String(), "paused by the collector, ms/s")
	for _, n := range nodes {
		queued := n.rate(func(s *Sample) float64 { return s.Node.QueuedSeconds })
		wakeups := n.rate(func(s *Sample) float64 { return float64(s.Node.Wakeups) })
		long := n.rate(func(s *Sample) float64 { return float64(s.Node.LongWaits) })
		paused := n.rate(func(s *Sample) float64 { return s.Node.Paused.Seconds() })
		writeRow(w, n.name, fmt.Sprintf("%.2f", queued), fmt.Sprintf("%.1f%%", 100*long/cmp.Or(wakeups, 1)), fmt.Sprintf("%.1f", 1e3*paused))
	}
}

// acknowledged returns the least of the node's bounds within which it acknowledged a share of its batches.
func (s *source) acknowledged(share float64) string {
	all := s.rate(batches)
	if all == 0 {
		return ""
	}
	var bound time.Duration
	for _, bucket := range s.samples[0].Node.Acks {
		bound = bucket.Within
		if s.rate(func(sample *Sample) float64 { return countWithin(sample.Node.Acks, bound) }) >= share*all {
			return bound.String()
		}
	}
	return "over " + bound.String()
}

func countWithin(buckets []timing.Bucket, bound time.Duration) (count float64) {
	for _, b := range buckets {
		if b.Within <= bound {
			count = float64(b.Count)
		}
	}
	return count
}

func (s *Sample) machine() *timing.Machine {
	if s.Node != nil {
		return &s.Node.Machine
	}
	return s.Machine
}

func writeMachines(w io.Writer, sources []source) {
	writeHead(w, "machine of", "cores in programs", "in the kernel", "awaiting the disk", "idle", "stolen", "MB/s in", "out", "to disk", "disk busy")
	for _, s := range sources {
		rate := func(counter func(*timing.Machine) float64) float64 {
			return s.rate(func(sample *Sample) float64 { return counter(sample.machine()) })
		}
		coresOf := func(counter func(*timing.Machine) float64) string { return fmt.Sprintf("%.2f", rate(counter)) }
		// Each figure is that of the busiest link or disk.
		var in, out, written, busy float64
		first := s.samples[0].machine()
		for name := range first.Links {
			in = max(in, rate(func(m *timing.Machine) float64 { return float64(m.Links[name].In) }))
			out = max(out, rate(func(m *timing.Machine) float64 { return float64(m.Links[name].Out) }))
		}
		for name := range first.Disks {
			written = max(written, rate(func(m *timing.Machine) float64 { return float64(m.Disks[name].WrittenBytes) }))
			busy = max(busy, rate(func(m *timing.Machine) float64 { return m.Disks[name].BusySeconds }))
		}
		writeRow(w, s.name,
			coresOf(func(m *timing.Machine) float64 { return m.User }),
			coresOf(func(m *timing.Machine) float64 { return m.Kernel }),
			coresOf(func(m *timing.Machine) float64 { return m.IOWait }),
			coresOf(func(m *timing.Machine) float64 { return m.Idle }),
			coresOf(func(m *timing.Machine) float64 { return m.Stolen }),
			megabytes(in), megabytes(out), megabytes(written), percent(busy))
	}
}

func megabytes(bytes float64) string { return fmt.Sprintf("%.1f", bytes/1e6) }
