package ceiling

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"

	"hopscope/internal/base/parallel"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/evidence"
)

// The planner's figures, from docs/planning.md and docs/agent.md.
const (
	targetsPerRate = 0.54
	flowsPerRate   = 0.66
	peerSites      = 8
	heavyWeight    = 8

	steadyShare = 0.92
	evenShare   = 0.10
	weightShare = 0.15
	peerShare   = 0.03

	thickGoal, thinGoal = 300, 40
	thickTraffic        = 0.00005

	targetCap = 160
	limitUse  = 0.6

	reflectPort = 8620
)

// assign returns each agent's targets and peers.
func (w *Fleet) assign() [][]int32 {
	prefixes, random := len(w.Scenario.Prefixes), w.dice(1)
	room := max(1, int(targetsPerRate*w.rate))
	sites := make([][]int32, len(w.Scenario.Sites))
	for i, a := range w.agents {
		sites[a.site] = append(sites[a.site], int32(i))
	}
	sites = slices.DeleteFunc(sites, func(agents []int32) bool { return agents == nil })
	var heavy []int
	var upTo []float32
	sum := float32(0)
	for t := range prefixes {
		if share := w.targets[t].share; share*float32(prefixes) >= heavyWeight {
			sum += share
			heavy, upTo = append(heavy, t), append(upTo, sum)
		}
	}
	deck, dealt := random.Perm(prefixes), 0
	lists := make([][]int32, len(w.agents))
	for s, agents := range sites {
		space := room * len(agents)
		var watched []int
		if space >= prefixes {
			for _, t := range random.Perm(prefixes) {
				if watched = append(watched, t); space >= 2*prefixes && len(agents) > 1 {
					watched = append(watched, t)
				}
			}
		}
		for draws := 0; space < prefixes && len(watched) < space; draws++ {
			if heavy != nil && draws < space/10 {
				x := random.Float32() * sum
				watched = append(watched, heavy[sort.Search(len(upTo)-1, func(i int) bool { return upTo[i] >= x })])
			} else {
				watched, dealt = append(watched, deck[dealt%prefixes]), dealt+1
			}
		}
		for i, t := range watched {
			a := agents[i%len(agents)]
			lists[a] = append(lists[a], int32(t))
		}
		for _, a := range agents {
			others := slices.DeleteFunc(random.Perm(len(sites)), func(other int) bool { return other == s })
			for _, other := range others[:min(peerSites, len(others))] {
				lists[a] = append(lists[a], int32(prefixes)+sites[other][random.IntN(len(sites[other]))])
			}
		}
	}
	return lists
}

// plan gives every agent its flows, and every far agent the ways back.
func (w *Fleet) plan() {
	lists := w.assign()
	own := make([][]*flow, len(w.agents))
	parallel.Each(w.cores, len(w.agents), func(_, a int) { own[a] = w.cover(int32(a), lists[a]) })
	backs := make([][]*flow, len(w.agents))
	for _, f := range slices.Concat(own...) {
		if far := w.targets[f.target].agent; far != none {
			backs[far] = append(backs[far], f)
		}
	}
	walker := w.calm.Walker()
	for a := range own {
		part := &w.parts[w.agents[a].site%partCount]
		*part = append(*part, own[a]...)
		for _, f := range backs[a] {
			if back := w.newFlow(walker, int32(a), int32(len(w.Scenario.Prefixes))+f.agent, f.tuple.Mirror()); back != nil {
				back.mirrors, *part = f, append(*part, back)
			}
		}
	}
	w.eachFlow(func(f *flow) { w.targets[f.target].flows++ })
}

// newFlow returns nil unless the tuple's destination answers.
func (w *Fleet) newFlow(walker *emu.Walker, a, target int32, tuple evidence.Flow) *flow {
	if !tuple.Src.IsValid() {
		return nil
	}
	var it emu.Itinerary
	if walker.Itinerary(start, tuple, 0, &it); it.From != tuple.Dst {
		return nil
	}
	return &flow{agent: a, target: target, tuple: tuple, peer: w.targets[target].agent != none, out: it.Legs[0].Arcs}
}

// cover gives an agent a flow to each target that answers, and then those that show it a new link.
func (w *Fleet) cover(a int32, targets []int32) []*flow {
	walker, random := w.calm.Walker(), w.dice(100+1<<32+uint64(a))
	var flows []*flow
	seen := map[[2]int32]bool{}
	slices.Sort(targets)
	for _, target := range slices.Compact(targets) {
		for _, proto := range []evidence.Proto{evidence.TCP, evidence.ICMP, evidence.UDP} {
			if f := w.newFlow(walker, a, target, w.tuple(a, target, proto, random)); f != nil {
				flows = append(flows, f)
				w.showsNews(f.out, seen)
				break
			}
		}
	}
	// The product closes a set of next hops when one more is ruled out at 99%, over all targets together.
	first, tries := len(flows), max(3, min(48, 1200/max(1, len(flows))))
	var steps []emu.Step
	var arcs []int32
	for _, i := range random.Perm(first) {
		target := flows[i].target
		for misses := 0; misses < tries && len(flows) < max(first+first/6, int(flowsPerRate*w.rate)); misses++ {
			tuple := w.tuple(a, target, flows[i].tuple.Proto, random)
			steps, _ = w.calm.Path(start, tuple, steps[:0])
			arcs = arcs[:0]
			for _, step := range steps {
				if arcs = append(arcs, 2*step.Link); step.Back {
					arcs[len(arcs)-1]++
				}
			}
			if !w.showsNews(arcs, seen) {
				continue
			}
			if f := w.newFlow(walker, a, target, tuple); f != nil {
				flows, misses = append(flows, f), -1
			}
		}
	}
	return flows
}

// showsNews notes the links of a path as traces tell them apart, and reports whether any is new.
func (w *Fleet) showsNews(arcs []int32, seen map[[2]int32]bool) (news bool) {
	routers, near := w.Scenario.Routers, int32(none)
	for _, arc := range arcs {
		far := w.receiver(arc)
		r := &routers[far]
		if r.Silent || r.Tunnel || routers[w.receiver(arc^1)].Balance == scenario.PerPacket {
			continue
		}
		if r.ReplyAddr.IsValid() || r.ReplyFrom == scenario.Egress {
			arc = ^far
		}
		if key := [2]int32{near, arc}; !seen[key] {
			seen[key], news = true, true
		}
		near = far
	}
	return news
}

// tuple draws a flow from an agent to a target. Its source is missing if they share no IP version.
func (w *Fleet) tuple(a, target int32, proto evidence.Proto, random *rand.Rand) evidence.Flow {
	t := &w.targets[target]
	f := evidence.Flow{Dst: t.addr, Proto: proto, SrcPort: uint16(61000 + random.IntN(4160)), DstPort: 33434}
	if i := slices.IndexFunc(w.agents[a].Addrs, func(addr netip.Addr) bool { return addr.Is4() == t.addr.Is4() }); i >= 0 {
		f.Src = w.agents[a].Addrs[i]
	}
	if t.agent != none {
		f.Proto, f.DstPort = evidence.UDP, reflectPort
	}
	return f
}

// setRates shares out each agent's steady budget.
func (w *Fleet) setRates() {
	type sums struct{ targets, weight, peers, goals float32 }
	perAgent := make([]sums, len(w.agents))
	traffic := make([]float32, 2*len(w.Scenario.Links))
	w.eachFlow(func(f *flow) {
		t, s := &w.targets[f.target], &perAgent[f.agent]
		f.share = t.share / float32(t.flows)
		for _, arc := range f.out {
			traffic[arc] += f.share
		}
		switch {
		case f.mirrors != nil:
		case f.peer:
			s.peers++
		default:
			s.targets, s.weight, f.steady = s.targets+1, s.weight+f.share, 1
		}
	})
	// Each round moves the rest of the budget toward the flows whose links are furthest below their goals.
	budget := steadyShare * w.rate
	for range 3 {
		rates := make([]float32, len(traffic))
		w.eachFlow(func(f *flow) {
			for _, arc := range f.out {
				rates[arc] += f.steady
			}
			perAgent[f.agent].goals = 0
		})
		w.eachFlow(func(f *flow) {
			need := float32(1e-6)
			for _, arc := range f.out {
				need = max(need, max(thinGoal, thickGoal*min(1, traffic[arc]/thickTraffic))/max(rates[arc], 1e-9))
			}
			f.steady *= need
			perAgent[f.agent].goals += f.steady
		})
		w.eachFlow(func(f *flow) {
			f.steady *= budget * (1 - evenShare - weightShare - peerShare) / cmp.Or(perAgent[f.agent].goals, 1)
		})
	}
	w.eachFlow(func(f *flow) {
		switch s := &perAgent[f.agent]; {
		case f.mirrors != nil:
		case f.peer:
			f.steady = budget * peerShare / s.peers
		default:
			f.steady += budget * (evenShare/s.targets + weightShare*f.share/cmp.Or(s.weight, 1))
		}
		w.targets[f.target].steady += f.steady
	})
	w.capTargets()
}

// capTargets holds the fleet to what each target may be sent.
func (w *Fleet) capTargets() {
	scale := make([]float32, len(w.targets))
	for i := range w.targets {
		t := &w.targets[i]
		limit := t.limit
		if r, ok := w.Graph.Owner(t.addr); ok && limit == 0 {
			limit = float32(w.Scenario.Routers[r].ICMPRate)
		}
		allowed := min(t.steady, targetCap)
		if limit > 0 && allowed > limit {
			allowed = limitUse * limit
		}
		scale[i], t.steady = allowed/cmp.Or(t.steady, 1), allowed
	}
	w.eachFlow(func(f *flow) { f.steady *= scale[f.target] })
	w.eachFlow(func(f *flow) {
		if f.mirrors != nil {
			f.steady = f.mirrors.steady
		}
	})
}
