package gen

import (
	"cmp"
	"slices"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
)

// Storms are classes in which many places fail together, and one unrelated link some time later. They are run only when asked for by name.
var Storms = []Class{
	{"storm", 0.90, withUnrelated(storm)},
	{"fibre-cut", 0.90, withUnrelated(fibreCut)},
	{"dead-provider", 0.95, withUnrelated(deadProvider)},
}

const fewestInStorm, mostInStorm = 30, 60

// storm hurts from 30 to 60 plain links within two seconds, whether or not they share flows.
func storm(s *stage) {
	links, taken := s.fitting(plain), 0
	for want := s.within(fewestInStorm, mostInStorm); taken < want && len(links) > 0; taken++ {
		l := pick(s.dice, links...)
		links = slices.DeleteFunc(links, func(other survey.Link) bool { return other.Index() == l.Index() })
		e := s.hurt(l)
		e.AtS, e.Loss = round(s.onset+s.between(0, 2), 2), pick(s.dice, plainLoss, plainLoss, 0.05, 0.1, 0.3)
	}
	s.unfit = taken < fewestInStorm
}

// fibreCut kills a third of its 30 to 60 links, both ways and at once. The rest congest within two seconds.
func fibreCut(s *stage) {
	storm(s)
	for i := 0; i < len(s.net.Events); i += 3 {
		e := &s.net.Events[i]
		e.AtS, e.From, e.Loss = s.onset, "", 1
	}
}

// deadProvider makes every transit router of one network drop all that it forwards.
// The network has several, and not most of all: something must be left to probe.
func deadProvider(s *stage) {
	routers, all := map[uint32][]string{}, 0
	for i := range s.net.Routers {
		if r := &s.net.Routers[i]; r.Transit {
			routers[r.ASN], all = append(routers[r.ASN], r.ID), all+1
		}
	}
	near, _ := s.ends(s.drawLink(plain, func(s *stage, l survey.Link) bool {
		near, _ := s.ends(l)
		return len(routers[near.ASN]) >= 3 && 2*len(routers[near.ASN]) < all
	}))
	for _, id := range routers[near.ASN] {
		s.during(scenario.Event{Kind: scenario.RouterLoss, Router: id, Loss: 1})
	}
}

// withUnrelated adds a plain fault 30 to 40 s into a storm, on a link from the tenth whose flows the storm hurts least.
func withUnrelated(draw func(*stage)) func(*stage) {
	return func(s *stage) {
		if draw(s); s.unfit {
			return
		}
		loss := map[survey.Link]float64{}
		for i := range s.net.Events {
			for _, l := range s.survey.Affected(&s.net.Events[i]) {
				loss[l] = s.net.Events[i].Loss
			}
		}
		harm := func(l survey.Link) (sum float64) {
			for _, f := range s.use(l).Flows {
				for _, crossed := range slices.Concat(f.Forward, f.Return) {
					sum += loss[crossed] / float64(len(s.use(l).Flows))
				}
			}
			return sum
		}
		links := s.fitting(plain, func(_ *stage, l survey.Link) bool { return loss[l]+loss[l.Reverse()] == 0 })
		if s.unfit = len(links) == 0; s.unfit {
			return
		}
		s.Shuffle(len(links), func(i, j int) { links[i], links[j] = links[j], links[i] })
		slices.SortStableFunc(links, func(a, b survey.Link) int { return cmp.Compare(harm(a), harm(b)) })
		s.hurt(pick(s.dice, links[:1+len(links)/10]...)).AtS = round(s.onset+s.between(30, 40), 2)
	}
}
