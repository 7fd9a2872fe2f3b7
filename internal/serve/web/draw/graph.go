// Package draw lays out the web view's pictures. It gives coordinates, and
// leaves the markup, and so the escaping, to the templates.
package draw

import (
	"net/netip"
	"slices"
	"strings"

	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
)

// Kind is what a node stands for, and its class in the style sheet.
type Kind string

// The kinds. A bend only carries a long edge through a column.
const (
	Site    Kind = "site"
	Router  Kind = "router"
	Limited Kind = "limited"
	Silent  Kind = "silent"
	Targets Kind = "targets"
	bend    Kind = "bend"
)

const maxLabel = 17

// Graph is a set of paths, merged where they meet, from left to right.
type Graph struct {
	// Left is where the visible part starts. Cropped is set if that is not all.
	Left, Width, Height int
	Cropped             bool
	Nodes               []*Node
	Edges               []*Edge
}

// Node is a site, a router or a group of destinations.
type Node struct {
	Kind Kind
	// Label and Caption stand under and over it, and Title is its tooltip.
	Label, Caption, Title string
	// Marked nodes are named by the verdict.
	Marked bool
	// More counts the addresses that it stands for besides its label.
	More int
	X, Y int

	members []string
	asn     uint32
	column  int
	row     float64
	in, out []*Node
}

// Edge is a step that some flow takes.
type Edge struct {
	// Path is SVG path data.
	Path string
	// Marked edges are named by the verdict, and Hurt ones carry flows that cross it.
	Marked, Hurt bool
	// Unseen edges touch a silent hop, so the true links are unknown.
	Unseen bool
	Title  string

	// through has the ends, and the bends between them.
	through []*Node
}

// Picture is what to draw.
type Picture struct {
	Flows []verdict.FlowEvidence
	Hops  map[netip.Addr]api.Hop
	// Places are marked.
	Places []verdict.Place
}

// Add puts traced flows in the picture.
func (p *Picture) Add(flows []api.MapFlow) {
	for i := range flows {
		p.Flows = append(p.Flows, flows[i].FlowEvidence)
	}
}

type builder struct {
	Picture
	Graph
	nodes map[string]*Node
	edges map[[2]*Node]*Edge
	heads map[netip.Addr]netip.Addr
}

// Graph merges the flows' paths and lays them out. It returns nil if there are none.
func (p *Picture) Graph() *Graph {
	if len(p.Flows) == 0 {
		return nil
	}
	b := &builder{Picture: *p, nodes: map[string]*Node{}, edges: map[[2]*Node]*Edge{}, heads: p.routers()}
	for _, f := range p.Flows {
		b.add(f)
	}
	for _, n := range b.Nodes {
		n.label()
	}
	b.layOut()
	// Later edges are drawn on top.
	slices.SortStableFunc(b.Edges, func(x, y *Edge) int { return x.rank() - y.rank() })
	return &b.Graph
}

func (e *Edge) rank() int {
	switch {
	case e.Marked:
		return 2
	case e.Hurt:
		return 1
	}
	return 0
}

func (b *builder) add(f verdict.FlowEvidence) {
	// A silent hop is known only by what follows it, so the chain is built from its end.
	key := "beyond " + f.Site
	for _, addr := range f.Path {
		if addr.IsValid() {
			key = "beyond " + b.heads[addr].String()
		}
	}
	// A marked destination stands apart from its neighbours behind the same router, which may be well.
	ends := key
	if slices.ContainsFunc(b.Places, func(p verdict.Place) bool { return marksEnd(p, f) }) {
		ends = "marked " + key
	}
	chain := make([]*Node, len(f.Path)+2)
	chain[0] = b.node("site "+f.Site, Site, f.Site)
	chain[len(chain)-1] = b.node(ends, Targets, f.Dst.Addr().String())
	for i, addr := range slices.Backward(f.Path) {
		if addr.IsValid() {
			key = b.heads[addr].String()
			chain[i+1] = b.hop(key, addr)
		} else {
			key = "before " + key
			chain[i+1] = b.node(key, Silent, "*")
		}
	}
	for i := 1; i < len(chain); i++ {
		e := b.edge(chain[i-1], chain[i])
		e.Hurt = e.Hurt || f.Crosses
	}
	for _, place := range b.Places {
		b.mark(place, f, chain)
	}
}

func (b *builder) mark(place verdict.Place, f verdict.FlowEvidence, chain []*Node) {
	named := report.NamedHops(place, f, b.router)
	for i := range named {
		if !named[i] {
			continue
		}
		n, addr := chain[i+1], f.Path[i]
		if n.Marked = true; n.Kind == Limited {
			// The key calls that shape not lossy.
			hop := b.Hops[addr]
			hop.RepliesPerS = 0
			n.Kind, n.Title = Router, report.HopNotes(addr, hop)
		}
		far := slices.ContainsFunc(place.Links, func(l verdict.Link) bool { return l.Far == addr })
		if far || slices.Contains(place.Routers, addr) || slices.ContainsFunc(place.Links, func(l verdict.Link) bool { return l.Near == addr }) {
			n.Label = addr.String()
		}
		if len(place.Routers) == 0 && i > 0 && named[i-1] && (n.Kind == Silent || far) {
			b.edge(chain[i], n).Marked = true
		}
	}
	if marksEnd(place, f) {
		chain[len(chain)-1].Marked = true
		chain[0].Marked = chain[0].Marked || slices.Contains(place.Sites, f.Site)
	}
}

// marksEnd leaves the ends of a way back alone, since they only suffer from it.
func marksEnd(place verdict.Place, f verdict.FlowEvidence) bool {
	return place.Scope != verdict.ScopeReturnPath && slices.ContainsFunc(place.Prefixes, func(p netip.Prefix) bool { return p.Contains(f.Dst.Addr()) })
}

func (b *builder) hop(key string, addr netip.Addr) *Node {
	n, hop := b.node(key, Router, addr.String()), b.Hops[addr]
	if n.Marked {
		return n
	}
	if hop.RepliesPerS > 0 {
		n.Kind = Limited
	}
	if len(n.members) == 1 || hop.RepliesPerS > 0 {
		n.asn, n.Title = hop.ASN, report.HopNotes(addr, hop)
	}
	return n
}

func (b *builder) node(key string, kind Kind, member string) *Node {
	n := b.nodes[key]
	if n == nil {
		n = &Node{Kind: kind}
		b.nodes[key], b.Nodes = n, append(b.Nodes, n)
	}
	if !slices.Contains(n.members, member) {
		n.members = append(n.members, member)
	}
	return n
}

func (b *builder) edge(from, to *Node) *Edge {
	e := b.edges[[2]*Node{from, to}]
	if e == nil {
		e = &Edge{through: []*Node{from, to}, Unseen: from.Kind == Silent || to.Kind == Silent, Title: from.members[0] + " → " + to.members[0]}
		b.edges[[2]*Node{from, to}], b.Edges = e, append(b.Edges, e)
	}
	return e
}

func (n *Node) label() {
	if n.Kind == Silent {
		n.Label, n.Title = "silent", "A router that did not answer the trace. That is not loss."
		return
	}
	if n.Label == "" {
		n.Label = n.members[0]
	}
	n.Label = shorten(n.Label)
	n.Title = strings.TrimSpace(strings.Join(n.members, ", ") + "\n" + n.Title)
	n.More = len(n.members) - 1
}

// shorten keeps both ends, which is where IPv6 addresses differ.
func shorten(text string) string {
	runes := []rune(text)
	if len(runes) <= maxLabel {
		return text
	}
	return string(runes[:maxLabel/2]) + "…" + string(runes[len(runes)-maxLabel/2:])
}
