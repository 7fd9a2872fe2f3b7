package solve

import (
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

func TestAFlowWithNoPathIsNotSaidToAvoidAPlace(t *testing.T) {
	probed := func(hops ...seam.Hop) *witness {
		return &witness{member: &member{Flow: &seam.Flow{Hops: hops}}, count: count{N: 10}}
	}
	v := &view{court: &court{}, trial: &trial{}, odds: newOdds(leastBase)}
	e := v.proof(nil, []*witness{probed(), probed(seam.Hop{Addr: netip.MustParseAddr("192.0.2.1")})}, 0.03, &verdict.Evidence{})
	if e.Avoiding.Flows != 1 || len(e.Flows) != 1 || len(e.Flows[0].Path) != 1 {
		t.Errorf("%d flows avoid the place, and these are listed: %+v", e.Avoiding.Flows, e.Flows)
	}
}

func TestAListedFlowHasItsLabel(t *testing.T) {
	var e verdict.Evidence
	show(&e, []*witness{{member: &member{Flow: &seam.Flow{Tuple: evidence.Flow{Label: 7}}}, count: count{N: 10}}}, true)
	if len(e.Flows) != 1 || e.Flows[0].Label != 7 {
		t.Errorf("%+v", e.Flows)
	}
}

func TestADelayIsChartedFromTheFlowsThatCrossIt(t *testing.T) {
	const at = 100
	crossing := &witness{member: &member{Arms: []*arm{{Slots: []slot{{At: at, Both: count{N: 10, K: 10}}}}}}}
	v := &view{trial: &trial{Symptom: delay, Excess: 30 * time.Millisecond, Heard: slotTime(at + 10)}}
	v.course = []moment{{at: at, fair: count{N: 25, K: 10}}}
	var e verdict.Evidence
	v.extend(&e, []*witness{crossing})
	if len(e.Series) != 1 || e.Series[0].AddedDelayMs != 30 {
		t.Errorf("it charts %+v", e.Series)
	}
}
