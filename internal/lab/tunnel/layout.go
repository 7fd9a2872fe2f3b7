package tunnel

import (
	"encoding/json"
	"fmt"
	"hash/fnv"
	"slices"

	"hopscope/internal/lab/scenario"
)

// layout says which process hosts what. Every process works out the same one.
type layout struct {
	// routers and agents give each one's process.
	routers, agents []int
	// neighbours lists the processes that each one has links to.
	neighbours [][]int
	// fingerprint catches processes that were given different scenarios or peers.
	fingerprint uint64
}

func newLayout(sc *scenario.Scenario, processes int) (*layout, error) {
	if processes < 1 || processes > max(len(sc.Routers), 1) {
		return nil, fmt.Errorf("%d router processes cannot share %d routers", processes, len(sc.Routers))
	}
	ids := sc.RouterIndex()
	neighbours := make([][]int, len(sc.Routers))
	for i := range sc.Links {
		a, b := int(ids[sc.Links[i].A]), int(ids[sc.Links[i].B])
		neighbours[a], neighbours[b] = append(neighbours[a], b), append(neighbours[b], a)
	}
	l := &layout{routers: partition(neighbours, processes), neighbours: make([][]int, processes)}
	for router, process := range l.routers {
		for _, other := range neighbours[router] {
			if next := l.routers[other]; next != process && !slices.Contains(l.neighbours[process], next) {
				l.neighbours[process] = append(l.neighbours[process], next)
			}
		}
	}
	for i := range sc.Sites {
		process := l.routers[ids[sc.Sites[i].Router]]
		l.agents = append(l.agents, slices.Repeat([]int{process}, len(sc.Sites[i].Agents))...)
	}
	var err error
	l.fingerprint, err = Fingerprint(sc, processes)
	return l, err
}

// Fingerprint tells apart scenarios, and numbers of processes that share one.
func Fingerprint(sc *scenario.Scenario, processes int) (uint64, error) {
	hash := fnv.New64a()
	// The file's own form leaves out the fields that a scenario does not use, so a release that adds one keeps its fingerprints.
	err := json.NewEncoder(hash).Encode([]any{sc.Seed, sc.Routers, sc.Links, sc.Sites, len(sc.Prefixes), append([]scenario.Event{}, sc.Events...), processes})
	return hash.Sum64(), err
}

// fingerprintOf lets each process check that it is the one that a sender took it for.
func (l *layout) fingerprintOf(process int) uint64 { return l.fingerprint + uint64(process) }

// partition grows connected regions from evenly spaced routers, each taking
// one router in turn. Paths then mostly stay in a process for several hops.
func partition(neighbours [][]int, parts int) []int {
	const unowned = -1
	count := len(neighbours)
	owners := slices.Repeat([]int{unowned}, count)
	frontiers := make([][]int, parts)
	for part := range min(parts, count) {
		frontiers[part] = []int{part * count / parts}
	}
	grow := func(part int) bool {
		for len(frontiers[part]) > 0 {
			router := frontiers[part][0]
			if frontiers[part] = frontiers[part][1:]; owners[router] == unowned {
				owners[router] = part
				frontiers[part] = append(frontiers[part], neighbours[router]...)
				return true
			}
		}
		return false
	}
	for next := 0; next < count; {
		grew := false
		for part := range parts {
			grew = grow(part) || grew
		}
		for next < count && owners[next] != unowned {
			next++
		}
		if !grew {
			// The rest lies on islands.
			frontiers[next%parts] = []int{next}
		}
	}
	return owners
}
