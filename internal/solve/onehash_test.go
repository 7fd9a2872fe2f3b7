//go:build long

package solve_test

import "testing"

// At first all the flows at one address seem to suffer, and nothing joins it to the router's other address.
func TestKnownWhereOneHashPicksALinkAndTheNextItsTwinIsNamedAtFirst(t *testing.T) {
	t.Parallel()
	s := parse(t, `
		unsolved blame
		shows false_blame: v-1 (link|segment) [^:]*in-mid\.2
		path s0,s1,s2 in mid w0,w1 out d0,d1,d2,d3,s3,s4,s5
		path in mid
		router mid reply_from=egress
		from 20 link_loss link=in-mid from=in loss=0.04
		allow right
		until 30`)
	s.check(t, s.network.scenario(t, 15, s.seconds))
}
