package series

// Rows are only ever added to. So a Route row counts in Sent all that was said of its change, and in Lost the withdrawals.

// Listing is the cell that lists a route change. Earlier releases gave an empty one.
func Listing() *Cell { return &Cell{Sent: 1} }

// Withdrawal is the cell that undoes one Listing.
func Withdrawal() *Cell { return &Cell{Sent: 1, Lost: 1} }

// Withdrawn reports whether a Route row has had all its listings undone.
func (c *Cell) Withdrawn() bool { return c.Lost > 0 && c.Sent <= 2*c.Lost }
