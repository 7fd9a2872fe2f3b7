package direct

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// testMesh runs the processes of a mesh inside this one, on a clock that the test moves.
type testMesh struct {
	keepers []*Keeper
	fleets  []*Fleet
	elapsed atomic.Int64
}

func (m *testMesh) now() clock.Time { return start.Add(time.Duration(m.elapsed.Load())) }

// join starts a keeper for each fingerprint, and so many parts. With as many of each, a part is its own keeper.
func join(t *testing.T, sc *scenario.Scenario, parts int, fingerprints ...uint64) (*testMesh, error) {
	t.Helper()
	m, all := &testMesh{keepers: make([]*Keeper, len(fingerprints))}, Mesh{Bounds: []int{0}, Start: start}
	for i := range parts {
		some := scenario.Scenario{Sites: sc.Sites[:len(sc.Sites)*(i+1)/parts]}
		all.Bounds = append(all.Bounds, len(some.Agents()))
	}
	var listeners []net.Listener
	for range fingerprints {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners, all.Keepers = append(listeners, l), append(all.Keepers, l.Addr().String())
	}
	var group errgroup.Group
	for i, fingerprint := range fingerprints {
		own := all
		own.Fingerprint = fingerprint
		group.Go(func() (err error) {
			m.keepers[i], err = Keep(t.Context(), emu.New(sc, start), own, i, listeners[i], m.now)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	t.Cleanup(func() { m.close() })
	all.Fingerprint = fingerprints[0]
	for part := range parts {
		var own *Keeper
		if parts == len(m.keepers) {
			own = m.keepers[part]
		}
		f, err := Join(t.Context(), emu.New(sc, start), all, part, own, 1000, m.now)
		if err != nil {
			return nil, err
		}
		m.fleets = append(m.fleets, f)
	}
	return m, nil
}

func (m *testMesh) close() (stats []KeeperStats) {
	for _, f := range m.fleets {
		f.Close()
	}
	for _, k := range m.keepers {
		stats = append(stats, k.Close())
	}
	return stats
}

func (m *testMesh) conns() (all []*Conn) {
	for _, f := range m.fleets {
		all = append(all, f.conns...)
	}
	return all
}

// owes reports whether a part has packets to settle, or mail to fetch.
func (m *testMesh) owes(part int) bool {
	roll := m.keepers[part%len(m.keepers)].roll
	roll.mu.Lock()
	defer roll.mu.Unlock()
	errand := m.fleets[part].lanes[0].errand()
	return !errand.empty() || len(roll.entries[part].mail) > 0
}

// step is a part's turn in the lab's loop.
func (m *testMesh) step(t *testing.T, part int, receive emu.Deliver) {
	t.Helper()
	for _, c := range m.fleets[part].conns {
		c.Receive(receive)
	}
	if err := m.fleets[part].Settle(t.Context(), 0); err != nil {
		t.Fatal(err)
	}
}

// settle goes on until no packet is between processes, so that tokens are spent in the order of one walker.
func (m *testMesh) settle(t *testing.T, receive emu.Deliver) {
	t.Helper()
	for busy := true; busy; {
		busy = false
		for part, f := range m.fleets {
			if m.owes(part) || slices.ContainsFunc(f.conns, func(c *Conn) bool { return c.hasMail.Load() }) {
				m.step(t, part, receive)
				busy = true
			}
		}
	}
}

func TestAMeshGivesTheSamePacketsAndTimesAsOneWalker(t *testing.T) {
	t.Run("each part its own keeper", func(t *testing.T) { checkAgainstOneWalker(t, 3, 7, 7, 7) })
	t.Run("keepers apart", func(t *testing.T) { checkAgainstOneWalker(t, 5, 7, 7) })
}

// Every bucket is short here, so one that each process had to itself would show.
func checkAgainstOneWalker(t *testing.T, parts int, fingerprints ...uint64) {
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
	m, err := join(t, sc, parts, fingerprints...)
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
		if stats := f.Stats(); stats.Spoilt() || stats.Invalid > 0 {
			t.Errorf("%+v", stats)
		}
	}
	for _, k := range m.keepers {
		if sent := k.sent.Load(); sent < probes {
			t.Errorf("a keeper sent only %d bytes", sent)
		}
	}
}

// callers has a mesh whose first two agents have each sent a probe: one to the last part, and one to the second.
func callers(t *testing.T, parts int, fingerprints ...uint64) (m *testMesh, caller, bystander *Conn) {
	t.Helper()
	sc := network(t)
	for i := range sc.Sites {
		sc.Sites[i].NAT = scenario.Site{}.NAT
	}
	m, err := join(t, sc, parts, fingerprints...)
	if err != nil {
		t.Fatal(err)
	}
	agents, conns := sc.Agents(), m.fleets[0].conns
	for i, part := range []int{parts - 1, 1} {
		flow := evidence.Flow{Src: agents[i].Addrs[0], Dst: agents[m.fleets[part].first].Addrs[0], Proto: evidence.UDP}
		conns[i].Send(m.now(), packet.AppendProbe(nil, &flow, 64, 7))
		conns[i].Flush()
	}
	m.step(t, 0, ignore)
	return m, conns[0], conns[1]
}

func ignore(clock.Time, []byte) {}

// runUntil steps all parts but the last, and lets each keeper hear from the others after each step.
func (m *testMesh) runUntil(t *testing.T, elapsed time.Duration) {
	t.Helper()
	for time.Duration(m.elapsed.Load()) < elapsed {
		m.elapsed.Add(int64(25 * time.Millisecond))
		for part := range len(m.fleets) - 1 {
			m.step(t, part, ignore)
		}
		for _, k := range m.keepers {
			for _, r := range k.relays {
				if r == nil {
					continue
				}
				p := new(piece)
				r.send(p)
				if err := r.await(t.Context(), p); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
}

func TestALatePartIsNotTakenForLossAndSpoilsOnlyItsCallers(t *testing.T) {
	for _, keepers := range []int{1, 2, 4} {
		m, caller, bystander := callers(t, 4, slices.Repeat([]uint64{7}, keepers)...)
		m.runUntil(t, lateAfter/2)
		if caller.Dropped() != 0 {
			t.Errorf("%d keepers: a short delay spoilt probes", keepers)
		}
		m.runUntil(t, lateAfter-25*time.Millisecond)
		if caller.Dropped() == 0 {
			t.Errorf("%d keepers: the caller was not told before its probe timed out", keepers)
		}
		m.runUntil(t, time.Second)
		m.step(t, 3, ignore)
		m.step(t, 3, ignore)
		if late := m.fleets[3].Late(); bystander.Dropped() != 0 || late != 1 {
			t.Errorf("%d keepers: the bystander had %d doubts, and %d packets were late", keepers, bystander.Dropped(), late)
		}
		if got := m.close()[keepers-1]; !maps.Equal(got.Late, map[int]float64{4: 1}) || got.Lost != nil {
			t.Errorf("%d keepers: %+v", keepers, got)
		}
	}
}

func TestALostPartHoldsNobodyUpAndIsNamed(t *testing.T) {
	m, caller, _ := callers(t, 4, 7, 7)
	m.fleets[3].member.hangUp()
	m.runUntil(t, lostAfter+time.Second)
	doubts, agents := caller.Dropped(), network(t).Agents()
	borrowed := evidence.Flow{Src: agents[len(agents)-1].Addrs[0], Dst: agents[0].Addrs[0], Proto: evidence.UDP}
	caller.Send(m.now(), packet.AppendProbe(nil, &borrowed, 64, 7))
	m.runUntil(t, lostAfter+2*time.Second)
	if caller.Dropped() != doubts || m.owes(3) {
		t.Error("its callers still set probes aside, or its mail piles up")
	}
	if got := m.close(); got[0].Lost != nil || !slices.Equal(got[1].Lost, []int{4}) {
		t.Errorf("%+v", got)
	}
}

func TestALostKeeperEndsTheRun(t *testing.T) {
	sc := network(t)
	m, err := join(t, sc, 2, 7, 7)
	if err != nil {
		t.Fatal(err)
	}
	m.keepers[1].hangUp()
	<-m.keepers[0].relays[1].alive.Done()
	agents := sc.Agents()
	borrowed := evidence.Flow{Src: agents[len(agents)-1].Addrs[0], Dst: sc.Prefixes[0].Target, Proto: evidence.UDP}
	m.fleets[0].Conn(0).Send(m.now(), packet.AppendProbe(nil, &borrowed, 64, 7))
	if err := m.fleets[0].Settle(t.Context(), 0); err == nil || !strings.Contains(err.Error(), m.keepers[1].mesh.Keepers[1]) {
		t.Errorf("got %v", err)
	}
}

func TestAProcessWithAnotherScenarioIsRefused(t *testing.T) {
	if _, err := join(t, network(t), 2, 7, 70); err == nil || !strings.Contains(err.Error(), "another scenario") {
		t.Errorf("got %v", err)
	}
}
