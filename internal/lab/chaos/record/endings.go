package record

import (
	"cmp"
	"slices"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/verdict"
)

// checkEndings finds the verdicts that ended while their faults went on. One that is not read during an outage has not ended.
func (c *checker) checkEndings(judge *score.Judge) {
	var history verdict.History
	listed := 0
	for _, read := range c.answers() {
		// Observe adds no line for a verdict that only vanishes.
		if atS := read.Return.Sub(c.Start).Seconds(); !history.Observe(read.Answer, atS) && len(read.Verdicts) < listed {
			history.End(read.Answer, atS, nil)
		}
		listed = len(read.Verdicts)
	}
	for _, fault := range judge.Score(history.Lines).Faults {
		if fault.FalseAllClear != "" {
			c.find(NoFalseAllClear, c.Start.Add(scenario.Seconds(fault.Event.AtS)), "%s went on, and %s", fault.What, fault.FalseAllClear)
		}
	}
}

// answers returns the reads of verdicts in the order in which the cluster committed them. Of two reads that overlap, the older
// answer may return last, and lack a verdict that has yet to begin. It is dated by the first return that shows it was committed.
// checkOrder finds the reads that go back with no such excuse.
func (c *checker) answers() (reads []Read) {
	for _, read := range c.served {
		if !read.Status {
			reads = append(reads, *read)
		}
	}
	slices.SortStableFunc(reads, func(a, b Read) int { return cmp.Compare(a.Watermark, b.Watermark) })
	for i := len(reads) - 2; i >= 0; i-- {
		reads[i].Return = min(reads[i].Return, reads[i+1].Return)
	}
	return reads
}
