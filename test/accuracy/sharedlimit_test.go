//go:build long

package accuracy

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// heldBack limits the replies of the first site's gateway. It returns an error if the last site's agent is told to spare its own.
func heldBack(t *testing.T, oneAddress bool, later uint64) (wrong error) {
	sc := ending{links: threeBranches, small: true, to: 90, later: later}.scenario(t)
	for i := 0; oneAddress && i < len(sc.Sites); i++ {
		sc.Sites[i].Gateway = netip.MustParseAddr("192.168.1.1")
	}
	sc.Routers[slices.IndexFunc(sc.Routers, func(r scenario.Router) bool { return r.ID == "s0" })].ICMPRate = 2
	site := sc.Sites[len(sc.Sites)-1]
	var sender evidence.BatchID
	run := lab.Virtual{Scenario: sc, Cores: 1}
	run.Tap = func(b *evidence.Batch) error {
		if b.Site() == site.ID {
			sender = b.ID
		}
		return nil
	}
	run.Inspect = func(now clock.Time, e *engine.Engine) {
		if now != lab.VirtualStart.Add(sc.Duration()) {
			return
		}
		coverage := e.Plan(sender.Agent, sender.Incarnation, plan.Versions{}).Coverage
		for _, lease := range coverage.Leases {
			if lease.Addr == site.Gateway && lease.Rate < 2 {
				wrong = fmt.Errorf("%s may ask its gateway, which has no limit, %.1f times a second", site.ID, lease.Rate)
			}
		}
	}
	_, err := run.Run(t.Context())
	check(t, err)
	return wrong
}

func TestKnownGatewaysWithOneAddressShareAReplyLimit(t *testing.T) {
	t.Parallel()
	check(t, heldBack(t, false, 0))
	knownbug.Shows(t, `on day \d+ site5 may ask its gateway, which has no limit`, onSomeDay(0, 16, func(later uint64) error { return heldBack(t, true, later) }))
}
