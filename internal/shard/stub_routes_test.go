package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/clock"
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

func TestARouteChangeIsFromTheLastWholePath(t *testing.T) {
	s := newSumming(t)
	start := s.now
	s.send("a", s.trace(0, "1.1 2.1 4.1 9.1"))
	s.wait(40)
	s.send("a", s.trace(0, "1.1 2.2!"))
	s.wait(2)
	s.send("a", s.trace(0, "1.1 3.1 4.1 9.1"))
	if err := s.expectRoutes(start, "[[1 2 4 9] [1 3 4 9] 42]"); err != nil {
		t.Error(err)
	}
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
	knownbug.Shows(t, `the changes are .*\[1 3 9\] \[1 2 9\] 120 `, s.expectRoutes(start, "[[1 2 9] [1 3 9] 50 [1 2 9] [1 4 9] 150 [1 3 9] [1 2 9] 90 [1 4 9] [1 2 9] 200]"))
}
