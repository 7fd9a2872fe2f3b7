package shard

import (
	"net/netip"
	"slices"
	"sync"

	"github.com/gaissmai/bart"

	"hopscope/internal/model/api"
	"hopscope/internal/shard/topo"
)

// exposer reads the shard for all the subjects of one question.
type exposer struct {
	*Shard
	question *Question
	index    placeIndex
	egresses egresses
	// blind marks the agents that cannot measure.
	blind []bool
	// inPrefixes has the destinations that any subject's prefix may select, so that many subjects cost one pass over all.
	inPrefixes func() []topo.DestID
	networks   func() map[uint32]*network
}

func (s *Shard) exposures(q *Question) []Exposed {
	e := exposer{Shard: s, question: q, index: s.indexPlaces(q.Places), egresses: s.egresses(), blind: make([]bool, len(s.topo.Agents))}
	e.index.byReverse = s.reverseLinks(q.Places)
	for id := range s.topo.Agents {
		_, e.blind[id] = slices.BinarySearch(q.Blind, s.topo.Agents[id].Name)
	}
	e.inPrefixes, e.networks = sync.OnceValue(e.destsAsked), sync.OnceValue(e.networksAsked)
	all := make([]Exposed, len(q.Subjects))
	for i, subject := range q.Subjects {
		all[i] = e.expose(subject)
	}
	return all
}

func (e *exposer) destsAsked() (dests []topo.DestID) {
	var asked bart.Lite
	for _, subject := range e.question.Subjects {
		asked.Insert(subject.Prefix)
	}
	for id := range topo.DestID(len(e.topo.Dests)) {
		if addr := e.topo.Dests[id].IP.Addr(); asked.Contains(addr) || len(e.lists.probedAt(addr)) > 0 {
			dests = append(dests, id)
		}
	}
	return dests
}

// Exposed is one shard's part of a subject's exposure, with what only all shards together can judge.
type Exposed struct {
	api.Exposure
	// Exact is set if a link is known by just the subject's two addresses.
	Exact bool
	// Links says of each that carries the subject's flows whether it has fresh replies. A router's addresses make one link.
	Links map[uint32]bool
	// Fresh has the destinations with fresh replies, if the subject has a prefix.
	Fresh []topo.IP
	// Dark has the watched prefixes that some site tries, and has no fresh reply from.
	Dark []netip.Prefix
}

// reading gathers one subject's exposure.
type reading struct {
	*exposer
	Exposed
	subject api.Subject
	sites   []bool
	// last and lastBack have the flow that was last counted for each place.
	last, lastBack []topo.FlowID
}

func (e *exposer) expose(subject api.Subject) Exposed {
	n := len(e.question.Places)
	r := reading{
		exposer: e, Exposed: Exposed{Exposure: *api.NewExposure(n), Links: map[uint32]bool{}}, subject: subject,
		sites: make([]bool, len(e.topo.Sites)), last: make([]topo.FlowID, n), lastBack: make([]topo.FlowID, n),
	}
	r.AtHop = subject.Near.IsValid() || subject.Far.IsValid() || subject.Subnet.IsValid() ||
		subject.Addr.IsValid() && (!subject.Traffic || e.topo.FindAddr(subject.Addr) != 0)
	if !subject.Traffic || r.AtHop || subject.ASN != 0 {
		r.readPlace()
	}
	if subject.Traffic {
		r.readTraffic()
	}
	for site, has := range r.sites {
		if has {
			r.Sites = append(r.Sites, e.topo.Sites[site].Name)
		}
	}
	return r.Exposed
}

// readTraffic reads all of the subject's flows. Those bound to an egress show how a router or link is, but not how any traffic fares.
func (r *reading) readTraffic() {
	var fresh, dark []topo.FlowID
	for id := range r.selectedAmong(r.subject.Query, r.inPrefixes) {
		flow := &r.topo.Flows[id]
		if !r.listed(id) || !r.AtHop && r.egresses.bound(flow) || !r.inNetwork(flow) {
			continue
		}
		if r.meet(id); r.AtHop {
			continue
		}
		if r.witness(id) {
			fresh = append(fresh, id)
		} else if r.awaited(id) {
			dark = append(dark, id)
		}
	}
	r.Dark = r.darkPrefixes(fresh, dark)
	for i := 0; r.subject.Prefix.IsValid() && i < len(fresh); i++ {
		r.Fresh = append(r.Fresh, r.topo.Flows[fresh[i]].Tuple.Dst)
	}
}

// darkPrefixes goes by site, since one site's replies say nothing of another's way.
func (r *reading) darkPrefixes(fresh, dark []topo.FlowID) (prefixes []netip.Prefix) {
	type pair struct {
		site   topo.SiteID
		prefix netip.Prefix
	}
	pairs := map[pair]bool{}
	for _, id := range dark {
		if f := &r.topo.Flows[id]; r.lists.listed(f.Tuple.Dst.Addr()) {
			for _, prefix := range r.lists.Watched(f.Tuple.Dst.Addr()) {
				pairs[pair{f.Site, prefix}] = true
			}
		}
	}
	for i := 0; i < len(fresh) && len(pairs) > 0; i++ {
		f := &r.topo.Flows[fresh[i]]
		for _, prefix := range r.lists.Watched(f.Tuple.Dst.Addr()) {
			delete(pairs, pair{f.Site, prefix})
		}
	}
	for p := range pairs {
		prefixes = append(prefixes, p.prefix)
	}
	return prefixes
}

// meet counts the places that a flow runs into, and its probes. What a verdict elsewhere explains is no loss of a link's.
func (r *reading) meet(id topo.FlowID) {
	flow, counts, explained := &r.topo.Flows[id], &r.tally.Flows[id], false
	r.index.visit(flow, func(place int) {
		if explained = true; r.last[place] != id {
			r.last[place], r.Flows[place] = id, r.Flows[place]+1
		}
	})
	for _, l := range flow.Path.Links() {
		for _, place := range r.index.byReverse[l] {
			if explained = true; r.lastBack[place] != id {
				r.lastBack[place], r.Back[place] = id, r.Back[place]+1
			}
		}
	}
	r.sites[flow.Site], r.Probed = true, max(r.Probed, counts.Newest.Time())
	if !r.tally.Usable(id) || explained && !r.subject.Traffic {
		return
	}
	line := r.tally.Timeline()
	for i := range line.Len() {
		c := line.Cell(counts, i)
		r.Sent, r.Lost = r.Sent+uint64(c.Sent), r.Lost+uint64(c.Lost)
	}
}

// answering returns those of some watched prefixes in which a destination has ever answered.
func (s *Shard) answering(prefixes []netip.Prefix) (found []netip.Prefix) {
	for _, id := range s.destsIn(prefixes) {
		if d := &s.topo.Dests[id]; d.Answers {
			found = append(found, s.lists.Watched(d.IP.Addr())...)
		}
	}
	return found
}

// ListedIn returns the listed prefixes within one.
func (l *Lists) ListedIn(prefix netip.Prefix) []netip.Prefix {
	if l.prefixes == nil {
		return nil
	}
	return slices.Collect(l.prefixes.Subnets(prefix))
}
