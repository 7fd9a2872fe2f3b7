package agent

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// truth is what the emulator did with one end-to-end probe.
type truth struct {
	at       clock.Time
	size     int
	answered bool
	// arrived is known only between agents.
	arrived bool
}

// truths has each flow's end-to-end probes, in the order that they were sent.
type truths map[evidence.Flow][]*truth

// keepTruths watches a's wire. Whatever stands between is added by middleboxes, and its answers are none of the target's.
func (w *world) keepTruths(a, reflector *testAgent, middleboxes func()) truths {
	all, stamped, last := truths{}, map[string]*truth{}, new(truth)
	a.send = func(at clock.Time, b []byte) bool {
		return w.walker.Send(at, b, func(at clock.Time, reply []byte) {
			if p := (packet.Packet{}); p.Parse(reply) == nil && p.Kind == packet.Datagram {
				last.arrived = true
			} else {
				last.answered = true
			}
			w.arrive(at, reply)
		})
	}
	middleboxes()
	send := a.send
	var previous *flow
	a.send = func(at clock.Time, b []byte) bool {
		// A witness looks like a result on the wire, so the core is asked what its last packet was for.
		if p := a.inflight.at(a.inflight.next - 1); p.flow != nil && p.purpose == endToEnd && p.sent == last.at && previous != nil {
			all[previous.key] = append(all[previous.key], last)
		}
		var p packet.Packet
		last, previous = &truth{at: at, size: len(b)}, nil
		if s := (packet.Stamp{}); p.Parse(b) == nil {
			if previous = (&flow{key: p.Flow}); p.Kind == packet.Datagram && s.Parse(p.Payload) {
				stamped[fmt.Sprint(p.Flow, s.Seq)] = last
			}
		}
		return send(at, b)
	}
	reflector.send = func(at clock.Time, b []byte) bool {
		return w.walker.Send(at, b, func(at clock.Time, reply []byte) {
			var p packet.Packet
			if s := (packet.Stamp{}); p.Parse(reply) == nil && p.Kind == packet.Datagram && s.Parse(p.Payload) {
				if probe := stamped[fmt.Sprint(p.Flow.Mirror(), s.SenderSeq)]; probe != nil {
					probe.answered = true
				}
			}
			w.arrive(at, reply)
		})
	}
	return all
}

func TestEachFlowsCountsAreTheEmulators(t *testing.T) {
	t.Parallel()
	seed := uint64(0)
	for _, firewall := range []string{"", "b0.0", "j1", "b1.0", "j2", "b2.0", "j3"} {
		for shorter := -2; shorter <= 2; shorter++ {
			seed++
			if err := countsAgree(t, seed, firewall, shorter); err != nil {
				t.Errorf("a firewall at %q, and back %d shorter: %v", firewall, shorter, err)
			}
		}
	}
}

// countsAgree compares every record, but for those of a new firewall's first seconds.
func countsAgree(t *testing.T, seed uint64, firewall string, shorter int) error {
	const wallFrom, wallKnown, end = 40, 65, 80
	rng := rand.New(rand.NewPCG(seed, 1))
	sc, _, _, _ := line(seed)
	addSite(sc, "j3", 1)
	for i := range sc.Links {
		sc.Links[i].JitterMs = 2 * rng.Float64()
	}
	for _, from := range []string{"j2", "b2.0"} {
		sc.Events = append(sc.Events, scenario.Event{AtS: 10, UntilS: 35, Kind: scenario.LinkLoss, Link: "j2-b2.0", From: from, Loss: 0.05 + rng.Float64()/10})
	}
	w := newWorld(t, sc)
	w.shortenWaysBack(shorter)
	a, reflector := w.start(0), w.add(NewCore(Config{Name: "far", Site: "far", Incarnation: 1, Addrs: sc.Sites[1].Agents, ReflectPort: DefaultReflectPort}, w.now))
	a.Apply(w.now, plan.Update{Assignment: &plan.Assignment{Version: 1, Peers: []netip.AddrPort{netip.AddrPortFrom(sc.Sites[1].Agents[0], DefaultReflectPort)}}})
	reflector.Apply(w.now, plan.Update{Assignment: &plan.Assignment{Version: 1, Fleet: sc.Sites[0].Agents}})
	all := w.keepTruths(a, reflector, func() { w.rejectIn(a, firewall, rejecter{from: wallFrom}) })
	w.runUntil(end)
	var sent, reported, lost, large, oneWay, late int
	for _, probes := range all {
		sent += len(probes)
	}
	for _, r := range a.records {
		if r.TTL != 0 {
			continue
		}
		key := a.defs[r.Flow]
		size := int(key.Size)
		key.Size = 0
		n := 0
		for n < len(all[key]) && all[key][n].at <= r.Time {
			n++
		}
		want := trueCounts(all[key][:n])
		for _, probe := range all[key][:n] {
			if probe.size != size && (size != 0 || probe.size >= 200) {
				return fmt.Errorf("%+v sent %d bytes", a.defs[r.Flow], probe.size)
			}
		}
		all[key], reported = all[key][n:], reported+n
		if firewall != "" && r.Time >= second(wallFrom) && r.Time < second(wallKnown) {
			continue
		}
		if r.Sent != want.Sent || len(r.RTTs) != len(want.RTTs) || r.OneWay && r.Arrived != want.Arrived {
			return fmt.Errorf("%+v reports %+v, and the truth is %+v", key, r, want)
		}
		lost, large = lost+n-len(r.RTTs), large+min(size, 1)
		if r.OneWay {
			oneWay++
		}
		if r.Time >= second(wallKnown) {
			late++
		}
	}
	if reported < sent*97/100 || min(lost, large, oneWay, late) < 20 {
		return fmt.Errorf("%d of %d probes were reported, and %d lost; of the records, %d were large, %d one-way and %d late", reported, sent, lost, large, oneWay, late)
	}
	return nil
}

func trueCounts(probes []*truth) (sum evidence.Probes) {
	for _, probe := range probes {
		if sum.Sent++; probe.answered {
			sum.RTTs = append(sum.RTTs, 0)
		}
		if probe.arrived {
			sum.Arrived++
		}
	}
	return sum
}
