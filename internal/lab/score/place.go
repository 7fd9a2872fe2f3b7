package score

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
	"hopscope/internal/model/verdict"
)

// maxRouters is the most routers that a claim may spread over and be right.
const maxRouters = 4

// place is what a verdict names, in the scenario's terms.
type place struct {
	*verdict.Place
	graph *survey.Graph
	*setting
	// links are all those that the verdict's links may stand for.
	links map[survey.Link]bool
	// touched holds the routers on those links, and named those that the verdict lists.
	touched, named map[int]bool
	// strays are the links and addresses that stand for nothing. They cover no
	// fault, but the routers at their ends, in accused, widen the blame.
	strays  []string
	accused map[int]bool
}

// Names gives what a place names in the scenario's own ids, for display.
func (j *Judge) Names(p *verdict.Place) string {
	return j.resolve(p, span{0, j.view.Scenario.DurationS}).String()
}

func (j *Judge) resolve(p *verdict.Place, during span) *place {
	pl := &place{
		Place: p, graph: j.view.Graph,
		links: map[survey.Link]bool{}, touched: map[int]bool{}, named: map[int]bool{}, accused: map[int]bool{},
		setting: j.settingOf(during),
	}
	for _, addr := range p.Routers {
		speakers := j.hosts.speakers(addr)
		for _, r := range speakers {
			pl.named[r] = true
		}
		if len(speakers) == 0 {
			pl.strays = append(pl.strays, addr.String())
		}
	}
	for _, link := range p.Links {
		if !pl.addLink(link, j.hosts) {
			pl.strays = append(pl.strays, fmt.Sprintf("%v>%v+%d", link.Near, link.Far, link.HiddenHops))
		}
	}
	return pl
}

// cover judges a place with links or routers against one event.
func (pl *place) cover(e *scenario.Event) (Outcome, string) {
	spread := maps.Clone(pl.named)
	switch {
	case e.Kind == scenario.RouterLoss && pl.named[pl.graph.Router(e.Router)]:
		// Its links only say what suffers, so they do not widen the blame.
	case e.Kind == scenario.RouterLoss && pl.touched[pl.graph.Router(e.Router)],
		e.Link != "" && slices.ContainsFunc(pl.graph.Affected(e), func(l survey.Link) bool { return pl.links[l] }):
		maps.Copy(spread, pl.touched)
		maps.Copy(spread, pl.accused)
	default:
		return FalseBlame, ""
	}
	if len(spread) > maxRouters && !pl.aroundOneSilentRegion(spread) {
		return Vague, fmt.Sprintf("it spreads over %d routers", len(spread))
	}
	return Right, ""
}

func (pl *place) aroundOneSilentRegion(routers map[int]bool) bool {
	visited := map[int]bool{}
	for start := range pl.graph.Scenario.Routers {
		if visited[start] || !pl.silent(start) {
			continue
		}
		visited[start] = true
		outside := maps.Clone(routers)
		for queue := []int{start}; len(queue) > 0; queue = queue[1:] {
			delete(outside, queue[0])
			for _, l := range pl.graph.Out(queue[0]) {
				_, next := pl.graph.Ends(l)
				delete(outside, next)
				if pl.silent(next) && !visited[next] {
					visited[next], queue = true, append(queue, next)
				}
			}
		}
		if len(outside) == 0 {
			return true
		}
	}
	return false
}

func (pl *place) String() string {
	parts := []string{string(pl.Scope)}
	for _, r := range slices.Sorted(maps.Keys(pl.named)) {
		parts = append(parts, pl.graph.RouterName(r))
	}
	for _, l := range slices.Sorted(maps.Keys(pl.links)) {
		parts = append(parts, pl.graph.Name(l))
	}
	for _, stray := range pl.strays {
		parts = append(parts, "nonexistent "+stray)
	}
	const most = 10
	if len(parts) > most {
		parts = append(parts[:most], fmt.Sprintf("and %d more", len(parts)-most))
	}
	if len(pl.Sites)+len(pl.Prefixes) > 0 {
		parts = append(parts, fmt.Sprintf("%d sites %v, %d prefixes %v",
			len(pl.Sites), pl.Sites[:min(3, len(pl.Sites))], len(pl.Prefixes), pl.Prefixes[:min(3, len(pl.Prefixes))]))
	}
	return strings.Join(parts, " ")
}

// hosts finds the routers that agents and targets hang from.
type hosts struct {
	graph    *survey.Graph
	routers  map[netip.Addr]int
	prefixes map[netip.Prefix]*scenario.Prefix
	// replyingAs lists the routers that have each reply address.
	replyingAs map[netip.Addr][]int
}

func newHosts(g *survey.Graph) *hosts {
	h := &hosts{graph: g, routers: map[netip.Addr]int{}, prefixes: map[netip.Prefix]*scenario.Prefix{}, replyingAs: map[netip.Addr][]int{}}
	for i := range g.Scenario.Routers {
		for _, addr := range []netip.Addr{g.Scenario.Routers[i].ReplyAddr, g.Scenario.Routers[i].ReplyAddr6} {
			if addr.IsValid() {
				h.replyingAs[addr] = append(h.replyingAs[addr], i)
			}
		}
	}
	for i := range g.Scenario.Sites {
		site := &g.Scenario.Sites[i]
		for _, agent := range slices.Concat(site.Agents, site.Agents6) {
			h.routers[agent] = g.Router(site.Router)
		}
	}
	for i := range g.Scenario.Prefixes {
		p := &g.Scenario.Prefixes[i]
		h.prefixes[p.Prefix], h.routers[p.Target] = p, g.Router(p.Router)
	}
	return h
}

// speakers returns the router that holds an address, and any others that answer from it.
func (h *hosts) speakers(addr netip.Addr) []int {
	owner, ok := h.graph.Owner(addr)
	if !ok || slices.Contains(h.replyingAs[addr], owner) {
		return h.replyingAs[addr]
	}
	return append([]int{owner}, h.replyingAs[addr]...)
}

// locate returns an address's speakers, or the router that its host hangs from.
func (h *hosts) locate(addr netip.Addr) (routers []int, isHost bool) {
	if routers = h.speakers(addr); routers != nil {
		return routers, false
	}
	if router, ok := h.routers[addr]; ok {
		return []int{router}, true
	}
	return nil, false
}
