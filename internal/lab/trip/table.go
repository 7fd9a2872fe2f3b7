package trip

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"gonum.org/v1/gonum/stat"

	"hopscope/internal/model/clock"
)

// Write prints, in Markdown, where the time went in a period.
func (r *Run) Write(w io.Writer, from, to clock.Time) error {
	nodes, machines := r.sources(from, to)
	if len(nodes) == 0 {
		return errors.New("no node was sampled twice in that period")
	}
	all := r.courses()
	cuts := all.cuts(from, to)
	var passages []passage
	for _, cut := range cuts {
		if p, whole := all.passage(cut); whole {
			passages = append(passages, p)
		}
	}
	writeLoad(w, nodes)
	fmt.Fprintf(w, "There were %d cuts. The samples follow %d of them to a ruling.\n", len(cuts), len(passages))
	writeStages(w, cuts, passages, nodes)
	slowness := all.slowness(from, to)
	if len(passages) > 0 {
		writeShards(w, passages)
		writeLast(w, passages, slowness)
	}
	writeNodes(w, nodes, slowness)
	writeWaits(w, nodes)
	writeMachines(w, slices.Concat(nodes, machines))
	return nil
}

func writeStages(w io.Writer, cuts []clock.Time, passages []passage, nodes []source) {
	writeHead(w, "seconds", "p50", "p90", "p99", "mean")
	var gaps, ages []float64
	for i := 1; i < len(cuts); i++ {
		gaps = append(gaps, cuts[i].Sub(cuts[i-1]).Seconds())
	}
	writeSpread(w, "between cuts", gaps)
	stage := func(name string, took func(*passage) time.Duration) {
		var values []float64
		for i := range passages {
			values = append(values, took(&passages[i]).Seconds())
		}
		writeSpread(w, name, values)
	}
	stage("cut to half of the site shards", func(p *passage) time.Duration { return p.by(0.5).At().Sub(p.cut) })
	stage("cut to 90% of them", func(p *passage) time.Duration { return p.by(0.9).At().Sub(p.cut) })
	stage("cut to the last", func(p *passage) time.Duration { return p.by(1).At().Sub(p.cut) })
	stage("cut to all reports in the log", func(p *passage) time.Duration { return p.reported.Sub(p.cut) })
	stage("the reports' wait for the solver", func(p *passage) time.Duration { return max(0, p.ruling.At().Sub(p.reported)-p.ruling.Turn.Work) })
	stage("the solver's step", func(p *passage) time.Duration { return p.ruling.Total.Work })
	stage("cut to ruling", func(p *passage) time.Duration { return p.ruling.At().Sub(p.cut) })
	stage("cut to the ruling in the log", func(p *passage) time.Duration { return p.logged.Sub(p.cut) })
	for _, n := range nodes {
		for _, s := range n.samples {
			ages = append(ages, s.Node.WatermarkAge.Seconds())
		}
	}
	writeSpread(w, "watermark's age", ages)
}

func writeSpread(w io.Writer, name string, values []float64) {
	if len(values) == 0 {
		return
	}
	slices.Sort(values)
	at := func(share float64) string { return seconds(values[rank(share, len(values))]) }
	writeRow(w, name, at(0.5), at(0.9), at(0.99), seconds(stat.Mean(values, nil)))
}

// rank is the index of the value by which a share of n sorted ones have come.
func rank(share float64, n int) int { return max(0, int(math.Ceil(share*float64(n)))-1) }

func seconds(s float64) string { return fmt.Sprintf("%.3f", s) }

func percent(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }

func writeHead(w io.Writer, names ...string) {
	fmt.Fprintln(w)
	writeRow(w, names...)
	writeRow(w, slices.Repeat([]string{"---"}, len(names))...)
}

func writeRow(w io.Writer, cells ...string) { fmt.Fprintf(w, "| %s |\n", strings.Join(cells, " | ")) }
