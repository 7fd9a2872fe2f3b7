package flows

import (
	"cmp"
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

const (
	// giveUpTrace is how long an ordered trace waits for a router's lease.
	giveUpTrace = 8 * time.Second
	// traceSibling is the time from a call for siblings until they are traced.
	traceSibling = 1750 * time.Millisecond
)

// trial is what one shard holds for one trial.
type trial struct {
	panel    seam.Panel
	followed []*flow
	asks     []*ask
	askOf    map[*stream]*ask
	siblings []*flow
	listed   clock.Time
}

// ask is a trial's extra rate for a stream. next takes over at from.
type ask struct {
	flow       *flow
	stream     *stream
	rate, next float32
	from       clock.Time
}

// birth is a call for siblings that the agent is still working on.
type birth struct {
	seam.Siblings
	trial *trial
	at    clock.Time
}

func (s *shard) obey(orders []seam.Order) {
	for i := range orders {
		o := &orders[i]
		t := s.trials[o.Trial]
		if t == nil {
			t = &trial{panel: seam.Panel{Trial: o.Trial}, askOf: map[*stream]*ask{}}
			at, _ := slices.BinarySearchFunc(s.open, o.Trial, func(t *trial, id seam.TrialID) int { return cmp.Compare(t.panel.Trial, id) })
			s.trials[o.Trial], s.open = t, slices.Insert(s.open, at, t)
		}
		t.listed = s.run.now
		s.obeyOne(t, o)
	}
	s.open = slices.DeleteFunc(s.open, func(t *trial) bool {
		if t.listed != s.run.now {
			s.drop(t)
		}
		return t.listed != s.run.now
	})
}

func (s *shard) obeyOne(t *trial, o *seam.Order) {
	for i := range o.Draws {
		if d := &o.Draws[i]; d.Shards == 0 || d.Shards>>s.number&1 == 1 {
			s.draw(t, d)
		}
	}
	for _, p := range o.Probes {
		if f := s.own(p.Flow); f != nil && (p.TTL == 0 || !f.known.Echo && int(p.TTL) <= len(f.known.Hops) && f.known.Hops[p.TTL-1].Addr.IsValid()) {
			t.follow(f)
			s.want(t, f, p.TTL, p.Rate)
		}
	}
	for _, q := range o.Traces {
		if f := s.own(q.Flow); f != nil && f.known.Live {
			s.questions = append(s.questions, question{flow: f, ttl: q.TTL, from: s.run.now.Add(obeyAfter), until: s.run.now.Add(giveUpTrace), ordered: true})
		}
	}
	for _, call := range o.Siblings {
		if f := s.own(call.Flow); f != nil && f.known.Live && !f.known.Echo {
			s.births = append(s.births, birth{call, t, s.run.now.Add(traceSibling)})
		}
	}
	if len(o.Census) > 0 {
		t.panel.Reach = s.census(s.crossing(o.Census))
	} else if o.CensusTo.IsValid() {
		t.panel.Reach = s.census(s.flowsTo(o.CensusTo))
	}
}

func (s *shard) own(id seam.FlowID) *flow {
	if i := indexOf(id); id.Shard() == s.number && i >= 0 && i < len(s.flows) {
		return s.flows[i]
	}
	return nil
}

func (t *trial) follow(f *flow) {
	if !slices.Contains(f.followers, t) {
		f.followers, t.followed = append(f.followers, t), append(t.followed, f)
	}
}

func (s *shard) want(t *trial, f *flow, ttl uint8, perSecond float32) {
	st := &f.stream
	if i := slices.IndexFunc(f.hops, func(st *stream) bool { return st.ttl == ttl }); i >= 0 {
		st = f.hops[i]
	} else if ttl > 0 {
		st = &stream{route: s.route(f.known.Tuple, ttl, s.run.routedAt), ttl: ttl, toSend: s.random.Float32()}
		s.weigh(f, st)
		f.hops = append(f.hops, st)
	}
	a := t.askOf[st]
	if a == nil {
		if a = (&ask{flow: f, stream: st}); f.known.Echo {
			a.flow = s.run.answered(f)
			a.stream = &a.flow.stream
		}
		t.askOf[st], t.asks = a, append(t.asks, a)
	}
	if a.from <= s.run.now {
		a.rate, a.from = a.next, s.run.now.Add(obeyAfter)
	}
	a.next = perSecond
}

func (s *shard) drop(t *trial) {
	delete(s.trials, t.panel.Trial)
	for _, f := range t.followed {
		if f.followers = slices.DeleteFunc(f.followers, func(other *trial) bool { return other == t }); len(f.followers) == 0 {
			f.hops = nil
		}
	}
	for _, f := range t.siblings {
		k := s.edit(f)
		k.Live, f.retired = false, true
		s.publish(f, k)
	}
	for phase := 0; t.siblings != nil && phase < len(s.batches); phase++ {
		s.batches[phase] = slices.DeleteFunc(s.batches[phase], func(f *flow) bool { return f.retired })
	}
	s.births = slices.DeleteFunc(s.births, func(b birth) bool { return b.trial == t })
}

func (s *shard) bearSiblings() {
	for len(s.births) > 0 && s.births[0].at <= s.run.now {
		b := s.births[0]
		s.births, s.groups = s.births[1:], s.groups+1
		elder := s.own(b.Flow)
		for range b.Count {
			f, ok := s.newFlow(elder.agent, elder.target, s.tuple(elder.agent, elder.target, elder.known.Tuple.Proto, s.random), s.run.routedAt)
			if !ok {
				continue
			}
			// A flow that has never been answered does not cross the seam.
			if s.run.weigh(&f, &f.stream); f.lose >= dead {
				continue
			}
			s.firstTrace(&f, s.run.routedAt, true)
			f.known.ID, f.known.Since, f.known.Traced = flowID(s.number, len(s.flows)), s.run.sentAt, s.run.sentAt
			f.learnAt = s.run.now.Add(learnUsual)
			s.flows, b.trial.siblings = append(s.flows, &f), append(b.trial.siblings, &f)
			s.start(&f)
			s.take(b.trial, &f, &seam.Draw{Tag: b.Tag, Rate: b.Rate}, s.groups)
		}
	}
}

func (s *shard) take(t *trial, f *flow, d *seam.Draw, group uint32) {
	if d.Past > 0 && !slices.Contains(f.followers, t) {
		s.recall(t, f, d.Past)
	}
	t.follow(f)
	t.panel.Drawn = append(t.panel.Drawn, seam.Drawn{Flow: f.known, Tag: d.Tag, Group: group})
	if a := t.askOf[&f.stream]; d.Rate > 0 && (a == nil || a.next < d.Rate) {
		s.want(t, f, 0, d.Rate)
	}
}

// recall gives a flow's past counts.
func (s *shard) recall(t *trial, f *flow, past time.Duration) {
	now, carry := s.run.sentAt, float32(f.known.ID%97)/97 // Asking for the past must not change the dice.
	from := max(Start, f.known.Since, now.Add(-min(past, pastSlice*pastSlices)))
	for first, next, last := sliceAt(from.Add(pastSlice)), int32(0), sliceAt(now); first <= last; first = next {
		if next = first + 1; first/coarse < last/coarse-1 {
			next = (first/coarse + 1) * coarse
		}
		c := seam.Count{Flow: f.known.ID, At: Start.Add(time.Duration(first) * pastSlice), OneWay: f.known.Echo, Past: true}
		carry += f.steady * float32(min(Start.Add(time.Duration(next)*pastSlice), now).Sub(c.At).Seconds())
		for _, p := range f.past {
			if first <= p.number && p.number < next {
				carry, c.Lost = carry+p.more, c.Lost+uint32(p.lost)
			}
		}
		c.Sent = max(uint32(max(carry, 0)), c.Lost)
		if carry -= float32(c.Sent); c.Sent > 0 {
			t.panel.Counts = append(t.panel.Counts, c)
		}
	}
}

// near lists, perhaps twice, every flow that may cross one of the matches.
func (s *shard) near(matches []seam.Match) (list []int32, all bool) {
	for i := range matches {
		addrs := matches[i].Far
		if len(addrs) == 0 || slices.Contains(addrs, netip.Addr{}) {
			addrs = matches[i].Near
		}
		if len(addrs) == 0 {
			return nil, true
		}
		for _, addr := range addrs {
			list = append(append(list, s.layout.byAddr[addr]...), s.byAddr[addr]...)
		}
	}
	slices.Sort(list)
	return slices.Compact(list), len(matches) == 0
}

func (s *shard) candidates(through []seam.Match, dest netip.Addr) []int32 {
	list, all := s.near(through)
	switch {
	case dest.IsValid():
		return slices.Clone(s.layout.byAddr[dest])
	case all:
		list = make([]int32, len(s.layout.flows))
		for i := range list {
			list[i] = int32(i)
		}
	}
	return list
}

func (s *shard) crossing(matches []seam.Match) (flows []*flow) {
	for _, i := range s.candidates(matches, netip.Addr{}) {
		if f := s.flows[i]; f.known.Crosses(matches) {
			flows = append(flows, f)
		}
	}
	return flows
}

func meets(k *seam.Flow, d *seam.Draw) bool {
	return (d.Site == "" || d.Site == k.Site) && (d.Agent == "" || d.Agent == k.Agent) && (!d.Peer || k.Peer) && !k.Crosses(d.Avoid)
}

// draw looks at candidates in random order until it has a few times too many, and keeps those that spread best.
func (s *shard) draw(t *trial, d *seam.Draw) {
	type pick struct {
		flow, kin *flow
		rank      int
	}
	var picks []pick
	used, taken := map[[2]int32]int{}, map[*flow]bool{}
	list := s.candidates(d.Through, d.Dest)
	for i := 0; i < len(list) && len(picks) < 4*d.Count; i++ {
		j := i + s.random.IntN(len(list)-i)
		list[i], list[j] = list[j], list[i]
		p := pick{flow: s.flows[list[i]]}
		k := p.flow.known
		if d.Dest.IsValid() && d.Dest != k.Tuple.Dst || !meets(k, d) || len(d.Through) > 0 && !k.Crosses(d.Through) {
			continue
		}
		if d.Matched {
			var holes bool
			if p.kin, holes = s.kin(p.flow, d, taken); p.kin == nil {
				continue
			}
			if taken[p.kin] = true; holes {
				p.rank = len(list) * 3
			}
		}
		for kind, end := range [...]int32{s.agents[p.flow.agent].site, p.flow.agent, p.flow.target} {
			p.rank += used[[2]int32{int32(kind), end}]
			used[[2]int32{int32(kind), end}]++
		}
		picks = append(picks, p)
	}
	slices.SortStableFunc(picks, func(a, b pick) int { return a.rank - b.rank })
	for _, p := range picks[:min(len(picks), d.Count)] {
		if p.kin == nil {
			s.take(t, p.flow, d, 0)
			continue
		}
		s.groups++
		s.take(t, p.flow, d, s.groups)
		s.take(t, p.kin, d, s.groups)
	}
}

// kin finds a flow with the same ends as f that does not cross the draw's place, and reports whether it has a hole there.
func (s *shard) kin(f *flow, d *seam.Draw, taken map[*flow]bool) (kin *flow, holes bool) {
	list := s.layout.byEnds[s.endsOf(f)]
	offset := s.random.IntN(len(list))
	for i := range min(len(list), 64) {
		other := s.flows[list[(i+offset)%len(list)]]
		k := other.known
		if taken[other] || !s.sameArea(f.known, k) || !meets(k, d) || k.Crosses(d.Through) {
			continue
		}
		if kin = other; !holeBeside(f.known, k, d.Through) {
			return kin, false
		}
	}
	return kin, true
}

func (s *shard) sameArea(a, b *seam.Flow) bool {
	if a.Tuple.Dst == b.Tuple.Dst {
		return true
	}
	if len(a.Hops) == 0 || len(b.Hops) == 0 {
		return false
	}
	x, y := a.Hops[len(a.Hops)-1].Addr, b.Hops[len(b.Hops)-1].Addr
	return x.IsValid() && y.IsValid() && cmp.Or(s.routers[x].ID, x) == cmp.Or(s.routers[y].ID, y)
}

// holeBeside reports whether kin has a hole at the TTLs where f crosses the matches.
func holeBeside(f, kin *seam.Flow, matches []seam.Match) bool {
	for ttl, step := range f.Steps() {
		if !slices.ContainsFunc(matches, func(m seam.Match) bool { return m.Fits(step) }) {
			continue
		}
		for i := max(0, ttl-1); i <= ttl+int(step.Gap) && i < len(kin.Hops); i++ {
			if !kin.Hops[i].Addr.IsValid() {
				return true
			}
		}
	}
	return false
}

func (s *shard) flowsTo(dest netip.Addr) (flows []*flow) {
	for _, i := range s.candidates(nil, dest) {
		flows = append(flows, s.flows[i])
	}
	return flows
}

func (s *shard) census(flows []*flow) *seam.Reach {
	reach := &seam.Reach{}
	var targets []int32
	for _, f := range flows {
		reach.Flows, reach.Share = reach.Flows+1, reach.Share+float64(f.known.Share)
		if !slices.Contains(reach.Sites, f.known.Site) {
			reach.Sites = append(reach.Sites, f.known.Site)
		}
		if !f.known.Peer {
			targets, reach.Senders = append(targets, f.target), append(reach.Senders, f.known.Site)
		}
	}
	slices.Sort(reach.Sites)
	slices.Sort(reach.Senders)
	reach.Senders = slices.Compact(reach.Senders)
	slices.SortFunc(targets, func(a, b int32) int {
		return cmp.Or(cmp.Compare(s.targets[b].share, s.targets[a].share), cmp.Compare(a, b))
	})
	for _, i := range slices.Compact(targets) {
		if reach.PrefixCount += 1 / float64(bits.OnesCount16(s.targets[i].shards)); len(reach.Prefixes) < seam.MaxPrefixes {
			reach.Prefixes = append(reach.Prefixes, s.targets[i].prefix)
		}
	}
	return reach
}
