package record

import (
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/verdict"
)

// checkEndings finds the verdicts that ended while their faults went on. One that is not read during an outage has not ended.
func (c *checker) checkEndings(judge *score.Judge) {
	var history verdict.History
	listed := 0
	for _, read := range c.served {
		if read.Status {
			continue
		}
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
