package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/series"
)

// expectRoutes takes each change as its two paths and its second.
func (s *summing) expectRoutes(start clock.Time, want string) error {
	s.wait(60)
	var got []string
	for key, cells := range s.cells {
		change := key.RouteChange()
		if cell := cells[series.SlotOf(change.Time, false)]; !cell.Withdrawn() && change.Site == "ams" && change.Prefix.Contains(summedTarget) {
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

func TestARouteChangeKeepsANetworkWhoseHopWasWithdrawn(t *testing.T) {
	if err := moveByWayOf(t, true, func(s *summing) evidence.Batch {
		b := s.trace(0, "1.1 2.1 * 9.1")
		for i := range b.Traces[0].Hops {
			b.Traces[0].Hops[i].Flags = evidence.Inferred
		}
		return b
	}); err != nil {
		t.Error(err)
	}
}

func TestARouteChangeGainsANetworkThatItsFirstTraceMissed(t *testing.T) {
	s := newSumming(t)
	start := s.now
	for _, path := range []string{"1.1 2.1 4.1 9.1", "1.1 3.1 * 9.1", "1.1 3.1 4.1 9.1"} {
		s.send("a", s.trace(0, path))
		s.wait(20)
		s.restore()
	}
	if err := s.expectRoutes(start, "[[1 2 4 9] [1 3 4 9] 20]"); err != nil {
		t.Error(err)
	}
}

func TestRouteChangesAreCorrectedByTracesThatComeLater(t *testing.T) {
	traces, random := [][2]int{{2, 0}, {3, 50}, {2, 200}, {4, 150}, {2, 120}, {2, 90}}, rand.New(rand.NewPCG(1, 0))
	for range 60 {
		for _, pause := range []int{1, 45} {
			s := newSumming(t)
			start := s.now
			s.wait(300)
			for _, trace := range traces {
				b := s.trace(0, fmt.Sprintf("1.1 %d.1 9.1", trace[0]))
				b.Traces[0].Time = start.Add(time.Duration(trace[1]) * time.Second)
				s.send("a", b)
				s.wait(pause)
				s.restore()
			}
			if err := s.expectRoutes(start, "[[1 2 9] [1 3 9] 50 [1 2 9] [1 4 9] 150 [1 3 9] [1 2 9] 90 [1 4 9] [1 2 9] 200]"); err != nil {
				t.Errorf("%v, %d s apart: %v", traces, pause, err)
			}
		}
		random.Shuffle(len(traces), func(i, j int) { traces[i], traces[j] = traces[j], traces[i] })
	}
}
