package alias

// To compare two groups takes a step for each of their next hops, and each of those hops may ask for a comparison.
// So past wide hops the answers are remembered, and their cost is held in proportion to the map.
const (
	wide                        = 256
	leastCredit, creditPerSight = 1 << 20, 200
)

// answers holds those to one question about two groups, for as long as neither grows.
type answers map[pairing]bool

type pairing struct {
	x, y   *group
	nx, ny int
}

// ask returns what judge says or has said, or else, with no credit left, the answer that joins nothing.
func (gs *groups) ask(said answers, x, y *group, cautious bool, judge func(x, y *group) bool) bool {
	cost := len(x.out) + len(y.out)
	if cost <= wide {
		return judge(x, y)
	}
	key := pairing{x, y, len(x.members), len(y.members)}
	if answer, known := said[key]; known {
		return answer
	} else if gs.credit < cost {
		return cautious
	}
	gs.credit, said[key] = gs.credit-cost, judge(x, y)
	return said[key]
}
