package state

import (
	"slices"

	"hopscope/internal/model/verdict"
)

// HandOver starts a generation whose engine goes on from this one's, as it was at some other time than that of the committed verdicts.
// It gives keep a test of which of the engine's own verdicts are among them. Those keep their ids, and the rest must be found again.
func (e *Estate) HandOver(generation int, committed []verdict.Verdict, keep func(stands func(*verdict.Verdict) bool)) Estate {
	left, heirs := byID(committed), map[string]ancestor{}
	keep(func(v *verdict.Verdict) bool {
		id := v.ID + e.suffix()
		if was, isHeir := e.Heirs[v.ID]; isHeir {
			id = was.ID
		}
		now := left[id]
		if now == nil || now.Claim() != v.Claim() {
			return false
		}
		heirs[v.ID] = ancestor{ID: id, Since: now.Since}
		delete(left, id)
		return true
	})
	next := NewEstate(generation, slices.DeleteFunc(slices.Clone(committed), func(v verdict.Verdict) bool { return left[v.ID] == nil }))
	next.Heirs = heirs
	return next
}
