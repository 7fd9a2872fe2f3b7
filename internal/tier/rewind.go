package tier

// Rewind has a site shard that the log itself wrecks go on from an earlier copy, without the entries between the two.
// Of the probes that it last reported as held, those that the earlier copy lacks are unplaced. It then listens, until a handover.
// It reports whether there was anything to go on from.
func (c *Copy) Rewind(earlier *Copy, held uint64) bool {
	kept, isSite := (*earlier.core.Load()).(*siteCore)
	lists, err := c.shop.Lists(c.Settings)
	if !isSite || earlier.Unsound != nil || err != nil {
		return false
	}
	kept.setLists(lists)
	kept.shard.Forfeit(held)
	c.core.Store(earlier.core.Load())
	c.part(c.Unsound)
	return true
}
