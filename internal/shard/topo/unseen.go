package topo

import (
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

// MayHaveMoved reports whether a trace that kept a flow's path can hide a move: a guessed hop
// was withdrawn, or a hole was filled with a link that other flows have just moved onto.
func (m *Map) MayHaveMoved(path, before *Path, at clock.Time) bool {
	const lately = time.Minute
	return path.Len < before.Len || slices.ContainsFunc(path.Links(), func(l LinkID) bool {
		joined := m.Links[l].Joined
		return joined != 0 && at.Sub(joined) < lately && !slices.Contains(before.Links(), l)
	})
}

// Renew takes a flow's path for a new one.
func (m *Map) Renew(id FlowID, at clock.Time) { m.edit(id).Since = at }
