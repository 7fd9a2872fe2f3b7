package agent

import (
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"time"

	"hopscope/internal/agent/flowfile"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// Flows are saved at most every saveSoonest while they change. Otherwise saveLatest keeps the file well within trustedFor.
const saveSoonest, saveLatest = 10 * time.Second, 5 * time.Minute

// A SaveTimer says when flows are due to be saved. The zero value is ready.
type SaveTimer struct {
	saved   clock.Time
	changed bool
}

// Due takes each batch of the agent, and reports whether to save now.
func (t *SaveTimer) Due(now clock.Time, b *evidence.Batch) bool {
	if t.changed = t.changed || len(b.Flows)+len(b.Traces)+len(b.Retired) > 0; t.saved == 0 {
		t.saved = now
	}
	since := now.Sub(t.saved)
	if since < saveSoonest || since < saveLatest && !t.changed {
		return false
	}
	t.saved, t.changed = now, false
	return true
}

// A Saver is an Uplink that also keeps its core's flows on disk. It writes in the background, so a slow disk delays no probe.
type Saver struct {
	Uplink
	core  *Core
	path  string
	log   *slog.Logger
	timer SaveTimer
	// next holds the state that waits to be written.
	next chan *flowfile.State
	done chan struct{}
}

// KeepFlows restores a new core from the file in a directory, if there is one, and returns the uplink to run it with.
func KeepFlows(core *Core, up Uplink, dir string, log *slog.Logger) *Saver {
	s := &Saver{Uplink: up, core: core, path: filepath.Join(dir, flowfile.Name), log: log, next: make(chan *flowfile.State, 1), done: make(chan struct{})}
	switch saved, err := flowfile.Load(s.path); {
	case err == nil:
		log.Info("going on with the flows of the last start", "flows", core.Restore(saved))
	case !errors.Is(err, fs.ErrNotExist):
		log.Warn("cannot read the flows of the last start; mapping the paths again", "file", s.path, "error", err)
	}
	go s.write()
	return s
}

// Submit passes a batch on, and saves the flows if that is due.
func (s *Saver) Submit(b *evidence.Batch) error {
	if s.timer.Due(s.core.now, b) {
		s.save()
	}
	return s.Uplink.Submit(b)
}

// Close saves the flows a last time. The core must have stopped.
func (s *Saver) Close() {
	s.save()
	close(s.next)
	<-s.done
}

func (s *Saver) save() {
	select {
	case <-s.next:
	default:
	}
	s.next <- s.core.Save()
}

func (s *Saver) write() {
	defer close(s.done)
	failing := false
	for state := range s.next {
		err := flowfile.Save(s.path, state)
		if err != nil && !failing {
			s.log.Warn("cannot save the flows; the next start may have to map the paths again", "error", err)
		}
		failing = err != nil
	}
}
