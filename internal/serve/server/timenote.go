package server

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
)

// timeNote carries cluster time over a restart of the node. It is of no use once the machine restarts, so it is never synced.
type timeNote struct {
	Median clock.Time   `json:"median"`
	Uptime state.Uptime `json:"uptime"`
}

// The note is written again once it is off by more than noteDrift.
const noteDrift = time.Second

func (n *Node) timeNotePath() string { return filepath.Join(n.config.Ledger.Dir, "UPTIME") }

func (t timeNote) at(uptime state.Uptime) (_ clock.Time, known bool) {
	age, known := uptime.Since(t.Uptime)
	return t.Median.Add(age), known
}

func (n *Node) recallTime() {
	var note timeNote
	if text, err := os.ReadFile(n.timeNotePath()); err != nil || json.Unmarshal(text, &note) != nil {
		return
	}
	if median, known := note.at(n.config.Uptime()); known {
		n.clocks.with(func(k *state.Timekeeper) { k.Recall(median, n.clocks.steady(clock.Now())) })
	}
}

func (n *Node) noteTime(ctx context.Context) {
	var written timeNote
	for more := true; more; {
		more = wait.Sleep(ctx, state.CutInterval)
		note, timed := timeNote{Uptime: n.config.Uptime()}, false
		n.clocks.with(func(k *state.Timekeeper) { note.Median, timed = k.Median(n.clocks.steady(clock.Now())) })
		if was, known := written.at(note.Uptime); !timed || note.Uptime.Boot == "" || known && was.Sub(note.Median).Abs() <= noteDrift {
			continue
		}
		// A disk that fails is the ledger's to report.
		if text, err := json.Marshal(note); err == nil && os.WriteFile(n.timeNotePath(), text, 0o600) == nil {
			written = note
		}
	}
}
