package tunnel

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/agent/wire"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

var loopback = netip.MustParseAddrPort("127.0.0.1:0")

func diamonds(t testing.TB) *scenario.Scenario {
	t.Helper()
	sc, err := scenario.Load("../../../scenarios/diamonds.json")
	if err != nil {
		t.Fatal(err)
	}
	return sc
}

func listen(t testing.TB) netip.AddrPort {
	t.Helper()
	socket, err := Listen(loopback)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return socket.LocalAddr().(*net.UDPAddr).AddrPort()
}

// startRouters runs router processes as goroutines. stop returns their summed counts.
func startRouters(t testing.TB, sc *scenario.Scenario, count int) (peers []netip.AddrPort, stop func() Stats) {
	t.Helper()
	local, err := StartLocal(sc, count)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { local.Stop() })
	return local.Peers, local.Stop
}

func dial(t testing.TB, c HubConfig) *Hub {
	t.Helper()
	hub, err := Dial(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { hub.Close() })
	return hub
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("timed out waiting for " + what)
		}
	}
}

// send waits out any time for which a busy machine holds the agent back, and returns when the probe left.
func send(t *testing.T, conn wire.Conn, probe []byte) (at clock.Time) {
	t.Helper()
	eventually(t, "leave to send", func() bool {
		at = clock.Now()
		return conn.Send(at, probe)
	})
	return at
}

func TestAnySplitGivesTheSamePacketsAndTimes(t *testing.T) {
	sc := diamonds(t)
	for i := range sc.Links {
		sc.Links[i].Loss, sc.Links[i].JitterMs = 0.01, 3
	}
	sc.Routers[1].Balance = scenario.PerPacket
	for _, processes := range []int{1, 4, len(sc.Routers)} {
		peers, stop := startRouters(t, sc, processes)
		start := clock.Now()
		hub := dial(t, HubConfig{Scenario: sc, Routers: peers, Start: start})
		direct := emu.New(sc, start)
		want, got := map[string]bool{}, map[string]bool{}
		for i := range 600 {
			flow := evidence.Flow{Src: sc.Sites[0].Agents[0], Dst: sc.Prefixes[i%16].Target, Proto: evidence.UDP, SrcPort: uint16(i), DstPort: 862}
			if i%5 == 0 {
				flow.Dst = sc.Sites[1].Agents[0]
			}
			probe := packet.AppendProbe(nil, &flow, uint8(1+i%13), 7)
			at := send(t, hub.Conn(0), probe)
			direct.Send(at, probe, func(at clock.Time, p []byte) { want[fmt.Sprintf("%d %x", at, p)] = true })
		}
		hub.Conn(0).Flush()
		eventually(t, "the replies", func() bool {
			for agent := range 2 {
				hub.Conn(agent).Receive(func(at clock.Time, p []byte) {
					if got[fmt.Sprintf("%d %x", at, p)] = true; at > clock.Now() {
						t.Error("a packet came before its time")
					}
				})
			}
			return len(got) >= len(want)
		})
		if !maps.Equal(got, want) || len(want) < 450 || len(want) == 600 {
			t.Errorf("%d processes: %d packets differ from the %d of one walker", processes, len(got), len(want))
		}
		if stats := stop(); stats.Invalid != 0 {
			t.Errorf("%d processes: %+v", processes, stats)
		}
	}
}

// unreliable relays between one hub and a router process. It loses a fifth of
// the datagrams each way, and repeats another fifth out of turn.
func unreliable(t *testing.T, router netip.AddrPort) netip.AddrPort {
	t.Helper()
	socket, err := Listen(loopback)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	go func() {
		var hub netip.AddrPort
		buffer, random := make([]byte, readBuffer), rand.New(rand.NewPCG(1, 2))
		for {
			size, from, err := socket.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			to, datagram := hub, slices.Clone(buffer[:size])
			if from != router {
				hub, to = from, router
			}
			pass := func() { _, _ = socket.WriteToUDPAddrPort(datagram, to) }
			switch random.IntN(5) {
			case 0:
			case 1:
				time.AfterFunc(30*time.Millisecond, pass)
				pass()
			default:
				pass()
			}
		}
	}()
	return socket.LocalAddr().(*net.UDPAddr).AddrPort()
}

func TestEveryPacketCrossesAnUnreliableNetworkOnce(t *testing.T) {
	sc := diamonds(t)
	peers, _ := startRouters(t, sc, 1)
	hub := dial(t, HubConfig{Scenario: sc, Routers: []netip.AddrPort{unreliable(t, peers[0])}, Start: clock.Now()})
	router := hub.conns[0].router
	router.mu.Lock()
	router.room = 220
	router.mu.Unlock()
	// These make more datagrams than the window holds.
	const probes = 4 * window
	for i := range probes {
		flow := evidence.Flow{Src: sc.Sites[0].Agents[0], Dst: sc.Prefixes[0].Target, Proto: evidence.TCP, SrcPort: uint16(i), DstPort: 443}
		send(t, hub.Conn(0), packet.AppendProbe(nil, &flow, 64, 7))
	}
	hub.Conn(0).Flush()
	replies := map[string]int{}
	eventually(t, "the replies", func() bool {
		hub.Conn(0).Receive(func(_ clock.Time, p []byte) { replies[string(p)]++ })
		return len(replies) == probes && hub.Stats().Packets >= probes
	})
	if stats := hub.Stats(); slices.Max(slices.Collect(maps.Values(replies))) > 1 || stats.Packets != probes || stats.Resent == 0 {
		t.Errorf("a reply came twice, or nothing was repeated: %+v", stats)
	}
}

func TestAStoppedRouterIsNotTakenForLoss(t *testing.T) {
	sc := diamonds(t)
	peers, stop := startRouters(t, sc, 1)
	hub := dial(t, HubConfig{Scenario: sc, Routers: peers, Start: clock.Now()})
	conn, start := hub.Conn(0), hub.lanes[0].start
	stop()
	// At the start the router was not yet behind.
	conn.Send(start, []byte("a probe"))
	conn.Flush()
	eventually(t, "Dropped to rise", func() bool { return conn.Dropped() > 0 && hub.Stats().Dropped == 1 })
	if conn.Send(clock.Now(), []byte("another")) || hub.Stats().HeldBack != 1 {
		t.Errorf("the agent was not held back: %+v", hub.Stats())
	}
	hub.conns[0].accept(&frame{packet: []byte("another agent's probe")})
	answered := false
	if conn.Receive(func(clock.Time, []byte) { answered = conn.Send(clock.Now(), []byte("its answer")) }); !answered {
		t.Error("an answer was held back, which the far agent would take for loss")
	}
}

func TestAnAlarmReachesAgentsAcrossProcesses(t *testing.T) {
	sc := diamonds(t)
	peers, _ := startRouters(t, sc, len(sc.Routers))
	near := dial(t, HubConfig{Scenario: sc, Routers: peers, Start: clock.Now(), Agents: []int{0}})
	far := dial(t, HubConfig{Scenario: sc, Routers: peers, Start: clock.Now(), Agents: []int{len(sc.Agents()) - 1}})
	const high = 1_000_000
	far.lanes[0].port.alarm.Store(high)
	eventually(t, "the alarm", func() bool { return near.Conn(0).Dropped() >= high && near.lanes[0].port.alarmed.Load() != 0 })
	if port := near.lanes[0].port; near.Conn(0).Send(clock.Time(port.alarmed.Load()), []byte("a probe")) {
		t.Error("the agent was not held back")
	}
}

func TestRoutersRefuseANeighbourWithAnotherScenario(t *testing.T) {
	var configs [2]RouterConfig
	var peers []netip.AddrPort
	for i := range configs {
		socket, err := Listen(loopback)
		if err != nil {
			t.Fatal(err)
		}
		configs[i], peers = RouterConfig{Scenario: diamonds(t), Socket: socket, Index: i}, append(peers, socket.LocalAddr().(*net.UDPAddr).AddrPort())
		configs[i].Scenario.Seed += uint64(i)
	}
	ended := make(chan error, len(configs))
	for _, c := range configs {
		c.Peers = peers
		r, err := NewRouter(c)
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			_, err := r.Run(t.Context())
			ended <- err
		}()
	}
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "another scenario") {
		t.Errorf("got %v", err)
	}
}

func TestDialExplainsItsFailures(t *testing.T) {
	peers, _ := startRouters(t, diamonds(t), 2)
	other := diamonds(t)
	other.Seed++
	for _, c := range []HubConfig{{Scenario: other, Routers: peers}, {Scenario: diamonds(t), Routers: []netip.AddrPort{peers[1], peers[0]}}} {
		if _, err := Dial(t.Context(), c); err == nil || !strings.Contains(err.Error(), "another scenario or list of peers") {
			t.Errorf("got %v", err)
		}
	}
	mute := listen(t)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := Dial(ctx, HubConfig{Scenario: other, Routers: []netip.AddrPort{mute}}); err == nil || !strings.Contains(err.Error(), mute.String()) {
		t.Errorf("got %v", err)
	}
}

func TestPartitionCoversIslandsAndLeavesNoPartEmpty(t *testing.T) {
	neighbours := [][]int{{1}, {0, 2}, {1}, {}, {5}, {4}, {}}
	for parts := 1; parts <= len(neighbours); parts++ {
		owners := partition(neighbours, parts)
		if used := slices.Compact(slices.Sorted(slices.Values(owners))); len(used) != parts || used[0] != 0 {
			t.Errorf("%d parts: %v", parts, owners)
		}
	}
}

func FuzzFrames(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, &frame{packet: []byte("ab")}), &frame{agent: between, packet: []byte("c")}))
	f.Fuzz(func(t *testing.T, body []byte) {
		var again []byte
		for f := range frames(body) {
			again = appendFrame(again, &f)
		}
		if !strings.HasPrefix(string(body), string(again)) {
			t.Errorf("%x reads as %x", body, again)
		}
	})
}

// A router that waits for a hub holds back every agent.
func TestARouterDoesNotWaitForAHubWhoseAgentsHaveAllMoved(t *testing.T) {
	socket, err := Listen(loopback)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	r, err := NewRouter(RouterConfig{Scenario: diamonds(t), Socket: socket, Peers: []netip.AddrPort{listen(t)}})
	if err != nil {
		t.Fatal(err)
	}
	r.ready.Store(true)
	killed, restarted := listen(t), listen(t)
	r.greet([]byte(hello{r.layout.fingerprintOf(0), 1, []int{0, 1}}.String()), killed)
	for agent, gone := range []bool{false, true} {
		r.greet([]byte(hello{r.layout.fingerprintOf(0), 3, []int{agent}}.String()), restarted)
		if forgotten := r.port.peerAt(killed) == nil; forgotten != gone || r.port.peerAt(restarted) == nil {
			t.Errorf("with %d of its 2 agents moved, the old hub is forgotten: %v", agent+1, forgotten)
		}
	}
}
