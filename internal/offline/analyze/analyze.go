// Package analyze runs the cluster's inference over recorded evidence.
package analyze

import (
	"context"
	"time"

	"hopscope/internal/base/progress"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
	"hopscope/internal/offline/collate"
	"hopscope/internal/offline/recording"
)

// Engine is the inference that analyze drives.
type Engine interface {
	Add(b *evidence.Batch, clockOffset time.Duration)
	Cut(now clock.Time) verdict.Answer
}

// Result is what the files held, and what was made of them.
type Result struct {
	Files   []recording.Summary
	History verdict.History
}

// Run reads every file before it infers anything, so a bad line means no result at all.
func Run(ctx context.Context, paths []string, engine Engine, meter *progress.Meter) (*Result, error) {
	records, err := collate.Read(ctx, paths, meter)
	if err != nil {
		return nil, err
	}
	defer records.Close()
	r := startReplay(engine, meter)
	err = records.Each(ctx, "analyzing", func(_ []api.RecordID, packed []byte) error { return r.add(packed) })
	history := r.end()
	if err != nil {
		return nil, err
	}
	return &Result{Files: records.Files, History: history}, nil
}
