package solve

import (
	"slices"

	"hopscope/internal/model/verdict"
)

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

func (v *view) addWayByMate(c *claim, l verdict.Link) {
	for _, step := range v.wayByMate(l) {
		c.list(v.atlas, step)
	}
}

// awaitLimitedRouters holds a claim back, and has its holes asked again, if any of some links may hide such a router.
func (v *view) awaitLimitedRouters(c *claim, links ...verdict.Link) {
	if v.Live && slices.ContainsFunc(links, v.hidesLimitedRouter) {
		c.unfilled, c.askHoles = true, true
	}
}

// hidesLimitedRouter reports whether a link's holes may be a router that is short of replies, and no trace shows the way through it.
// Other sites' traces then show that router just before the far address, or at the other end of its link. They count even if they have faded.
func (v *view) hidesLimitedRouter(l verdict.Link) bool {
	far := node{Router: v.router(l.Far)}
	// An address that stands for a whole router says little of the one before it. But two silent routers in a row are rare.
	if l.HiddenHops == 0 || l.HiddenHops == 1 && !far.oneLink() || !l.Far.IsValid() {
		return false
	}
	mate := v.mate(l.Far)
	limited := far.oneLink() && !v.gauges.into(mate).empty() && v.hasLimit(mate)
	for in := range v.gauges.into(l.Far).all {
		limited = limited || int(in.Step.Gap) < l.HiddenHops && v.hasLimit(in.Step.Near)
	}
	return limited && len(v.waysBetween(l))+len(v.wayByMate(l)) == 0
}
