package server

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger/state"
	"hopscope/internal/ledger/store"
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
	content, _ := os.ReadFile(n.timeNotePath()) // A missing note says as little as an unsound one.
	note, err := store.OpenNote[timeNote](content)
	if err != nil {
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
		if os.WriteFile(n.timeNotePath(), store.SealNote(note), 0o600) == nil {
			written = note
		}
	}
}
