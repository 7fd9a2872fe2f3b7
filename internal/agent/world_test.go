package agent

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

const (
	epoch    = clock.Time(1_800_000_000 * time.Second)
	testTick = 20 * time.Millisecond
)

func second(s float64) clock.Time { return epoch.Add(scenario.Seconds(s)) }

// world runs cores across the emulator in virtual time.
type world struct {
	t      testing.TB
	sc     *scenario.Scenario
	walker *emu.Walker
	net    *emu.Network
	now    clock.Time
	agents []*testAgent
	byAddr map[netip.Addr]*testAgent
	// tamper, if set, sees each packet on its way to an agent, and may call deliver any number of times.
	tamper func(at clock.Time, packet []byte, deliver emu.Deliver)
}

type arrival struct {
	at     clock.Time
	packet []byte
}

// testAgent is a core and everything that it has reported.
type testAgent struct {
	*Core
	inbox   []arrival
	send    Send
	flushed clock.Time
	// cutOff agents hear nothing from the cluster, and broken ones cannot send.
	cutOff, broken bool
	// onSend, if set, sees each packet sent.
	onSend func(at clock.Time, packet []byte)

	// answer, if set, stands for the cluster.
	answer func(*evidence.Batch) plan.Update

	defs    map[evidence.Ref]evidence.Flow
	paths   map[evidence.Ref]evidence.Trace
	traces  []evidence.Trace
	records []evidence.Probes
	asks    map[netip.Addr]evidence.Ask
}

func newWorld(t testing.TB, sc *scenario.Scenario) *world {
	w := &world{t: t, sc: sc, net: emu.New(sc, epoch), now: epoch, byAddr: map[netip.Addr]*testAgent{}}
	w.walker = w.net.Walker()
	return w
}

// config is that of the scenario's i'th agent, with all of its targets.
func (w *world) config(i int) Config {
	a := w.sc.Agents()[i]
	cfg := Config{Name: a.Name, Site: a.Site, Addrs: a.Addrs, Rate: w.sc.ProbesPerAgentPerS, Incarnation: w.sc.Seed, ReflectPort: DefaultReflectPort}
	cfg.Targets = append(cfg.Targets, w.sc.Targets()...)
	return cfg
}

func (w *world) add(c *Core) *testAgent {
	a := &testAgent{Core: c, flushed: w.now, defs: map[evidence.Ref]evidence.Flow{}, paths: map[evidence.Ref]evidence.Trace{}, asks: map[netip.Addr]evidence.Ask{}}
	a.send = func(at clock.Time, packet []byte) bool {
		if a.onSend != nil {
			a.onSend(at, packet)
		}
		if !a.broken && !w.walker.Send(at, packet, w.arrive) {
			w.t.Fatalf("the emulator refuses %x", packet)
		}
		return !a.broken
	}
	w.agents = append(w.agents, a)
	for _, addr := range c.cfg.Addrs {
		w.byAddr[addr] = a
	}
	return a
}

func (w *world) start(i int) *testAgent { return w.add(NewCore(w.config(i), w.now)) }

func (w *world) arrive(at clock.Time, packet []byte) {
	if w.tamper != nil {
		w.tamper(at, slices.Clone(packet), w.deliver)
	} else {
		w.deliver(at, packet)
	}
}

func (w *world) deliver(at clock.Time, packet []byte) {
	dst := netip.AddrFrom4([4]byte(packet[16:]))
	if packet[0]>>4 == 6 {
		dst = netip.AddrFrom16([16]byte(packet[24:]))
	}
	if a := w.byAddr[dst]; a != nil {
		a.inbox = append(a.inbox, arrival{at, slices.Clone(packet)})
	}
}

func (w *world) tick() {
	w.now = w.now.Add(testTick)
	for _, a := range w.agents {
		slices.SortStableFunc(a.inbox, func(x, y arrival) int { return cmp.Compare(x.at, y.at) })
		for len(a.inbox) > 0 && a.inbox[0].at <= w.now {
			next := a.inbox[0]
			a.inbox = a.inbox[1:]
			a.Receive(next.at, next.packet, a.send)
		}
		a.Tick(w.now, a.send)
		if !a.surveying && w.now.Sub(a.flushed) >= a.flushInterval() {
			a.flushed = w.now
			w.flush(a)
		}
	}
}

func (w *world) runUntil(seconds float64) {
	for w.now < second(seconds) {
		w.tick()
	}
}

func (w *world) flush(a *testAgent) {
	var b evidence.Batch
	if err := evidence.Decode(evidence.Append(nil, a.Flush(w.now)), &b); err != nil {
		w.t.Fatal(err)
	}
	for _, def := range b.Flows {
		a.defs[def.Ref] = def.Flow
	}
	for _, trace := range b.Traces {
		a.paths[trace.Flow] = trace
	}
	for _, p := range b.Probes {
		if _, ok := a.paths[p.Flow]; !ok {
			w.t.Fatalf("flow %d has results and no trace", p.Flow)
		}
	}
	for _, ref := range b.Retired {
		delete(a.paths, ref)
	}
	for _, ask := range b.Asks {
		sum := a.asks[ask.Addr]
		a.asks[ask.Addr] = evidence.Ask{Asked: sum.Asked + ask.Asked, Answered: sum.Answered + ask.Answered}
	}
	a.traces, a.records = append(a.traces, b.Traces...), append(a.records, b.Probes...)
	if a.answer != nil {
		a.Apply(w.now, a.answer(&b))
	} else if !a.cutOff {
		a.Apply(w.now, plan.Update{})
	}
}

// survey maps the scenario's targets from its first agent.
func (w *world) survey() *Survey {
	s := NewSurvey(w.config(0), w.now)
	w.add(s.Core)
	for w.tick(); !s.Done(); w.tick() {
		if w.now > second(300) {
			w.t.Fatal("the survey does not end")
		}
	}
	return s
}

// tally adds up the end-to-end results sent in a span of seconds.
func (a *testAgent) tally(from, to float64) (sent, lost int) {
	for _, p := range a.records {
		if p.TTL == 0 && p.Time >= second(from) && p.Time < second(to) {
			sent, lost = sent+int(p.Sent), lost+int(p.Sent)-len(p.RTTs)
		}
	}
	return sent, lost
}

// truePath lists the address that each router on a flow's path answers from.
func (w *world) truePath(f evidence.Flow, at clock.Time) []netip.Addr {
	steps, _ := w.net.Path(at, f, nil)
	var path []netip.Addr
	for _, site := range w.sc.Sites {
		if slices.Contains(site.Agents, f.Src) {
			path = append(path, site.Gateway)
		} else if slices.Contains(site.Agents6, f.Src) {
			path = append(path, site.Gateway6)
		}
	}
	for _, step := range steps {
		l := &w.sc.Links[step.Link]
		ends, router := [2]netip.Addr{l.BAddr, l.BAddr6}, l.B
		if step.Back {
			ends, router = [2]netip.Addr{l.AAddr, l.AAddr6}, l.A
		}
		if r := findRouter(w.sc, router); r.ReplyAddr.IsValid() {
			ends[0] = r.ReplyAddr
		}
		path = append(path, ends[f.Src.BitLen()/128])
	}
	return append(path, f.Dst)
}

// wrongPaths counts the kept flows whose last trace names a hop that they do not cross now.
// A hop marked per packet is excused only if some router does balance so.
func (w *world) wrongPaths(a *testAgent) (wrong int) {
	sprays := slices.ContainsFunc(w.sc.Routers, func(r scenario.Router) bool { return r.Balance == scenario.PerPacket })
	for ref, trace := range a.paths {
		truth := w.truePath(a.defs[ref], w.now)
		if slices.ContainsFunc(trace.Hops, func(h evidence.Hop) bool {
			excused := sprays && h.Flags&evidence.PerPacket != 0
			return h.Addr.IsValid() && !excused && (int(h.TTL) > len(truth) || truth[h.TTL-1] != h.Addr)
		}) {
			wrong++
		}
	}
	return wrong
}

// holes counts the hops without an address in the last traces.
func (a *testAgent) holes() (n int) {
	for _, trace := range a.paths {
		for _, h := range trace.Hops {
			if !h.Addr.IsValid() {
				n++
			}
		}
	}
	return n
}

func findRouter(sc *scenario.Scenario, id string) *scenario.Router {
	return &sc.Routers[slices.IndexFunc(sc.Routers, func(r scenario.Router) bool { return r.ID == id })]
}

func loadDiamonds(t testing.TB, seed uint64) *scenario.Scenario {
	sc, err := scenario.Load("../../scenarios/diamonds.json")
	if err != nil {
		t.Fatal(err)
	}
	sc.Seed = seed
	return sc
}

// chain builds a site at router j0, then a diamond of each given width, with
// branches "b<diamond>.<n>" that join at "j<diamond+1>", and targets at the
// last. A width of 1 is a plain hop. Links are named "<near>-<far>".
func chain(seed uint64, targets int, widths ...int) *scenario.Scenario {
	sc := scenario.New()
	sc.Seed, sc.DurationS = seed, 3600
	sc.Routers = append(sc.Routers, scenario.NewRouter("j0"))
	for d, width := range widths {
		in, out := fmt.Sprint("j", d), fmt.Sprint("j", d+1)
		sc.Routers = append(sc.Routers, scenario.NewRouter(out))
		for n := range width {
			branch := fmt.Sprintf("b%d.%d", d, n)
			sc.Routers = append(sc.Routers, scenario.NewRouter(branch))
			connect(sc, in, branch)
			connect(sc, branch, out)
		}
	}
	addSite(sc, "j0", 1)
	for n := range targets {
		addTarget(sc, fmt.Sprint("j", len(widths)), n)
	}
	return sc
}

func connect(sc *scenario.Scenario, a, b string) {
	n := len(sc.Links)
	aAddr := netip.AddrFrom4([4]byte{100, 64, byte(n >> 7), byte(2 * n)})
	l := scenario.NewLink(a+"-"+b, a, b, aAddr, aAddr.Next())
	l.AAddr6, l.BAddr6 = twin(l.AAddr), twin(l.BAddr)
	sc.Links = append(sc.Links, l)
}

// twin is the IPv6 address that goes with an IPv4 one.
func twin(addr netip.Addr) netip.Addr {
	b := addr.As4()
	return netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, 12: b[0], b[1], b[2], b[3]})
}

func addSite(sc *scenario.Scenario, router string, agents int) {
	n := byte(len(sc.Sites))
	site := scenario.Site{ID: fmt.Sprint("site", n), Router: router, Gateway: netip.AddrFrom4([4]byte{198, 18, n, 254})}
	site.Gateway6 = twin(site.Gateway)
	for i := range agents {
		addr := netip.AddrFrom4([4]byte{198, 18, n, byte(i + 1)})
		site.Agents, site.Agents6 = append(site.Agents, addr), append(site.Agents6, twin(addr))
	}
	sc.Sites = append(sc.Sites, site)
}

func addTarget(sc *scenario.Scenario, router string, n int) {
	addr := netip.AddrFrom4([4]byte{10, byte(n >> 8), byte(n), 1})
	sc.Prefixes = append(sc.Prefixes, scenario.NewPrefix(netip.PrefixFrom(addr, 24).Masked(), router, addr))
}
