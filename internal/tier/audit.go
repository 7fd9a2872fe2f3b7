package tier

import (
	"fmt"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
)

const maxProblems = 20

// Audit replays every shard. It recounts each batch from its records, and checks that the shards give every output in the log.
type Audit struct {
	replay *Replay
	report *api.Audit
	batch  evidence.Batch
}

// ReadAll is the set to read a checkpoint with for an audit.
const ReadAll = everyShard

// NewAudit goes on from a replay of every shard, and keeps its findings in report. They mean nothing once the replay's context has ended.
func NewAudit(replay *Replay, report *api.Audit) *Audit {
	report.Inherited = replay.State.Acknowledged().Results
	return &Audit{replay: replay, report: report}
}

// Apply takes the log's next entry.
func (a *Audit) Apply(index uint64, entry []byte) {
	before := a.replay.State.Acknowledged().Results
	if w := a.replay.Apply(index, entry).Work; w.Batch != nil {
		switch err := evidence.Decode(w.Batch, &a.batch); {
		case err == nil:
			a.report.Batches++
			a.report.Recounted += a.batch.Results()
		case w.Bygone: // The first release took batches that would now be refused.
			a.report.Inherited += a.replay.State.Acknowledged().Results - before
		default:
			a.problem("entry %d: %v", index, err)
		}
	}
	a.report.At = index
}

// Unchecked returns the shards whose outputs it cannot reproduce, as they go back to an earlier release, or to a solver that skipped the log.
func (a *Audit) Unchecked() (set Set) {
	a.replay.Flush()
	for _, c := range a.replay.Copies {
		if c.Listening {
			set |= 1 << c.ID
		}
	}
	return set
}

// Adopt goes on with those shards from a replay of a checkpoint of the last entry applied.
func (a *Audit) Adopt(later *Replay) {
	for _, c := range later.Copies {
		earlier := a.replay.Copies[c.ID]
		c.Agreed, c.Overheard = earlier.Agreed, earlier.Overheard
		a.replay.Copies[c.ID] = c
	}
	a.replay.Errors = append(a.replay.Errors, later.Errors...)
}

// Finish compares the replay with the live state after the same entry.
func (a *Audit) Finish(live state.Summary) {
	a.replay.Flush()
	for _, err := range a.replay.Errors {
		a.problem("%v", err)
	}
	solver := a.replay.Copies[Solver]
	a.report.Reproduced, a.report.Unchecked = solver.Agreed, solver.Overheard
	if total := a.report.Inherited + a.report.Recounted; total != live.Results {
		a.problem("the records add up to %d results, but the node has counted %d", total, live.Results)
	}
	if replayed := a.replay.State.Summary(); replayed != live {
		a.problem("the log leads to %+v, but the node holds %+v", replayed, live)
	}
}

func (a *Audit) problem(format string, args ...any) {
	if len(a.report.Problems) < maxProblems {
		a.report.Problems = append(a.report.Problems, fmt.Sprintf(format, args...))
	}
}
