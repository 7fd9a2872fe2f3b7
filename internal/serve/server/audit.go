package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/tier"
)

const (
	auditProgressEvery = time.Second
	auditTries         = 10
	auditRetry         = 300 * time.Millisecond
)

// audit checks and repairs this node's files, replays its raw log into a fresh state
// machine, and compares the outcome with the live one. It streams its progress.
func (n *Node) audit(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	if _, err := n.ReadAs(r.Context(), caller); err != nil {
		return err
	}
	end, err := n.auditing.begin(r.Context())
	if err != nil {
		return err
	}
	defer end()
	defer n.ledger.Hold()()
	setContentType(w, contentLines)
	report := api.Audit{Node: n.Addr()}
	var shown time.Time
	progress := func() {
		if time.Since(shown) >= auditProgressEvery {
			shown = time.Now()
			writeLine(w, report)
			// The work until the next line may take any time, and a deadline that passed would end the request.
			extend(w, time.Time{})
		}
	}
	progress()
	n.auditFiles(r.Context(), &report, progress)
	if !r.URL.Query().Has(api.ChecksumsOnly) {
		n.auditLog(r.Context(), &report, progress)
	}
	report.Done = true
	writeLine(w, report)
	return nil
}

func (n *Node) auditLog(ctx context.Context, report *api.Audit, progress func()) {
	ctx, stop := n.whileMemoryLasts(ctx)
	defer stop()
	start := *report
	err := n.recount(ctx, report, progress)
	// A disk that is short of room is trimmed even during an audit. What is left is quicker to read.
	for tries := 1; errors.Is(err, ledger.ErrTrimmed) || errors.Is(err, ledger.ErrNoCheckpoint); tries++ {
		if tries == auditTries || !wait.Sleep(ctx, auditRetry) {
			break
		}
		*report = start
		err = n.recount(ctx, report, progress)
	}
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, errNoMemory) {
		report.Problems = append(report.Problems, fmt.Sprintf("cannot replay every shard: %v; audit a node with more, or check only the files with --checksums-only", cause))
	} else if err != nil {
		report.Problems = append(report.Problems, fmt.Sprintf("cannot read the log: %v", err))
	}
	if differed := n.host.Differed(); differed > 0 {
		report.Problems = append(report.Problems, fmt.Sprintf("copies of shards on this node have differed from the log %d times", differed))
	}
}

// recount replays all of the log that the node keeps now.
func (n *Node) recount(ctx context.Context, report *api.Audit, progress func()) error {
	n.applying.Lock()
	report.To = n.applied
	live := n.state.Summary()
	n.applying.Unlock()
	checkpoints := n.ledger.Checkpoints()
	if report.RawFrom = n.ledger.Status().Disk.First; report.RawFrom > 1 {
		report.From = n.ledger.OldestCheckpoint()
	}
	start := *report
	replay, err := n.replay(ctx, report, progress)
	for _, later := range checkpoints {
		if errors.Is(err, ledger.ErrCorrupt) && len(start.Damage) > 0 && later > start.From && later <= start.To {
			start.From = later
			*report = start
			replay, err = n.replay(ctx, report, progress)
		}
	}
	if err != nil {
		return err
	}
	replay.Finish(live)
	return ctx.Err()
}

// auditFiles checks every stored byte, also of evidence that is too old to replay.
func (n *Node) auditFiles(ctx context.Context, report *api.Audit, progress func()) {
	checked := func(bytes int64) {
		report.Checked += bytes
		progress()
	}
	repaired, left := n.archive.Check(ctx, checked)
	for _, damage := range repaired {
		report.Repaired = append(report.Repaired, fmt.Sprintf("%s: %v", n.archive.Path, damage))
	}
	for _, damage := range left {
		report.Problems = append(report.Problems, fmt.Sprintf("%s: %v, and has not been copied from another node", n.archive.Path, damage))
	}
	for _, damage := range n.scrub(ctx, checked) {
		if damage.Unrepaired == nil {
			report.Repaired = append(report.Repaired, damage.Cause.Error())
		} else {
			report.Damage = append(report.Damage, api.Damage{From: damage.From, Text: fmt.Sprintf("%v; %v", damage.Cause, damage.Unrepaired)})
		}
	}
}

func (n *Node) replay(ctx context.Context, report *api.Audit, progress func()) (*tier.Audit, error) {
	saved, err := n.host.ReplayCheckpoint(ctx, report.From, tier.ReadAll)
	if err != nil {
		return nil, err
	}
	replay := tier.NewAudit(saved, report)
	at := report.From
	readTo := func(end uint64) error {
		from := at + 1
		at = end
		return n.host.ReadLog(ctx, from, end, func(index uint64, entry []byte) error {
			replay.Apply(index, entry)
			progress()
			return nil
		})
	}
	for _, index := range n.ledger.Checkpoints() {
		if index <= at || index > report.To {
			continue
		}
		if err := readTo(index); err != nil {
			return nil, err
		}
		if unchecked := replay.Unchecked(); unchecked != 0 {
			// A damaged one is reported with the files.
			if saved, err := n.host.ReplayCheckpoint(ctx, index, unchecked); err == nil {
				replay.Adopt(saved)
			}
		}
	}
	return replay, readTo(report.To)
}
