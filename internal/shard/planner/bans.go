package planner

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/plan"
)

// banBits of an assignment's version name its do-not-probe list, so any version shows which list its agent holds.
const banBits uint64 = 1<<64 - 1<<36

// bans is the do-not-probe list. It joins an assignment as that is served, so it waits for no turn or deal.
type bans struct {
	prefixes []netip.Prefix
	digest   uint64
}

// keepForbidden digests the list once for all agents, since it may have millions of entries.
func (p *Planner) keepForbidden(prefixes []netip.Prefix) {
	b := bans{prefixes: prefixes}
	for some := range slices.Chunk(prefixes, 1<<12) {
		b.digest = pair(b.digest, plan.Digest(plan.Update{Assignment: &plan.Assignment{Forbidden: some}}))
	}
	p.forbidden.Store(b)
}

func (p *Planner) bans() bans {
	b, _ := p.forbidden.Load().(bans)
	return b
}

func (b bans) mark(version uint64) uint64 { return version&^banBits | b.digest&banBits }

func (b bans) on(part plan.Assignment) *plan.Assignment {
	part.Version, part.Forbidden = b.mark(part.Version), b.prefixes
	return &part
}

// forUnplanned gives the list, if it lacks it, to a start that is not the one planned for, such as a copy under the same name.
// One with no plan yet has just started, and is about to get its own. Any other assignment would end the flows that it has kept.
func (b bans) forUnplanned(planned *plan.Assignment, have uint64) *plan.Assignment {
	if have == 0 || have == b.mark(have) {
		return nil
	}
	return b.on(*planned)
}
