package engine

import "hopscope/internal/shard/planner"

// Expect spares SetLists the work that p has done, if it is given the same lists.
func (h *Hub) Expect(p *planner.Prepared) { h.centre.Expect(p) }
