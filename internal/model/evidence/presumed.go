package evidence

import "time"

// Presumed dates a batch whose age is not proved, for the map and the links' totals alone.
// Its times plus Offset are taken for the cluster's, though they may be up to Doubt later.
type Presumed struct {
	// Unproved is false in the zero value, which presumes nothing.
	Unproved      bool
	Offset, Doubt time.Duration
}
