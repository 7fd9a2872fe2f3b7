package score

import (
	"fmt"
	"net/netip"
	"slices"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
)

// A setting is the network as traces saw it around the time of a claim. Most claims share one with many others.
type setting struct {
	view *survey.Map
	// hushed lists the routers that an event silenced at some moment.
	hushed []int
	// routedAtS are two times whose routes count.
	routedAtS [2]float64
	// knownWays has the links that a verdict's link stands for.
	knownWays map[way][]survey.Link
}

// A way is a verdict's link, with one reading of its addresses.
type way struct {
	nearAddr, farAddr netip.Addr
	near, far, steps  int
}

func (j *Judge) settingOf(during span) *setting {
	var hushed []int
	for i := range j.view.Scenario.Events {
		if e := &j.view.Scenario.Events[i]; e.Silent && e.Kind == scenario.ICMPLimit && during.meets(span{e.AtS, end(e)}) {
			hushed = append(hushed, j.view.Router(e.Router))
		}
	}
	times := [2]float64{during.from, min(during.from+graceS, during.to)}
	// Before the start, no event has changed a route.
	key := fmt.Sprint(hushed, j.routedSince(times[0]), j.routedSince(times[1]), times[0] < 0, times[1] < 0)
	if j.settings[key] == nil {
		j.settings[key] = &setting{view: j.view, hushed: hushed, routedAtS: times, knownWays: map[way][]survey.Link{}}
	}
	return j.settings[key]
}

// silent counts the routers that no trace shows, too.
func (s *setting) silent(router int) bool {
	r := &s.view.Scenario.Routers[router]
	return r.Silent || takesNoStep(r) || slices.Contains(s.hushed, router)
}

// routes reports whether a link led toward a router.
func (s *setting) routes(l survey.Link, dest int) bool {
	return s.view.Routes(l, dest, s.routedAtS[0]) || s.view.Routes(l, dest, s.routedAtS[1])
}
