package tier

import (
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"
)

// One release cannot reproduce another's outputs. So a copy only listens to an earlier release's entries: a site shard
// counts them, and the solver skips them. The first entry of this release is a handover, a birth at which all keep what they know.
//
// Twins that began from different snapshots of that release may know slightly different things. They have different
// lineages, and the first to speak in a generation leads it. The other loads from its twin, and listens meanwhile:
// should the twin be lost, one more handover lets it lead.

// ErrAstray means that a copy has counted all of the log, but cannot follow on from its shard's outputs there.
var ErrAstray = errors.New("the copy is not the one that the other shards have heard")

// branch sets the copy apart from those of its lineage that have not branched in the same way.
func (p *position) branch(by uint64) {
	p.Lineage = max(1, xxhash.Sum64(binary.AppendUvarint(binary.AppendUvarint(nil, p.Lineage), by)))
}

// listen ends the copy's part in its generation.
func (p *position) listen() { p.Listening, p.Outbox = true, nil }

// stray is listen for a copy that its generation needs.
func (c *Copy) stray() {
	c.listen()
	c.Unsound = cmp.Or(c.Unsound, ErrAstray)
}

// part is stray for a copy that is no longer like its twins.
func (c *Copy) part(why error) {
	c.branch(c.Index)
	c.listen()
	c.Unsound = why
}

// Expect is for a copy that has taken all that leads to an output which the log lacks. If it has no such output, it is astray.
func (c *Copy) Expect(seq uint64) {
	if c.Unsound == nil && !c.Listening && (len(c.Outbox) == 0 || c.Outbox[0].Output.Seq != seq) {
		c.part(ErrAstray)
	}
}

// Leads reports whether an output is known to be of the lineage that the log has heard.
func (l *Line) Leads(o *Output) bool { return l.Lineage == o.Lineage }
