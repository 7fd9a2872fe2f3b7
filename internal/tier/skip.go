package tier

import "time"

// longestReplay is the most work that a lost solver repeats. A busy one replays hardly faster than the log grows.
const longestReplay = 5 * time.Second

// MaySkip reports whether a shard can be too costly to replay. Only the solver may skip: the others hold the counts.
func (b *Book) MaySkip(id ID) bool { return id == Solver && b.Inertia() > 0 }

// Skip has a saved solver that is far behind pass over the log up to the next handover, as after an upgrade.
// It keeps its map and routers, and open verdicts go on from their witnesses. It reports whether it will.
func (b *Book) Skip(c *Copy) bool {
	line := &b.Shards[c.ID]
	// Since another generation, the site shards may have started afresh and used its flows' names again.
	if !b.MaySkip(c.ID) || c.Generation != b.Generation || c.Unsound != nil || line.work(line.Cut.Sub(c.Time)) <= longestReplay {
		return false
	}
	c.part(ErrAstray)
	return true
}
