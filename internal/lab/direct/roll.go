package direct

import (
	"fmt"
	"iter"
	"log/slog"
	"sync"
	"time"

	"hopscope/internal/lab/emu"
	"hopscope/internal/model/clock"
)

const (
	// stalledAfter leaves three steps for the news to reach a sender within lateAfter.
	stalledAfter = lateAfter - 75*time.Millisecond
	// lostAfter is when a stalled part's sites are taken to be down, as real ones may be. Their callers
	// then stop setting probes aside, which would otherwise blind them for the rest of the run.
	lostAfter = 5 * time.Second
)

// Absences names the parts that spoilt probes. They count from 1, as shares do.
type Absences struct {
	// Late has the seconds that each spent in stalls of over half a second.
	Late map[int]float64 `json:"late_parts,omitempty"`
	// Lost parts were away for over 5 s, or never finished.
	Lost []int `json:"lost_parts,omitempty"`
}

// roll is what a keeper knows of every part, and the mail for its own.
type roll struct {
	mesh   *Mesh
	keeper int
	now    Clock

	mu      sync.Mutex
	entries []entry
}

type entry struct {
	// stepped is when its slowest lane was last known to be stepped.
	stepped        clock.Time
	mail           []emu.Handover
	late           time.Duration
	lost, finished bool
}

func newRoll(m *Mesh, keeper int, now Clock) *roll {
	r := &roll{mesh: m, keeper: keeper, now: now, entries: make([]entry, m.parts())}
	for i := range r.entries {
		// A part with no agents never calls.
		r.entries[i] = entry{stepped: m.Start, finished: m.Bounds[i] == m.Bounds[i+1]}
	}
	return r
}

// of yields a keeper's parts in order.
func (r *roll) of(keeper int) iter.Seq2[int, *entry] {
	return func(yield func(int, *entry) bool) {
		for part := keeper; part < len(r.entries); part += len(r.mesh.Keepers) {
			if !yield(part, &r.entries[part]) {
				return
			}
		}
	}
}

func (r *roll) keeps(part int) bool {
	return part >= 0 && part < len(r.entries) && r.mesh.keeperOf(part) == r.keeper
}

func (e *entry) stall(now clock.Time) time.Duration {
	if e.finished {
		return 0
	}
	return now.Sub(e.stepped)
}

// hear notes a part's call.
func (r *roll) hear(call *Request) error {
	if !r.keeps(call.Part) {
		return fmt.Errorf("share %d is not this keeper's", call.Part+1)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	e, stepped := &r.entries[call.Part], r.now().Add(-call.Stalled)
	if stall := e.stall(stepped); stall > lateAfter {
		slog.Warn("a part was late", "share", call.Part+1, "at", stepped.Sub(r.mesh.Start).Round(time.Second), "by", stall.Round(time.Millisecond))
		e.late, e.lost = e.late+stall, e.lost || stall > lostAfter
	}
	e.stepped, e.finished = max(e.stepped, stepped), e.finished || call.Finished
	return nil
}

// hearOf notes another keeper's stalls, which are no older than asked.
func (r *roll) hearOf(keeper int, asked clock.Time, stalls []time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range r.of(keeper) {
		if len(stalls) > 0 {
			e.stepped, stalls = asked.Add(-stalls[0]), stalls[1:]
		}
	}
}

func (r *roll) stalls() (each []time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.now()
	for _, e := range r.of(r.keeper) {
		each = append(each, e.stall(now))
	}
	return each
}

// post keeps packets until their parts call. Those for a part that is lost or finished are dropped.
func (r *roll) post(mail []emu.Handover) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.now()
	for _, h := range mail {
		part := r.mesh.partOf(h.Agent)
		if !r.keeps(part) {
			return fmt.Errorf("agent %d is not this keeper's", h.Agent)
		}
		switch e := &r.entries[part]; {
		case e.stall(now) > lostAfter:
			r.giveUp(part)
		case !e.finished:
			e.mail = append(e.mail, h)
		}
	}
	return nil
}

func (r *roll) giveUp(part int) {
	e := &r.entries[part]
	if !e.lost {
		slog.Warn("a part is lost, so its sites are down", "share", part+1, "since", e.stepped.Sub(r.mesh.Start).Round(time.Second))
	}
	e.lost, e.mail = true, nil
}

// news hands over a part's mail, and lists the others that are stalled.
func (r *roll) news(part int) (mail []emu.Handover, stalled []int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.now()
	for other := range r.entries {
		if stall := r.entries[other].stall(now); other != part && stall > stalledAfter && stall <= lostAfter {
			stalled = append(stalled, other)
		}
	}
	mail, r.entries[part].mail = r.entries[part].mail, nil
	return mail, stalled
}

// finished reports whether each of the keeper's parts has finished, or is lost.
func (r *roll) finished() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.now()
	for _, e := range r.of(r.keeper) {
		if !e.finished && e.stall(now) <= lostAfter {
			return false
		}
	}
	return true
}

func (r *roll) close() Absences {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := Absences{Late: map[int]float64{}}
	for part, e := range r.of(r.keeper) {
		if !e.finished {
			r.giveUp(part)
		}
		if e.late > 0 {
			a.Late[part+1] = float64(e.late.Milliseconds()) / 1000
		}
		if e.lost {
			a.Lost = append(a.Lost, part+1)
		}
	}
	return a
}
