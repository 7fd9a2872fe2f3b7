package main

import (
	"context"
	"fmt"
	"os"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
)

type labScoreCommand struct {
	Scenario  string `arg:"" type:"existingfile" help:"The scenario that was run."`
	History   string `arg:"" type:"existingfile" help:"Its verdict history, from lab run --history or analyze --json."`
	NoMirrors bool   `help:"Agents did not trace each other, so only traces to targets show links."`
	JSON      bool   `help:"Print the summary and every fault and claim as JSON."`
}

func (c *labScoreCommand) Run(ctx context.Context) error {
	sc, err := scenario.Load(c.Scenario)
	if err != nil {
		return err
	}
	history, err := score.LoadHistory(c.History)
	if err != nil {
		return err
	}
	judge := score.NewJudge(sc)
	judge.NoMirrors = c.NoMirrors
	report, err := judge.ScoreUntil(ctx, history)
	if err != nil {
		return err
	}
	summary := report.Summary()
	if c.JSON {
		err = printJSON(struct {
			Summary score.Summary `json:"summary"`
			score.Report
		}{summary, report})
	} else {
		err = report.Write(os.Stdout)
	}
	if err == nil && summary.Errors() > 0 {
		err = fmt.Errorf("%d false blame, %d false all-clear, %d faults not named in time", summary.FalseBlame, summary.FalseAllClear, summary.Faults-summary.InTime)
	}
	return err
}
