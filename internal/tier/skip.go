package tier

import (
	"encoding/gob"
	"io"
	"time"

	"github.com/klauspost/compress/s2"
)

// longestReplay is the most work that a lost solver repeats. A busy one replays hardly faster than the log grows.
const longestReplay = 5 * time.Second

// MaySkip reports whether a shard can be too costly to replay. Only the solver may skip: the others hold the counts.
func (b *Book) MaySkip(id ID) bool { return id == Solver && b.Inertia() > 0 }

func (b *Book) skips(id ID, at *position) bool {
	line := &b.Shards[id]
	// Since another generation, the site shards may have started afresh and used its flows' names again.
	behind := at.Generation == b.Generation && at.Seq < line.Seq
	// A copy has no time until its first ruling in a generation.
	return b.MaySkip(id) && behind && at.Time != 0 && line.work(line.Cut.Sub(at.Time)) > longestReplay
}

// WouldSkip is Skip's answer for a copy that is still packed. It reads only the start.
func (b *Book) WouldSkip(id ID, snapshot io.Reader) bool {
	var at position
	return gob.NewDecoder(s2.NewReader(snapshot)).Decode(&at) == nil && b.skips(id, &at)
}

// Skip has a solver that is far behind pass over the log up to the next handover, as after an upgrade.
// It keeps its map and routers, and open verdicts go on from their witnesses. It reports whether it will.
func (b *Book) Skip(c *Copy) bool {
	if c.Unsound != nil || !b.skips(c.ID, &c.position) {
		return false
	}
	c.part(ErrAstray)
	return true
}
