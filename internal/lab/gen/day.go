package gen

import (
	"fmt"
	"slices"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
)

// Day is one fault followed from its start to well after its repair.
type Day struct {
	// Class is the kind of fault, and Course what happens to it.
	Class, Course string
	// OnsetS is when it starts, and RepairS when it last stops.
	OnsetS, RepairS float64
}

// dayClasses have one event each. Those that are listed twice are drawn twice as often.
var dayClasses = []string{
	"plain-one", "plain-one", "plain-one", "delay", "delay", "heavy-loss", "black-hole", "router", "dead-router",
	"return-unseen", "lone-uplink", "edge-link", "some-flows", "bursty", "silent-hop",
}

// A course adds to or rewrites a day's only event, which lasts from 150 to 210 s.
type course struct {
	name string
	draw func(s *stage, fault scenario.Event)
}

var courses = []course{
	{"steady", func(*stage, scenario.Event) {}},
	{"eases", changes(1.0 / 3)},
	{"worsens", changes(4)},
	{"flaps", flaps},
	{"drained", drainedAwhile},
	{"rerouted", routesMove},
	{"overlapped", overlapped},
}

// StageDay replaces the network's events with a day's, all drawn from its seed. It leaves the duration to the caller.
func StageDay(net *Network, opts Options) (Day, error) {
	s := newStage(net, opts)
	class, err := ClassNamed(pick(s.dice, dayClasses...))
	if err != nil {
		return Day{}, err
	}
	course := pick(s.dice, courses...)
	if class.draw(s); !s.unfit {
		net.Events[0].UntilS = round(s.onset+s.between(150, 210), 2)
		course.draw(s, net.Events[0])
	}
	if s.unfit {
		return Day{}, fmt.Errorf("%s that %s in %s: %w", class.Name, course.name, net.Name, ErrNoFit)
	}
	day := Day{Class: class.Name, Course: course.name, OnsetS: s.onset}
	for i := range net.Events {
		if survey.IsFault(&net.Events[i]) {
			day.RepairS = max(day.RepairS, net.Events[i].UntilS)
		}
	}
	for range opts.Decoys {
		pick(s.dice, harmless...)(s, s.between(s.onset-20, day.RepairS-60))
	}
	return day, nil
}

// changes scales the harm part of the way through. It stays well above the background.
func changes(times float64) func(*stage, scenario.Event) {
	return func(s *stage, fault scenario.Event) {
		fault.AtS = round(fault.AtS+s.between(40, 90), 2)
		s.net.Events[0].UntilS = fault.AtS
		if fault.Kind == scenario.LinkDelay {
			fault.AddedMs = round(max(8, fault.AddedMs*times), 1)
		} else {
			fault.Loss = round(min(1, max(fault.Loss*times, min(fault.Loss, 0.02+fault.FlowShare/4))), 3)
		}
		s.add(fault)
	}
}

func flaps(s *stage, fault scenario.Event) {
	s.net.Events = nil
	spellS, pauseS := s.between(10, 40), s.between(8, 40)
	for spell := fault; spell.AtS < fault.UntilS; spell.AtS = round(spell.UntilS+pauseS*s.between(0.8, 1.2), 2) {
		spell.UntilS = round(spell.AtS+spellS*s.between(0.8, 1.2), 2)
		s.add(spell)
	}
}

// drainedAwhile steers traffic off the fault, and back either before its repair or after.
func drainedAwhile(s *stage, fault scenario.Event) {
	atS := round(fault.AtS+s.between(20, 60), 2)
	untilS := round(pick(s.dice, atS+s.between(30, 80), fault.UntilS+s.between(10, 60)), 2)
	for _, l := range s.survey.Affected(&fault) {
		if fault.Link == "" || l == s.survey.Affected(&fault)[0] {
			s.raiseCost(l, atS).UntilS = untilS
		}
	}
}

// routesMove reshuffles the flows at the fault's near router, and moves traffic off a link beside it and one elsewhere.
func routesMove(s *stage, fault scenario.Event) {
	when := func() float64 { return round(s.between(fault.AtS+5, fault.UntilS-20), 2) }
	faulty := s.survey.Affected(&fault)[0]
	near, _ := s.survey.Ends(faulty)
	s.awhile(scenario.Event{Kind: scenario.Rehash, Router: s.net.Routers[near].ID}, when())
	for _, l := range []survey.Link{pick(s.dice, s.survey.Out(near)...), pick(s.dice, s.crossed...)} {
		if !slices.ContainsFunc(s.net.Events, func(e scenario.Event) bool { return e.Link == s.net.Links[l.Index()].ID }) {
			e := s.raiseCost(l, when())
			e.UntilS = round(e.AtS+s.between(20, 80), 2)
		}
	}
}

// overlapped adds a second fault, half the time on a path of the first. It may end before the first or after.
func overlapped(s *stage, fault scenario.Event) {
	first := s.survey.Affected(&fault)
	apart := func(_ *stage, l survey.Link) bool {
		return !slices.Contains(first, l) && !slices.Contains(first, l.Reverse())
	}
	onItsPath := func(s *stage, l survey.Link) bool { return s.survey.Overlap(first[0], l) > 0 }
	links := s.fitting(plain, apart, onItsPath)
	if len(links) == 0 || pick(s.dice, false, true) {
		links = []survey.Link{s.drawLink(plain, apart)}
	}
	e := s.hurt(pick(s.dice, links...))
	e.AtS, e.Loss = round(fault.AtS+s.between(10, 80), 2), pick(s.dice, plainLoss, plainLoss, 0.3, 1)
	e.UntilS = round(e.AtS+s.between(50, 150), 2)
}
