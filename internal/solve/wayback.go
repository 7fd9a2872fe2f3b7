package solve

import (
	"cmp"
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
	// Those with one way back prove most.
	pairs = append(slices.DeleteFunc(v.datagramPairs(func(w *witness) bool { return among[w] && !w.Paired }), v.mute), pairs...)
	for _, m := range pairs[:min(len(pairs), shownPairs)] {
		var e verdict.Evidence
		show(&e, []*witness{m.treated}, true)
		show(&e, []*witness{m.control}, false)
		d.Pairs = append(d.Pairs, [2]verdict.FlowEvidence(e.Flows))
	}
	v.showLegs(d, func(w *witness) bool { return among[w] })
	way.Direction, way.Why = d, v.told(d)
	return way
}

// showLegs adds what listeners and borrowed flows say of the wanted flows.
func (v *view) showLegs(d *verdict.Direction, wanted func(*witness) bool) {
	told, loans := v.split(keep(v.panel, wanted)), v.loans(wanted)
	d.LostOut, d.LostBack = uint64(told.Out), uint64(told.Back)
	slices.SortStableFunc(loans, func(a, b loan) int { return cmp.Compare(min(b.N, b.owner.N), min(a.N, a.owner.N)) })
	for _, l := range loans[:min(len(loans), shownPairs)] {
		var e verdict.Evidence
		if show(&e, []*witness{l.owner}, true); len(e.Flows) == 0 {
			continue
		}
		own := e.Flows[0]
		other := verdict.FlowEvidence{Agent: l.Agent, Site: l.Site, Proto: own.Proto, Src: own.Src, Dst: own.Dst, Label: own.Label, Sent: uint64(l.N), Bad: uint64(l.K), PathSince: l.Retrace}
		for i := 0; l.Path != nil && i < len(l.Path.Hops); i++ {
			other.Path = append(other.Path, l.Path.Hops[i].Addr)
		}
		d.Borrowed = append(d.Borrowed, [2]verdict.FlowEvidence{own, other})
	}
}

// wayOut puts the way out as a rival of harm on a way back, if probes have removed it.
func (v *view) wayOut() []verdict.Rival {
	d, told := &verdict.Direction{From: slotTime(v.since()), To: v.now}, v.split(v.panel)
	v.showLegs(d, func(w *witness) bool { return w.crosses })
	way := verdict.Rival{What: "the way out", Direction: d}
	switch alike := -v.clearedWaysBack(); {
	case told.onlyBack(v.Params):
		way.Margin, way.Why = -told.outward(), fmt.Sprintf("TCP listeners had received %d of %d unanswered probes", d.LostBack, d.LostOut+d.LostBack)
	case v.clearedWaysOut() >= v.Witness:
		way.Margin, way.Why = v.clearedWaysOut(), "on flows that suffer, the last router's replies do not, and only their way back differs"
	case alike >= v.Witness && told.out <= 0:
		way.Margin, way.Why = alike, "the same packets fare no better from other sites, and their replies take the same way back"
	default:
		return nil
	}
	return []verdict.Rival{way}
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
	if v.bearing.oneWay > 0 && d.OneWay.Bad > 0 {
		tests = append(tests, fmt.Sprintf("%d of %d probes between agents never arrived", d.OneWay.Bad, d.OneWay.Sent))
	}
	if d.LostOut > 0 {
		tests = append(tests, fmt.Sprintf("TCP listeners had not received %d of %d unanswered probes", d.LostOut, d.LostOut+d.LostBack))
	}
	if v.bySize() > 0 {
		tests = append(tests, "only large probes suffer, and all replies are small")
	}
	if v.bearing.borrowed > 0 {
		tests = append(tests, "the same packets are answered when they go by another way out, though their replies take the same way back")
	}
	if v.bearing.datagrams > 0 {
		tests = append(tests, "of UDP flows whose replies are identical, those across the place suffer more")
	}
	if v.bearing.hops > 0 {
		tests = append(tests, "where the branches meet again, replies to the flows that came across it suffer more")
	}
	return strings.Join(tests, "; ")
}
