package planner

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
)

func TestKnownAnOutageAsARoutersLoadRisesPassesForALimit(t *testing.T) {
	var wrong error
	for seconds := range time.Duration(12) {
		w := newWorld(4, 1, 0)
		w.hops = func(*model) []netip.Addr { return []netip.Addr{hop} }
		w.run(30*time.Second, nil)
		for i := range 7 {
			w.join(fmt.Sprint("site", i%4))
		}
		w.host(hop).loss = 0.5
		w.run(seconds*time.Second, nil)
		w.host(hop).loss = 0
		if w.run(30*time.Second, nil); w.Limits() != nil {
			wrong = fmt.Errorf("an outage of %d s taught %+v", seconds, w.Limits())
		}
	}
	knownbug.Shows(t, wrong)
}
