package agent

import (
	"errors"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

func TestKnownTheSecondOfTwoLinksIntoASilentRouterIsNamedLate(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, `the second link has no name`, firstWrong(0, 20, func(seed uint64) error {
		sc := threeSites(seed)
		findRouter(sc, "j2").Silent = true
		sc.Events = []scenario.Event{
			{AtS: 40, Kind: scenario.LinkLoss, Link: "b1.0-j2", From: "b1.0", Loss: 0.2},
			{AtS: 80, Kind: scenario.LinkLoss, Link: "b1.1-j2", From: "b1.1", Loss: 0.2},
		}
		cluster := newWorld(t, sc).reportToEngine(3, 400)
		namedAfter := func(link string) bool {
			return slices.ContainsFunc(cluster.open(), func(v verdict.Verdict) bool {
				return v.State == verdict.Named && slices.ContainsFunc(v.Links, func(l verdict.Link) bool { return l.Near == findLink(sc, link).BAddr })
			})
		}
		cluster.requireOpen(80)
		if cluster.requireOpen(120); !namedAfter("j1-b1.1") {
			return errors.New("the second link has no name after 40 s")
		}
		return nil
	}))
}
