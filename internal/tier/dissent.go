package tier

import (
	"errors"
	"fmt"
)

// A copy that has not reproduced an output in the log may be the sound one. So it dissents: it listens, and keeps its own
// output. A third copy, rebuilt from a checkpoint and the log, decides. If that seconds it, a handover overrules the others.

var (
	// ErrDiffers means that a copy has not reproduced what its twin put in the log.
	ErrDiffers = errors.New("the copy differs from the log")
	// ErrOverruled means that two other copies have agreed against this one.
	ErrOverruled = errors.New("the copy has put in the log what its twin and a replay do not give")
)

// compare can count on the copy's own output: whatever led to the twin's came earlier in the log.
func (c *Copy) compare(logged *Output) error {
	var own *Output
	if len(c.Outbox) > 0 {
		own = c.Outbox[0].Output
	}
	if own == nil || !own.same(logged) {
		c.disputed = own
		c.part(fmt.Errorf("%v at %v: %w", c.ID, logged.Cut.Std(), ErrDiffers))
		return c.Unsound
	}
	c.Outbox, c.Agreed = append([]Offer(nil), c.Outbox[1:]...), c.Agreed+1
	return nil
}

// Dissents reports whether the copy has differed from the log, and counted all of it since.
func (c *Copy) Dissents() bool { return c.Listening && errors.Is(c.Unsound, ErrDiffers) }

// Seconds reports whether the copy has differed from the log just as another has.
func (c *Copy) Seconds(other *Copy) bool {
	return c.Dissents() && c.disputed != nil && other.disputed != nil && c.disputed.same(other.disputed)
}
