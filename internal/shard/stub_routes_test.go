package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// expectRoutes takes each change as its two paths and its second.
func (s *summing) expectRoutes(start clock.Time, want string) error {
	s.wait(60)
	var got []string
	for key := range s.cells {
		if change := key.RouteChange(); change.Site == "ams" && change.Prefix.Contains(summedTarget) {
			got = append(got, fmt.Sprint(change.Before, change.After, change.Time.Sub(start).Seconds()))
		}
	}
	if slices.Sort(got); fmt.Sprint(got) != want {
		return fmt.Errorf("the changes are %v", got)
	}
	return nil
}

func moveByWayOf(t *testing.T, inferred bool, part func(*summing) evidence.Batch) error {
	s := newSumming(t)
	start, first := s.now, s.trace(0, "1.1 2.1 4.1 9.1")
	if inferred {
		first.Traces[0].Hops[2].Flags = evidence.Inferred
	}
	s.send("a", first)
	s.wait(40)
	s.send("a", part(s))
	s.wait(2)
	s.send("a", s.trace(0, "1.1 3.1 4.1 9.1"))
	return s.expectRoutes(start, "[[1 2 4 9] [1 3 4 9] 42]")
}

func TestARouteChangeIsFromTheLastWholePath(t *testing.T) {
	if err := moveByWayOf(t, false, func(s *summing) evidence.Batch { return s.trace(0, "1.1 2.2!") }); err != nil {
		t.Error(err)
	}
}

func TestKnownARouteChangeLacksANetworkWhoseHopWasInferred(t *testing.T) {
	knownbug.Shows(t, `\[1 2 9\] \[1 3 4 9\]`, moveByWayOf(t, true, func(s *summing) evidence.Batch {
		b := s.trace(0, "1.1 2.1 * 9.1")
		for i := range b.Traces[0].Hops {
			b.Traces[0].Hops[i].Flags = evidence.Inferred
		}
		return b
	}))
}

func TestKnownARouteChangeIsNotCorrectedByTracesThatComeLater(t *testing.T) {
	s := newSumming(t)
	start := s.now
	s.wait(300)
	for _, trace := range [][2]int{{2, 0}, {3, 50}, {2, 200}, {4, 150}, {2, 120}, {2, 90}} {
		b := s.trace(0, fmt.Sprintf("1.1 %d.1 9.1", trace[0]))
		b.Traces[0].Time = start.Add(time.Duration(trace[1]) * time.Second)
		s.send("a", b)
		s.wait(1)
	}
	knownbug.Shows(t, `\[1 3 9\] \[1 2 9\] 120 `, s.expectRoutes(start, "[[1 2 9] [1 3 9] 50 [1 2 9] [1 4 9] 150 [1 3 9] [1 2 9] 90 [1 4 9] [1 2 9] 200]"))
}
