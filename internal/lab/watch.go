package lab

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/client"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

const (
	readEvery     = 100 * time.Millisecond
	progressEvery = 10 * time.Second
)

// Watcher reads a cluster's answers during a scenario, as any client would.
type Watcher struct {
	Scenario *scenario.Scenario
	Client   *client.Client
	// Start is the scenario's second 0.
	Start clock.Time
	// Changed, if set, gets each line of the history. False ends the watch early.
	Changed func(verdict.Line) bool
	Log     *slog.Logger

	// Result gets the history, the time watched and the largest lag.
	Result Result
	last   verdict.Answer
}

func (w *Watcher) elapsed() float64 { return clock.Now().Sub(w.Start).Seconds() }

// Watch reads from the scenario's start to its end.
func (w *Watcher) Watch(ctx context.Context) error {
	// A running cluster may still hold the verdicts of an earlier scenario.
	if clock.Now() < w.Start && w.read(ctx) == nil {
		w.Result.History.Inherit(w.last)
	}
	report, warmS := w.Start.Add(progressEvery), firstEvent(w.Scenario).Seconds()
	for delay := w.Start.Sub(clock.Now()); ; delay = readEvery {
		if !wait.Sleep(ctx, delay) {
			return context.Cause(ctx)
		}
		refusal := w.read(ctx)
		w.Result.Seconds = w.elapsed()
		if warm := &w.Result.Warm; w.Result.Seconds >= warmS && refusal != nil {
			warm.Refused++
		} else if w.Result.Seconds >= warmS {
			warm.Ages = append(warm.Ages, age(w.last.Watermark))
		}
		if refusal == nil && !observe(&w.Result.History, w.last, w.Result.Seconds, w.Changed) || w.Result.Seconds >= w.Scenario.DurationS {
			return nil
		}
		if now := clock.Now(); now > report {
			report = report.Add(progressEvery)
			w.progress(now, refusal)
		}
	}
}

// End closes the history with one more read.
func (w *Watcher) End(ctx context.Context) {
	if err := w.read(ctx); err != nil {
		w.Log.Warn("the last read failed, so the history ends with the one before", "err", err)
	}
	if w.last.Watermark == 0 {
		// No read was ever served, but the status is served without fresh evidence.
		var s api.Status
		if w.Client.Do(ctx, http.MethodGet, api.PathStatus, nil, &s) == nil {
			w.last = verdict.Answer{Watermark: s.Watermark, ResultsCounted: s.ResultsCounted}
		}
	}
	w.Result.History.End(w.last, w.elapsed(), &w.Result.Fleet.Sent)
}

func (w *Watcher) read(ctx context.Context) error {
	var answer verdict.Answer
	if err := w.Client.Do(ctx, http.MethodGet, api.PathVerdicts, nil, &answer); err != nil {
		return err
	}
	w.last = answer
	w.Result.MaxLag = max(w.Result.MaxLag, age(answer.Watermark))
	return nil
}

// age goes by the system's clock, which the cluster follows when it is stepped, and clock.Now does not.
func age(watermark clock.Time) time.Duration { return time.Since(watermark.Std()) }

// observe notes an answer, and reports whether the run should go on.
func observe(h *verdict.History, answer verdict.Answer, atS float64, changed func(verdict.Line) bool) bool {
	return !h.Observe(answer, atS) || changed == nil || changed(h.Lines[len(h.Lines)-1])
}

func (w *Watcher) progress(now clock.Time, refusal error) {
	at := now.Sub(w.Start).Truncate(time.Second)
	if refusal != nil {
		w.Log.Warn("read refused", "at", at, "err", refusal)
		return
	}
	w.Log.Info("running", "at", at, "of", w.Scenario.Duration(),
		"results_counted", w.last.ResultsCounted, "watermark_age", age(w.last.Watermark).Round(time.Millisecond))
}
