package host

import (
	"time"

	"hopscope/internal/model/timing"
	"hopscope/internal/tier"
)

// timeItem tells of a cut or an output that the node has just applied. A report is left to the nodes of its shard. It needs mu.
func (h *Host) timeItem(it *tier.Item) {
	switch {
	case it.Cut != nil:
		h.Timed(timing.Event{Stage: timing.Arrived, Cut: it.Cut.Time})
	case it.Output != nil && (it.Output.Shard == tier.Solver || h.runners[it.Output.Shard] != nil):
		h.Timed(timing.Event{Stage: timing.Logged, Shard: it.Output.Shard.String(), Cut: it.Output.Cut})
	}
}

// timeTurn ends a turn that the copy asked for when it had made seq outputs, and then began.
func (r *runner) timeTurn(seq uint64, asked, began time.Time) {
	turn := timing.Spell{Wait: began.Sub(asked), Work: time.Since(began)}
	r.turns.Wait += turn.Wait
	r.turns.Work += turn.Work
	if r.copy.Seq > seq {
		r.host.Timed(timing.Event{Stage: timing.Done, Shard: r.id.String(), Cut: r.copy.Time, Turn: turn, Total: r.turns})
		r.turns = timing.Spell{}
	}
}
