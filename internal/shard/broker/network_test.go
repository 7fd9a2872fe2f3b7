package broker_test

import (
	"fmt"
	"io"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/agent"
	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

func twin(addr netip.Addr) netip.Addr {
	b := addr.As4()
	return netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, b[0], b[1], b[2], 15: b[3]})
}

// star has the sites a, b and c, each on one uplink to a core, and a target of each IP version behind that. Only b may borrow.
func star() *scenario.Scenario {
	sc := scenario.New()
	sc.Seed, sc.DurationS, sc.ProbesPerAgentPerS = 1, 60, 200
	sc.Routers = append(sc.Routers, scenario.NewRouter("core"))
	for i, id := range []string{"a", "b", "c", "edge"} {
		near := netip.AddrFrom4([4]byte{100, 64, byte(i), 0})
		l := scenario.NewLink(id+"-core", id, "core", near, near.Next())
		l.AAddr6, l.BAddr6, l.DelayMs = twin(l.AAddr), twin(l.BAddr), float64(5+10*i)
		sc.Routers, sc.Links = append(sc.Routers, scenario.NewRouter(id)), append(sc.Links, l)
		if host := netip.AddrFrom4([4]byte{198, 18, byte(i), 1}); id != "edge" {
			sc.Sites = append(sc.Sites, scenario.Site{
				ID: id, Router: id, Gateway: host.Next(), Gateway6: twin(host.Next()),
				Agents: []netip.Addr{host}, Agents6: []netip.Addr{twin(host)}, BorrowSources: id == "b",
			})
		}
	}
	target := netip.MustParseAddr("203.0.113.1")
	sc.Prefixes = []scenario.Prefix{
		scenario.NewPrefix(netip.PrefixFrom(target, 24).Masked(), "edge", target),
		scenario.NewPrefix(netip.PrefixFrom(twin(target), 64).Masked(), "edge", twin(target)),
	}
	return sc
}

const orderedAt = 25

// trial stands in for the solver. From orderedAt on, it has one of site a's flows borrowed, and probed by its own agent too.
type trial struct {
	lab.Virtual
	// fits, if set, picks the flow.
	fits func(evidence.Flow) bool
	// site, if set, is where to send from.
	site string
	key  seam.Key
	able seam.Borrowers

	own, borrowed seam.Count
	counts        []seam.Count
	path          *seam.Flow
	ended         seam.BorrowEnd
	firstNews     time.Duration
}

func (*trial) Snapshot() func(io.Writer) error { return func(io.Writer) error { return nil } }
func (*trial) Restore(io.Reader) error         { return nil }

func (r *trial) Step(cut *seam.Cut) (_ []verdict.Verdict, orders seam.Orders) {
	age := cut.Now.Sub(lab.VirtualStart) - orderedAt*time.Second
	r.able = cut.Borrowers
	for _, n := range cut.Borrowed {
		if r.counts = append(r.counts, n.Counts...); r.firstNews == 0 && n.Counts != nil {
			r.firstNews = age
		}
		if r.ended = n.Ended; n.Flow != nil {
			r.path = n.Flow
		}
		sum(&r.borrowed, n.Counts)
	}
	for _, report := range cut.Reports {
		for _, p := range report.Pinned {
			sum(&r.own, p.Counts)
		}
	}
	if age >= 0 {
		orders.Borrows, orders.Pins = []seam.Borrow{{ID: 1, Key: r.key, Site: r.site, Rate: 40, Retrace: 1}}, []seam.Pin{{Key: r.key, Rate: 20}}
	}
	return nil, orders
}

func sum(total *seam.Count, counts []seam.Count) {
	for _, c := range counts {
		total.Sent, total.Lost = total.Sent+c.Sent, total.Lost+c.Lost
	}
}

func (r *trial) run(t *testing.T) *trial {
	t.Helper()
	if err := r.Scenario.Validate(); err != nil {
		t.Fatal(err)
	}
	tap := r.Tap
	r.Solver = func() engine.Solver { return r }
	r.Tap = func(b *evidence.Batch) error {
		for _, def := range b.Flows {
			if f := def.Flow; r.key.Agent == "" && def.Agent == "a-1" && f.Proto != evidence.UDP && (r.fits == nil && f.Src.Is4() || r.fits != nil && r.fits(f)) {
				r.key = seam.Key{Agent: def.Agent, Tuple: f}
			}
		}
		if tap != nil {
			return tap(b)
		}
		return nil
	}
	result, err := r.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if result.Counted != result.Fleet.Acknowledged {
		t.Errorf("%d results were counted, of %d", result.Counted, result.Fleet.Acknowledged)
	}
	t.Logf("own lost %d of %d, borrowed %d of %d from %v on; ended %d; %v", r.own.Lost, r.own.Sent, r.borrowed.Lost, r.borrowed.Sent, r.firstNews, r.ended, r.able)
	return r
}

func loses(c seam.Count, share float64) bool {
	got := float64(c.Lost) / float64(c.Sent)
	return c.Sent >= 100 && got >= share/2 && got <= 2*share
}

func TestBorrowedFlowSharesOnlyTheReversePath(t *testing.T) {
	kinds := map[string]scenario.Answers{"reset": scenario.TCP, "padded": scenario.TCP, "listener": scenario.Listen, "echo": scenario.Echo}
	for kind, answers := range kinds {
		for _, bits := range []int{32, 128} {
			for from, borrowedLoss := range map[string]float64{"a": 0, "core": 0.1} {
				t.Run(fmt.Sprint(kind, "/", bits, "/from-", from), func(t *testing.T) {
					t.Parallel()
					sc := star()
					sc.Prefixes[0].Answers, sc.Prefixes[1].Answers = answers, answers
					sc.Events = []scenario.Event{{AtS: 20, Kind: scenario.LinkLoss, Link: "a-core", From: from, Loss: 0.1}}
					fits := func(f evidence.Flow) bool { return f.Src.BitLen() == bits && (f.Size != 0) == (kind == "padded") }
					r := (&trial{Virtual: lab.Virtual{Scenario: sc}, fits: fits}).run(t)
					if !loses(r.own, 0.1) || !loses(r.borrowed, borrowedLoss) || r.ended != 0 {
						t.Errorf("want losses of 0.1 and %v, to the end", borrowedLoss)
					}
					want := []netip.Addr{sc.Sites[1].Gateway, sc.Links[1].BAddr, sc.Links[3].AAddr}
					same := func(h seam.Hop, addr netip.Addr) bool { return h.Addr == addr || h.Addr == twin(addr) }
					if r.path == nil || !r.path.Reached || !slices.EqualFunc(r.path.Hops, want, same) {
						t.Errorf("the path is %+v, want %v", r.path, want)
					}
				})
			}
		}
	}
}

func TestEgressSendsTheSameTupleWithNoLeaveToBorrow(t *testing.T) {
	t.Parallel()
	sc := star()
	second := scenario.NewLink("second", "a", "core", netip.MustParseAddr("100.64.9.0"), netip.MustParseAddr("100.64.9.1"))
	second.AAddr6, second.BAddr6, second.CostAB, second.CostBA = twin(second.AAddr), twin(second.BAddr), 5, 5
	sc.Links, sc.Sites[0].Egresses, sc.Sites[1].BorrowSources = append(sc.Links, second), []string{"second"}, false
	sc.Events = []scenario.Event{{AtS: 20, Kind: scenario.LinkLoss, Link: "a-core", From: "a", Loss: 0.1}}
	if r := (&trial{Virtual: lab.Virtual{Scenario: sc}, site: "a"}).run(t); !loses(r.own, 0.1) || !loses(r.borrowed, 0) {
		t.Error("want loss only by the usual way out")
	}
}

func TestSharingAListenerCostsNeitherSenderAProbe(t *testing.T) {
	t.Parallel()
	sc := star()
	sc.Prefixes[0].Answers = scenario.Listen
	if r := (&trial{Virtual: lab.Virtual{Scenario: sc}}).run(t); !loses(r.own, 0) || !loses(r.borrowed, 0) {
		t.Error("probes were lost on a calm network")
	}
}

func TestDelayShowsOnlyIfItLiesOnTheReversePath(t *testing.T) {
	t.Parallel()
	for from, want := range map[string]time.Duration{"a": 0, "core": 400 * time.Millisecond} {
		sc := star()
		sc.Events = []scenario.Event{{AtS: 40, Kind: scenario.LinkDelay, Link: "a-core", From: from, AddedMs: 400}}
		r := (&trial{Virtual: lab.Virtual{Scenario: sc}}).run(t)
		if got := r.counts[len(r.counts)-1].RTT - r.counts[0].RTT; (got-want).Abs() > 2*time.Millisecond || !loses(r.borrowed, 0) {
			t.Errorf("a delay from %s added %v, want %v and no loss", from, got, want)
		}
	}
}

func TestSitesThatCannotBorrowAreNotUsed(t *testing.T) {
	nat := netip.MustParseAddr("192.0.2.9")
	for name, spoil := range map[string]func(*scenario.Scenario){
		"off":    func(sc *scenario.Scenario) { sc.Sites[1].BorrowSources = false },
		"filter": func(sc *scenario.Scenario) { sc.Links[1].ChecksSource = true },
		"sprayed over a filter": func(sc *scenario.Scenario) {
			l := scenario.NewLink("second", "b", "core", netip.MustParseAddr("100.64.9.0"), netip.MustParseAddr("100.64.9.1"))
			l.AAddr6, l.BAddr6, l.ChecksSource = twin(l.AAddr), twin(l.BAddr), true
			sc.Links, sc.Routers[2].Balance = append(sc.Links, l), scenario.PerPacket
		},
		"NAT at sender":   func(sc *scenario.Scenario) { sc.Sites[1].NAT = nat },
		"NAT at listener": func(sc *scenario.Scenario) { sc.Sites[0].NAT = nat },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := star()
			spoil(sc)
			if r := (&trial{Virtual: lab.Virtual{Scenario: sc}}).run(t); r.ended != seam.NoSender || r.counts != nil || len(r.able.For("a", r.key.Tuple.Src)) > 0 {
				t.Error("want no sender and no counts")
			}
		})
	}
}

func TestFilterBeyondTheSelfTestIsNoLoss(t *testing.T) {
	t.Parallel()
	sc := star()
	sc.Links[3].ChecksSource = true
	if r := (&trial{Virtual: lab.Virtual{Scenario: sc}}).run(t); r.ended != seam.Unanswered || r.counts != nil {
		t.Error("want it unanswered, with no counts")
	}
}

func TestAgentsTroublesAreNoLoss(t *testing.T) {
	during := func(second float64) bool { return second >= 40.1 && second < 42.3 }
	restart := func(who int) func(float64, int, *agent.Config) bool {
		return func(second float64, i int, _ *agent.Config) bool { return second == 40 && i == who }
	}
	for name, v := range map[string]lab.Virtual{
		"listener restarts": {Restart: restart(0)}, "sender restarts": {Restart: restart(1)},
		"agents stall": {Paused: during}, "cluster is down": {Down: during}, "cluster lags": {Lag: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v.Scenario = star()
			if r := (&trial{Virtual: v}).run(t); !loses(r.borrowed, 0) || (r.ended == seam.AgentGone) != (v.Restart != nil) {
				t.Error("want no loss, and an end only to a restart")
			}
		})
	}
}

func TestBorrowingKeepsWithinTheCaps(t *testing.T) {
	t.Parallel()
	sc := star()
	var toTarget, bySender [61]int
	v := lab.Virtual{Scenario: sc, Cores: 1, Sent: func(agent int, at clock.Time, packet []byte) {
		second := at.Sub(lab.VirtualStart) / time.Second
		if packet[0]>>4 == 4 && netip.AddrFrom4([4]byte(packet[16:])) == sc.Prefixes[0].Target {
			toTarget[second]++
		}
		if proto := map[byte]int{4: 9, 6: 6}[packet[0]>>4]; agent == 1 && evidence.Proto(packet[proto]) != evidence.UDP {
			bySender[second]++
		}
	}}
	r := (&trial{Virtual: v}).run(t)
	if most := slices.Max(toTarget[orderedAt:]); most > 200 || slices.Max(bySender[orderedAt:]) > 200 || r.borrowed.Sent < 500 {
		t.Errorf("the target got %v probes a second, and the sender sent %v", toTarget, bySender)
	}
}
