package direct

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// testMesh runs the processes of a mesh inside this one, on a clock that the test moves.
type testMesh struct {
	fleets  []*Fleet
	elapsed atomic.Int64
}

func (m *testMesh) now() clock.Time { return start.Add(time.Duration(m.elapsed.Load())) }

// join starts a process for each fingerprint.
func join(t *testing.T, sc *scenario.Scenario, fingerprints ...uint64) (*testMesh, error) {
	t.Helper()
	parts := len(fingerprints)
	m, all, errs := &testMesh{fleets: make([]*Fleet, parts)}, Mesh{Bounds: []int{0}}, make([]error, parts)
	var listeners []net.Listener
	for i := range parts {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		some := scenario.Scenario{Sites: sc.Sites[:len(sc.Sites)*(i+1)/parts]}
		listeners, all.Addrs, all.Bounds = append(listeners, l), append(all.Addrs, l.Addr().String()), append(all.Bounds, len(some.Agents()))
	}
	var group sync.WaitGroup
	for i := range parts {
		own := all
		own.Index, own.Listener, own.Fingerprint = i, listeners[i], fingerprints[i]
		group.Go(func() { m.fleets[i], errs[i] = Join(t.Context(), emu.New(sc, start), own, 1000, m.now) })
	}
	group.Wait()
	t.Cleanup(func() {
		for _, f := range m.fleets {
			if f != nil {
				group.Go(f.Close)
			}
		}
		group.Wait()
	})
	return m, errors.Join(errs...)
}

func (m *testMesh) conns() (all []*Conn) {
	for _, f := range m.fleets {
		all = append(all, f.conns...)
	}
	return all
}

// settle goes on until no packet is between processes, so that tokens are spent in the order of one walker.
func (m *testMesh) settle(t *testing.T, receive emu.Deliver) {
	t.Helper()
	for busy := true; busy; {
		busy = false
		for _, f := range m.fleets {
			if err := f.Settle(t.Context(), 0); err != nil {
				t.Fatal(err)
			}
		}
		for _, c := range m.conns() {
			if c.hasMail.Load() {
				c.Receive(receive)
				busy = true
			}
		}
	}
}

// Every bucket is short here, so one that each process had to itself would show.
func TestAMeshGivesTheSamePacketsAndTimesAsOneWalker(t *testing.T) {
	sc, random := network(t), rand.New(rand.NewPCG(2, 2))
	for i := range sc.Routers {
		r := &sc.Routers[i]
		r.ICMPRate, r.ICMPBurst, r.AskerRate, r.AskerBurst = float64(i%3*10), 2, float64(i%2), 1
	}
	for i := range sc.Links {
		sc.Links[i].PolicePPS = min(sc.Links[i].PolicePPS, 100)
	}
	for i := range sc.Prefixes[:20] {
		sc.Prefixes[i].ReplyRate, sc.Prefixes[i].AskerRate = float64(i%2), float64(i%3)
	}
	m, err := join(t, sc, 7, 7, 7)
	if err != nil {
		t.Fatal(err)
	}
	agents, conns, one := sc.Agents(), m.conns(), emu.New(sc, start).Walker()
	want, got := map[string]int{}, map[string]int{}
	note := func(in map[string]int) emu.Deliver {
		return func(at clock.Time, p []byte) { in[fmt.Sprintf("%d %x", at, p)]++ }
	}
	const probes = 12_000
	for range probes {
		m.elapsed.Add(int64(100 * time.Microsecond))
		sender := random.IntN(len(agents))
		flow := evidence.Flow{Src: agents[sender].Addrs[0], Dst: sc.Prefixes[random.IntN(20)].Target, SrcPort: uint16(random.IntN(4)), DstPort: 862}
		if flow.Proto = [...]evidence.Proto{evidence.UDP, evidence.TCP, evidence.ICMP}[random.IntN(3)]; random.IntN(5) == 0 {
			flow.Dst = agents[random.IntN(len(agents))].Addrs[0]
		}
		if random.IntN(5) == 0 {
			flow.Src = agents[random.IntN(len(agents))].Addrs[0]
		}
		probe := packet.AppendProbe(nil, &flow, uint8(1+random.IntN(30)), 7)
		conns[sender].Send(m.now(), probe)
		conns[sender].Flush()
		m.settle(t, note(got))
		one.Queue(emu.Sender{Agent: int32(sender)}, m.now(), probe, note(want))
		one.Flush()
	}
	m.elapsed.Add(int64(time.Minute))
	for _, c := range conns {
		c.Receive(note(got))
	}
	if !maps.Equal(got, want) || len(want) < probes/10 || len(want) > probes*3/4 {
		t.Errorf("%d packets differ from the %d of one walker", len(got), len(want))
	}
	for _, f := range m.fleets {
		if stats := f.Stats(); stats.Spoilt() || stats.Invalid > 0 || f.SentBytes() < probes {
			t.Errorf("%+v, and %d bytes sent", stats, f.SentBytes())
		}
	}
}

func TestAStalledProcessIsNotTakenForLoss(t *testing.T) {
	m, err := join(t, network(t), 7, 7)
	if err != nil {
		t.Fatal(err)
	}
	m.fleets[1].conns[0].Receive(nil)
	sender := m.fleets[0].conns[0]
	for deadline := time.Now().Add(time.Minute); sender.Dropped() == 0; time.Sleep(pollEvery) {
		if m.elapsed.Add(int64(pollEvery)); time.Now().After(deadline) {
			t.Fatal("the sender was never told")
		}
	}
}

func TestALostProcessEndsTheRun(t *testing.T) {
	sc := network(t)
	m, err := join(t, sc, 7, 7)
	if err != nil {
		t.Fatal(err)
	}
	m.fleets[1].hangUp()
	m.fleets[0].polling.Wait()
	agents := sc.Agents()
	borrowed := evidence.Flow{Src: agents[len(agents)-1].Addrs[0], Dst: sc.Prefixes[0].Target, Proto: evidence.UDP}
	m.fleets[0].Conn(0).Send(m.now(), packet.AppendProbe(nil, &borrowed, 64, 7))
	if err := m.fleets[0].Settle(t.Context(), 0); err == nil || !strings.Contains(err.Error(), m.fleets[1].mesh.Addrs[1]) {
		t.Errorf("got %v", err)
	}
}

func TestAProcessWithAnotherScenarioIsRefused(t *testing.T) {
	if _, err := join(t, network(t), 7, 70); err == nil || !strings.Contains(err.Error(), "another scenario") {
		t.Errorf("got %v", err)
	}
}
