package gen

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
)

// maxOverlap is the share of a faulty link's flows that may meet other faults.
// At 3% each, that adds 0.25% to a background that is allowed 0.5%.
const maxOverlap = 0.08

// Schedule is a long run of plain faults.
type Schedule struct {
	Faults int
	// GapS is the least time between onsets, and HoldS how long each fault lasts.
	GapS, HoldS float64
	// UntilS, if set, leaves out the faults whose turn would make the run longer. Those are mostly on busy links.
	UntilS float64
}

// booking is a fault, and the share of its flows that meets other faults.
type booking struct {
	link    survey.Link
	atS     float64
	overlap float64
}

// Stage replaces the network's events with the faults, and a decoy for every
// fourth if opts asks for any. Links are drawn uniformly, and none is passed
// over: one that would confound another waits its turn.
func (plan Schedule) Stage(net *Network, opts Options) error {
	s := newStage(net, opts)
	links := s.fitting(plain)
	if len(links) == 0 {
		return fmt.Errorf("plain faults in %s: %w", net.Name, ErrNoFit)
	}
	var booked []booking
	first, last := s.onset, s.onset
	for i := range plan.Faults {
		next := booking{link: pick(s.dice, links...), atS: first + float64(i)*plan.GapS}
		for !plan.tooLate(next) && !plan.admit(s.survey, booked, &next) {
			next.atS += max(plan.GapS, 1)
		}
		if plan.tooLate(next) {
			continue
		}
		booked = append(booked, next)
		s.onset, last = round(next.atS, 2), max(last, next.atS)
		s.hurt(next.link).UntilS = round(next.atS+plan.HoldS, 2)
		if opts.Decoys > 0 && i%4 == 0 {
			pick(s.dice, harmless...)(s, s.onset)
		}
	}
	if len(booked) == 0 && plan.UntilS > 0 {
		return fmt.Errorf("no fault fits in %g s: the first needs %.0f", plan.UntilS, math.Ceil(first+plan.HoldS+afterS))
	}
	slices.SortStableFunc(net.Events, func(a, b scenario.Event) int { return cmp.Compare(a.AtS, b.AtS) })
	net.DurationS = float64(int(last + plan.HoldS + afterS))
	return nil
}

func (plan Schedule) tooLate(b booking) bool {
	return plan.UntilS > 0 && b.atS+plan.HoldS+afterS > plan.UntilS
}

// admit reports whether a fault can run at its time, and if so charges its overlaps.
func (plan Schedule) admit(view *survey.Survey, booked []booking, next *booking) bool {
	charges := make([]float64, len(booked))
	total := 0.0
	for i, other := range booked {
		apart := max(next.atS-other.atS, other.atS-next.atS)
		// The last fault's verdict may stand for a minute, and would be credited to this one.
		if other.link.Index() == next.link.Index() && apart < plan.HoldS+60 {
			return false
		}
		if apart >= plan.HoldS {
			continue
		}
		charges[i] = view.Overlap(other.link, next.link)
		total += view.Overlap(next.link, other.link)
		if total > maxOverlap || other.overlap+charges[i] > maxOverlap {
			return false
		}
	}
	for i := range booked {
		booked[i].overlap += charges[i]
	}
	next.overlap = total
	return true
}

func confounds(view *survey.Survey, a, b survey.Link) bool {
	return a.Index() == b.Index() || view.Overlap(a, b) > maxOverlap/2 || view.Overlap(b, a) > maxOverlap/2
}
