package gen

import (
	"slices"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
)

// A Twist is added to a day that has been staged, and reports whether it fits that day's fault. It has dice of its own.
type Twist func(*Network) bool

// ChangeKind has a link's loss narrow to some flows, or to large packets, for the second half of its last spell.
func ChangeKind(net *Network) bool {
	d, last := newDice(net.Seed, 3), 0
	for i, e := range net.Events {
		if e.Kind == scenario.LinkLoss && e.Link == net.Events[0].Link {
			last = i
		}
	}
	next := net.Events[last]
	if next.Kind != scenario.LinkLoss {
		return false
	}
	next.AtS, next.Loss, next.BurstMs = round((next.AtS+next.UntilS)/2, 2), pick(d, 0.3, 1), 0
	if next.FlowShare = pick(d, 0, 0.125, 0.25); next.FlowShare == 0 {
		next.MinBytes = 1401
	}
	net.Events[last].UntilS = next.AtS
	net.Events = append(net.Events, next)
	return true
}

// HurtBehind adds a worse fault further along a path of the first, which it ends with.
func HurtBehind(net *Network) bool {
	s, _, after := alongFault(net)
	if len(after) == 0 {
		return false
	}
	first := net.Events[0]
	e := s.hurt(pick(s.dice, after...))
	e.AtS, e.UntilS, e.Loss = round(first.AtS+(first.UntilS-first.AtS)/4, 2), first.UntilS, pick(s.dice, 0.3, 1)
	return true
}

// PoliceBefore limits the probes on a link that leads to the fault.
func PoliceBefore(net *Network) bool {
	s, before, _ := alongFault(net)
	if len(before) > 0 {
		net.Links[pick(s.dice, before...).Index()].PolicePPS = pick[float64](s.dice, 100, 500)
	}
	return len(before) > 0
}

// alongFault returns the plain links that one flow takes before the first event's place, and after it.
func alongFault(net *Network) (s *stage, before, after []survey.Link) {
	s = &stage{dice: newDice(net.Seed, 3), net: net}
	s.resurvey(0)
	faulty := s.survey.Affected(&net.Events[0])
	flows := s.use(faulty[0]).Flows
	if len(flows) == 0 {
		return s, nil, nil
	}
	side := &before
	for _, l := range pick(s.dice, flows...).Forward {
		if slices.Contains(faulty, l) {
			side = &after
		} else if plain(s, l) {
			*side = append(*side, l)
		}
	}
	return s, before, after
}
