package solve

import (
	"fmt"
	"slices"
	"strings"

	"hopscope/internal/model/verdict"
)

// shownPairs bounds the pairs that a proof lists.
const shownPairs = 6

// wayBack puts the test of direction as a rival, with the counts that removed it.
func (v *view) wayBack(best *rival) verdict.Rival {
	way := verdict.Rival{What: "a way back", Margin: v.bearing.outward()}
	if v.Finding.TwoWay {
		way.Margin, way.Why = v.far-v.near, "replies from past the place suffer, and those from before it do not; its two directions look the same"
		return way
	}
	d := &verdict.Direction{From: slotTime(v.course[0].at), To: v.now}
	among := map[*witness]bool{}
	for _, c := range best.sufferers() {
		if among[c.witness] = true; c.oneWay {
			addTo(&d.OneWay, c.count)
		}
	}
	pairs := slices.DeleteFunc(v.pairs(among), v.mute)
	for _, m := range pairs {
		addTo(&d.Crossing, m.treated.count)
		addTo(&d.Beside, m.control.count)
	}
	for _, m := range pairs[:min(len(pairs), shownPairs)] {
		var e verdict.Evidence
		show(&e, []*witness{m.treated}, true)
		show(&e, []*witness{m.control}, false)
		d.Pairs = append(d.Pairs, [2]verdict.FlowEvidence(e.Flows))
	}
	way.Direction, way.Why = d, v.told(d)
	return way
}

func addTo(sum *verdict.Counts, c count) {
	sum.Flows, sum.Sent, sum.Bad = sum.Flows+1, sum.Sent+uint64(c.N), sum.Bad+uint64(c.K)
}

// told words the tests that speak for the way out.
func (v *view) told(d *verdict.Direction) string {
	var tests []string
	if v.bearing.siblings > 0 {
		tests = append(tests, fmt.Sprintf("of flows between the same ends, those across the place had %d of %d probes %s, and those beside it %d of %d",
			d.Crossing.Bad, d.Crossing.Sent, [symptoms]string{"lost", "late"}[v.Symptom], d.Beside.Bad, d.Beside.Sent))
	}
	if v.bearing.oneWay > 0 {
		tests = append(tests, fmt.Sprintf("%d of %d probes between agents never arrived", d.OneWay.Bad, d.OneWay.Sent))
	}
	if v.bearing.hops > 0 {
		tests = append(tests, "where the branches meet again, replies to the flows that came across it suffer more")
	}
	return strings.Join(tests, "; ")
}
