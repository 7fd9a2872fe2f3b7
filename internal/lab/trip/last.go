package trip

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// part is one of the spans that add up to the time from a cut to a report.
type part struct {
	name string
	// cause is why a shard was last, if this is where it lost most against the others.
	cause string
	took  func(report, *passage) time.Duration
}

const moreWork = "had more work"

var parts = []part{
	{"the cut's way to its node", "got the cut late", func(r report, p *passage) time.Duration { return r.arrived.Sub(p.cut) }},
	{"behind its earlier turns", "was behind with earlier work", func(r report, _ *passage) time.Duration {
		return r.At().Sub(r.arrived) - r.Turn.Wait - r.Turn.Work
	}},
	{"waiting for a core", "waited for a core", func(r report, _ *passage) time.Duration { return r.Turn.Wait }},
	{"its last turn", moreWork, func(r report, _ *passage) time.Duration { return r.Turn.Work }},
}

var totals = []part{
	{name: "all its work since the cut before", took: func(r report, _ *passage) time.Duration { return r.Total.Work }},
	{name: "all its waits for a core", took: func(r report, _ *passage) time.Duration { return r.Total.Wait }},
}

// usual is the mean over the reports up to the 90%.
func (part *part) usual(p *passage) float64 {
	reports, sum := p.reports[:rank(0.9, len(p.reports))+1], 0.0
	for _, r := range reports {
		sum += part.took(r, p).Seconds()
	}
	return sum / float64(len(reports))
}

func writeShards(w io.Writer, passages []passage) {
	writeHead(w, "a site shard, mean seconds", "up to the 90%", "the last")
	for _, part := range slices.Concat(parts, totals) {
		var usual, last float64
		for i := range passages {
			p := &passages[i]
			usual += part.usual(p)
			last += part.took(p.by(1), p).Seconds()
		}
		cuts := float64(len(passages))
		writeRow(w, part.name, seconds(usual/cuts), seconds(last/cuts))
	}
}

func writeLast(w io.Writer, passages []passage, slowness map[string]float64) {
	shards, nodes, causes := map[string]int{}, map[string]int{}, map[string]int{}
	for i := range passages {
		last := passages[i].by(1)
		shards[last.Shard]++
		nodes[last.node]++
		causes[whyLast(&passages[i], slowness[last.node])]++
	}
	writeHead(w, "the last", "share of cuts")
	writeRow(w, "shard", commonest(shards, len(passages)))
	writeRow(w, "node", commonest(nodes, len(passages)))
	writeRow(w, "why", commonest(causes, len(passages)))
}

func whyLast(p *passage, slowness float64) string {
	last := p.by(1)
	excess := func(part part) float64 { return part.took(last, p).Seconds() - part.usual(p) }
	worst := slices.MaxFunc(parts, func(a, b part) int { return cmp.Compare(excess(a), excess(b)) })
	if worst.cause == moreWork && slowness > 1 {
		lostToMachine := last.Turn.Work.Seconds() * (1 - 1/slowness)
		if lostToMachine > excess(worst)/2 {
			return "ran on a slower machine"
		}
	}
	return worst.cause
}

func commonest(counts map[string]int, of int) string {
	const shown = 5
	names := slices.Sorted(maps.Keys(counts))
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(counts[b], counts[a]) })
	var cells []string
	for _, name := range names[:min(shown, len(names))] {
		cells = append(cells, fmt.Sprint(name, " ", percent(float64(counts[name])/float64(of))))
	}
	return strings.Join(cells, ", ")
}
