package shard

import "testing"

// No flow is placed across a link that leaves a router which sprays packets, so the map shows no way from an egress to it.
func TestAHoleMayHideAFaultThatNoFlowIsTracedAcross(t *testing.T) {
	const egress, spine, alias, next = 1, 2, 3, 4
	v := NewVicinity()
	v.After[next] = 1
	holed := Course{{Node: egress, TTL: 1}, {Node: alias, TTL: 5}, {Node: next, TTL: 6}}
	seen := Course{{Node: egress, TTL: 1}, {Node: spine, TTL: 4}, {Node: alias, TTL: 5}, {Node: next, TTL: 6}}
	if !v.Hides(holed, 0) || v.Hides(seen, 0) {
		t.Errorf("a hole where the fault would be hides it: %v; one before that: %v", v.Hides(holed, 0), v.Hides(seen, 0))
	}
}
