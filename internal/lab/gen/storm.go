package gen

import (
	"slices"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
)

// Storms are classes in which many places fail together. They are run only when asked for by name.
var Storms = []Class{
	{"storm", 0.90, storm},
	{"dead-provider", 0.95, deadProvider},
}

// storm hurts from 30 to 60 plain links within two seconds, whether or not they share flows.
func storm(s *stage) {
	const fewest, most = 30, 60
	links, taken := s.fitting(plain), 0
	for want := s.within(fewest, most); taken < want && len(links) > 0; taken++ {
		l := pick(s.dice, links...)
		links = slices.DeleteFunc(links, func(other survey.Link) bool { return other.Index() == l.Index() })
		e := s.hurt(l)
		e.AtS, e.Loss = round(s.onset+s.between(0, 2), 2), pick(s.dice, plainLoss, plainLoss, 0.05, 0.1, 0.3)
	}
	s.unfit = taken < fewest
}

// deadProvider makes every transit router of one network drop all that it forwards.
func deadProvider(s *stage) {
	near, _ := s.ends(s.drawLink(plain))
	for i := range s.net.Routers {
		if r := &s.net.Routers[i]; r.Transit && r.ASN == near.ASN {
			s.during(scenario.Event{Kind: scenario.RouterLoss, Router: r.ID, Loss: 1})
		}
	}
}
