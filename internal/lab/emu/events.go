package emu

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/lab/scenario"
)

// span is when an event lasts, from the scenario's start. It excludes its end.
type span struct{ from, until time.Duration }

func spanOf(e *scenario.Event) span {
	if e.UntilS == 0 {
		return span{scenario.Seconds(e.AtS), math.MaxInt64}
	}
	return span{scenario.Seconds(e.AtS), scenario.Seconds(e.UntilS)}
}

func (s span) holds(t time.Duration) bool { return s.from <= t && t < s.until }

// lossEvent drops packets. Overlapping ones drop independently.
type lossEvent struct {
	span
	salt uint64
	loss chance
	// flows is the share of flows that suffer.
	flows chance
	match scenario.Match
	// tick is 0 for independent loss. Otherwise see inOutage.
	tick time.Duration
}

// ticksPerDraw makes an outage's length close to exponential.
const ticksPerDraw = 16

func lossOf(e *scenario.Event, salt uint64) lossEvent {
	l := lossEvent{span: spanOf(e), salt: salt, loss: chanceOf(e.Loss), flows: chanceOf(cmp.Or(e.FlowShare, 1)), match: e.Match}
	if e.BurstMs > 0 {
		// An outage lasts until a draw says "up", which takes 1/(1-loss) draws.
		l.tick = max(scenario.Millis(e.BurstMs*(1-e.Loss)/ticksPerDraw), 1)
	}
	return l
}

func (l *lossEvent) afflicts(t time.Duration, flow flowHash) bool {
	return l.holds(t) && l.flows.hits(mix(l.salt, flow.fiveTuple))
}

// inOutage evaluates a two-state Markov chain without keeping its state: at
// random ticks the link is drawn afresh to be up or down, so only the latest
// such tick matters.
func (l *lossEvent) inOutage(t time.Duration) bool {
	for tick := uint64(t / l.tick); ; tick-- {
		if random := mix(^l.salt, tick); random%ticksPerDraw == 0 {
			return l.loss.hits(random)
		}
	}
}

func (t *trip) dropped(events []lossEvent) bool {
	for i := range events {
		l := &events[i]
		if !l.afflicts(t.at, t.hash) || !l.match.Matches(&t.Flow, len(t.Raw)) {
			continue
		}
		if l.tick == 0 && t.dice.hits(l.loss) || l.tick != 0 && l.inOutage(t.at) {
			return true
		}
	}
	return false
}

type delayEvent struct {
	span
	added time.Duration
}

func addedDelay(events []delayEvent, t time.Duration) (sum time.Duration) {
	for _, e := range events {
		if e.holds(t) {
			sum += e.added
		}
	}
	return sum
}

type arcEvents struct {
	losses  []lossEvent
	delays  []delayEvent
	policer *policer
	// checksSource drops every packet with a borrowed address.
	checksSource bool
}

type rehashEvent struct {
	span
	salt uint64
}

type forwardingEvents struct {
	losses   []lossEvent
	rehashes []rehashEvent
}

func (r *router) saltAt(t time.Duration) uint64 {
	if r.events != nil {
		for _, e := range slices.Backward(r.events.rehashes) {
			if e.holds(t) {
				return e.salt
			}
		}
	}
	return r.salt
}

// addEvents files each event with what it happens to. Lists are in order of
// start, and where events cannot add up, the one that started last counts.
func (n *Network) addEvents(sc *scenario.Scenario, ids map[string]int32) {
	links := sc.LinkIndex()
	order := make([]int, len(sc.Events))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(sc.Events[a].AtS, sc.Events[b].AtS) })

	targetLosses := map[netip.Prefix][]lossEvent{}
	var costs []costEvent
	for _, i := range order {
		e, salt := &sc.Events[i], n.eventSalt(i)
		switch e.Kind {
		case scenario.LinkLoss, scenario.LinkDelay:
			for _, a := range [...]int32{2 * links[e.Link], 2*links[e.Link] + 1} {
				if e.From == "" || ids[e.From] == n.arcs[a^1].to {
					n.arcs[a].addEvent(e, mix(salt, uint64(a)))
				}
			}
		case scenario.LinkCost:
			costs = append(costs, costEventsOf(e, links[e.Link])...)
		case scenario.TargetLoss:
			targetLosses[e.Prefix] = append(targetLosses[e.Prefix], lossOf(e, salt))
		case scenario.AgentLoss:
			p, _ := n.sources.get(e.Agent)
			n.agents[p.agent].losses = append(n.agents[p.agent].losses, lossOf(e, salt))
		case scenario.RouterLoss, scenario.Rehash:
			n.routers[ids[e.Router]].addEvent(e, salt)
		default:
			n.routers[ids[e.Router]].voice.addEvent(e, salt)
		}
	}
	n.routes.schedule(costs)
	n.addTargetLosses(sc, targetLosses)
}

func (n *Network) eventSalt(event int) uint64 { return mix(^n.seed, uint64(event)) }

func (n *Network) addTargetLosses(sc *scenario.Scenario, losses map[netip.Prefix][]lossEvent) {
	for i := range sc.Prefixes {
		prefix := &sc.Prefixes[i]
		if events := losses[prefix.Prefix]; events != nil {
			table, p, _ := n.tableOf(prefix.Target)
			n.hostOf(&p).losses = events
			table.set(prefix.Target, p)
		}
	}
}

func (a *arc) addEvent(e *scenario.Event, salt uint64) {
	a.events = cmp.Or(a.events, &arcEvents{})
	if e.Kind == scenario.LinkLoss {
		a.events.losses = append(a.events.losses, lossOf(e, salt))
	} else {
		a.events.delays = append(a.events.delays, delayEvent{spanOf(e), scenario.Millis(e.AddedMs)})
	}
}

func (r *router) addEvent(e *scenario.Event, salt uint64) {
	r.events = cmp.Or(r.events, &forwardingEvents{})
	if e.Kind == scenario.RouterLoss {
		r.events.losses = append(r.events.losses, lossOf(e, salt))
	} else {
		r.events.rehashes = append(r.events.rehashes, rehashEvent{spanOf(e), salt})
	}
}
