package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"hopscope/internal/lab"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
)

// historyFlag is shared by the commands that follow a scenario's verdicts.
type historyFlag struct {
	History string `placeholder:"FILE" help:"Write the verdict history here, and not to standard output."`
}

// score runs the scenario in file, writes the history and reports on it.
func (f historyFlag) score(ctx context.Context, file string, run func(context.Context, *scenario.Scenario) (*lab.Result, error)) error {
	sc, err := scenario.Load(file)
	if err != nil {
		return err
	}
	for _, warning := range sc.Warnings {
		slog.Warn(warning)
	}
	out := os.Stdout
	if f.History != "" {
		// A path that cannot be written should fail before the run, not after it.
		if out, err = os.Create(f.History); err != nil {
			return err
		}
		defer out.Close()
	}
	result, err := run(ctx, sc)
	if result != nil {
		err = errors.Join(err, result.History.Write(out))
	}
	if err != nil {
		return err
	}
	result.WriteFigures(os.Stderr)
	scored, err := score.NewJudge(sc).ScoreUntil(ctx, result.History.Lines)
	if err != nil {
		return err
	}
	return errors.Join(scored.Write(os.Stderr), result.Err())
}

func printNews(line verdict.Line) bool {
	for _, v := range line.News {
		fmt.Fprintf(os.Stderr, "%7.1f s  %s\n", line.AtS, report.Verdict(&v))
	}
	return true
}
