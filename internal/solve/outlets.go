package solve

// mayBeKnownLink reports whether other traces show routers in a step's holes. It may then begin with any link that leads to them.
func (v *view) mayBeKnownLink(x crossing) bool {
	return len(v.waysBetween(bounds{x.witness, x.within}.link())) > 0
}
