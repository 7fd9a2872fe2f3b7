package shard

import (
	"fmt"
	"testing"
)

func TestARouteChangeIsFromTheLastWholePath(t *testing.T) {
	s := newSumming(t)
	for _, step := range []struct {
		path    string
		seconds int
	}{{"1.1 2.1 4.1 9.1", 40}, {"1.1 2.2!", 2}, {"1.1 3.1 4.1 9.1", 40}} {
		s.send("a", s.trace(0, step.path))
		s.wait(step.seconds)
	}
	var got string
	for key := range s.cells {
		if change := key.RouteChange(); change.Site == "ams" && change.Prefix.Contains(summedTarget) {
			got += fmt.Sprint(change.Before, ">", change.After)
		}
	}
	if got != "[1 2 4 9]>[1 3 4 9]" {
		t.Error(got)
	}
}
