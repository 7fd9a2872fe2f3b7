package solve

import (
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
)

// Where only siblings speak for the way out, a trial has their agents send UDP to the same targets. Some of those flows cross
// the suspect and some do not, and all get the same "port unreachable". An agent keeps within a host's ration of those.
// Linux hashes an error by the header that it quotes: in IPv4 by the addresses, but in IPv6 by the flow label too, so only IPv4 serves.

const (
	// A round makes datagramPorts flows between each of datagramEnds pairs of hosts. There are up to datagramRounds, datagramsEvery apart.
	datagramEnds, datagramPorts, datagramRounds = 12, 4, 3
	datagramsEvery                              = 4 * time.Second
	// Agents send from firstPort on, to a port that hosts keep closed.
	firstPort, sourcePorts, closedPort = 61000, 4096, 33434
)

// datagrams are the UDP flows that a trial has called for. They are pinned, since no agent would keep them otherwise.
type datagrams struct {
	Keys   []seam.Key
	Rounds int
	// Due is when the next round may be.
	Due clock.Time
}

func isDatagram(w *witness) bool {
	return w.Flow.Tuple.Proto == evidence.UDP && w.Flow.Tuple.Src.Is4() && !w.Flow.Peer
}

// pinDatagrams appends the pins of all trials.
func (s *Solver) pinDatagrams(pins []seam.Pin) []seam.Pin {
	for _, t := range s.Trials {
		for _, key := range t.Datagrams.Keys {
			pins = append(pins, seam.Pin{Key: key})
		}
	}
	return pins
}

// hearDatagrams has trials follow the flows that they called for, once a trace has reached the target.
func (s *Solver) hearDatagrams(cut *seam.Cut) {
	callers := map[seam.Key]*trial{}
	for _, t := range s.Trials {
		for _, key := range t.Datagrams.Keys {
			callers[key] = t
		}
	}
	for i := 0; len(callers) > 0 && i < len(cut.Reports); i++ {
		for _, p := range cut.Reports[i].Pinned {
			if t := callers[p.Key]; t != nil && p.Flow != nil && p.Flow.Reached {
				t.join(p.Flow)
			}
		}
	}
}

// wantDatagrams calls for more flows while the direction rests on siblings, and probes the pairs among those that it has.
func (v *view) wantDatagrams(want prescription, dose float64) {
	d, b := &v.Datagrams, v.bearing
	if !v.directionOpen() || v.Symptom != loss || !v.uses(ruleDatagrams) {
		d.Keys = nil
		return
	}
	pairs := v.datagramPairs(func(w *witness) bool { return w.crosses })
	for _, m := range pairs[:min(len(pairs), v.Controls)] {
		want.share([]*witness{m.treated, m.control}, 2, v.PairRate*dose*v.plenty()/float64(min(len(pairs), v.Controls)))
	}
	switch {
	case v.why != noDirection || !v.testing() || b.siblings < 2*v.Outward || !v.waited(v.Patience):
		// Cheaper evidence is on its way.
	case len(pairs) >= v.Controls/2 || d.Rounds == datagramRounds || v.Kinds.Only != evidence.AnyKind:
	case v.now >= d.Due && v.mayTraceMany() && v.rationed() <= 1:
		d.Due, d.Rounds = v.now.Add(datagramsEvery), d.Rounds+1
		v.callDatagrams()
	}
}

// callDatagrams picks hosts that are known to have ways across the suspect and round it. One that refuses TCP is likely to refuse UDP.
func (v *view) callDatagrams() {
	var bases []*witness
	for _, m := range v.tellingPairs() {
		t := &m.treated.Flow.Tuple
		same := func(o *witness) bool { return o.Flow.Tuple.Src == t.Src && o.Flow.Tuple.Dst == t.Dst }
		if t.DstPort == closedPort && t.Src.Is4() && m.treated.Flow.Live && !slices.ContainsFunc(bases, same) {
			bases = append(bases, m.treated)
		}
	}
	d := &v.Datagrams
	for _, w := range spread(bases, datagramEnds) {
		for range datagramPorts {
			const stride = 1237
			port := uint16(firstPort + (int(v.ID)*stride+len(d.Keys))%sourcePorts)
			tuple := evidence.Flow{Src: w.Flow.Tuple.Src, Dst: w.Flow.Tuple.Dst, Proto: evidence.UDP, SrcPort: port, DstPort: closedPort, Class: w.Flow.Tuple.Class}
			d.Keys = append(d.Keys, seam.Key{Agent: w.Flow.Agent, Tuple: tuple})
		}
	}
}

// datagramPairs matches each wanted UDP flow with one between the same hosts that goes round the suspect. Several may share that.
func (v *view) datagramPairs(wanted func(*witness) bool) (pairs []match) {
	controls := map[[2]netip.Addr][]*witness{}
	hosts := func(w *witness) [2]netip.Addr { return [2]netip.Addr{w.Flow.Tuple.Src, w.Flow.Tuple.Dst} }
	for _, w := range keep(v.others, isDatagram) {
		controls[hosts(w)] = append(controls[hosts(w)], w)
	}
	for _, w := range keep(v.panel, isDatagram) {
		waiting := controls[hosts(w)]
		if i := slices.IndexFunc(waiting, func(c *witness) bool { return v.parts(w, c) }); i >= 0 && wanted(w) {
			pairs, controls[hosts(w)] = append(pairs, match{w, waiting[i]}), slices.Concat(waiting[i+1:], waiting[:i+1])
		}
	}
	return pairs
}

// byDatagrams weighs the pairs of a claim's flows, but for those whose control is none.
func (v *view) byDatagrams(among map[*witness]bool, noControl func(*witness) bool) float64 {
	var ways errorWays
	counted := map[*witness]bool{}
	for _, m := range v.datagramPairs(func(w *witness) bool { return among[w] && v.uses(ruleDatagrams) }) {
		if v.mute(m) || noControl(m.control) {
			continue
		}
		y := ways.between(m.treated.Flow.Tuple.Src, m.treated.Flow.Tuple.Dst)
		if v.expose(y, m.treated.count, shares[v.cell/len(rates)]); !counted[m.control] {
			counted[m.control] = true
			v.expose(y, m.control.count, 0)
		}
	}
	return ways.outward()
}
