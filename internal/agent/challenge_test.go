package agent

import "testing"

// Two weak signs meet by chance where branches differ in length: the trace is shorter than the last, and one ping is lost.
func TestOnlyANearerAnswerIsTakenForAFirewallsOnWeakSigns(t *testing.T) {
	const vouched = 54
	for _, c := range []struct {
		replyTTL         uint8
		accepted, walled bool
	}{{52, false, false}, {52, true, false}, {55, true, false}, {58, true, true}, {58, false, true}} {
		host := &target{length: 13}
		host.vouched, host.pings, host.listens = vouched, true, true
		j := &job{course: course{flow: &flow{target: host}, kind: retrace, end: 11}}
		j.accepted, j.hops[j.end].replyTTL = c.accepted, c.replyTTL
		if j.walled(second(100)) != c.walled {
			t.Errorf("%+v is judged otherwise", c)
		}
	}
}
