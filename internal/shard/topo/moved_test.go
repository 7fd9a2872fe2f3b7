package topo_test

import (
	"errors"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// D moves from behind b to behind x, while another host keeps b in use.
func TestAHostThatMovesDoesNotJoinItsLastRouters(t *testing.T) {
	m := topo.New()
	moving := define(m, "ams", 1)
	staying := m.DefineRecorded(&evidence.FlowDef{Agent: "ams", Site: "ams", Flow: evidence.Flow{Src: addr(1), Dst: addr('E')}})
	toOther := trace("abD")
	toOther.Hops[2].Addr = addr('E')
	m.Trace(staying, toOther, 1)
	m.Trace(moving, trace("abD"), 1)
	m.Trace(moving, trace("axD"), 2)
	outlast(m)
	b := m.FindAddr(addr('b'))
	if b == 0 || spell(m, moving) != "axD" {
		t.Fatalf("the paths are %s and %s", spell(m, moving), spell(m, staying))
	}
	var wrong error
	if len(m.Housemates(b)) > 1 {
		wrong = errors.New("the host's old last hop and its new one are still one router")
	}
	knownbug.Shows(t, wrong)
}
