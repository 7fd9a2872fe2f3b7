package solve

import "hopscope/internal/model/verdict"

// A large fleet can take so many of a router's replies that no trace shows it together with the next hop, and it passes for silent.
// But an address stands for a link, and the other end of that link is on the router before.

// wayByMate returns the way through a step's last hole, if traces from the step's start show the other end of its last link there.
func (c *court) wayByMate(l verdict.Link) []verdict.Link {
	far := node{Router: c.router(l.Far)}
	if l.HiddenHops == 0 || !l.Far.IsValid() || !far.oneLink() {
		return nil
	}
	first := verdict.Link{Near: l.Near, Far: c.mate(l.Far), HiddenHops: l.HiddenHops - 1}
	if !c.isTraced(first) {
		return nil
	}
	return []verdict.Link{first, {Near: first.Far, Far: l.Far}}
}
