package shard

import "testing"

func TestOldStartsDoNotCutAnAgentOffItsPlan(t *testing.T) {
	var r Router
	for start := range uint64(20) {
		r.Route("a", start, "ams")
	}
	if shard, known := r.Find("a", 0); !known || shard != Of("ams") || r.Route("a", 0, "") != 1<<shard {
		t.Errorf("the live start's plan is in shard %d: %v", shard, known)
	}
}
