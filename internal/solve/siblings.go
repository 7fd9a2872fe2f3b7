package solve

// clearedBySiblings is the evidence of the pairs' controls that cross a rival too. They show that the fault lies where each pair parts.
// Among all the rival's flows they may be outweighed by those that other faults hurt.
func (v *view) clearedBySiblings(r *rival) float64 {
	if v.controls == nil {
		v.controls = map[*witness]bool{}
		for _, m := range v.pairs(nil) {
			v.controls[m.control] = true
		}
	}
	gain := 0.0
	for _, c := range r.off {
		gain += c.gain[r.cell] * oneIf(v.controls[c.witness] && c.sure && r.parts[c.part].in > 0.95)
	}
	return -gain - v.Bracket // It is a second try at the same flows.
}

// clearedBySpared is the evidence of the other flows that surely cross a rival, if it is to hurt them all.
// One that suffers may have a fault of its own, and so makes up for little of one that is well.
func (v *view) clearedBySpared(r *rival) float64 {
	if !isEven(r.cell) || r.isEnd() {
		return 0
	}
	gain := 0.0
	for _, c := range r.off {
		gain += min(otherFault, c.gain[r.cell]) * oneIf(c.sure && r.parts[c.part].in > 0.95)
	}
	return -gain - v.Bracket
}
