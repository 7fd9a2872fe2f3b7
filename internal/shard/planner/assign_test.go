package planner

import (
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

func TestFirstBatchGetsAPlanAtTheNextCut(t *testing.T) {
	w := newWorld(3, 6, 50)
	w.run(time.Second/4, nil)
	for _, m := range w.agents {
		u := w.Plan(m.name, 1, plan.Versions{})
		if u.Assignment == nil || len(u.Assignment.Targets) != 50 || len(u.Coverage.Leases) != 50 {
			t.Fatalf("%s got %+v", m.name, u)
		}
		have := plan.Versions{Assignment: u.Assignment.Version, Coverage: u.Coverage.Version, Focus: u.Focus.Version}
		if again := w.Plan(m.name, 1, have); again != (plan.Update{}) {
			t.Errorf("%s is sent what it has: %+v", m.name, again)
		}
	}
}

func TestEverySiteWatchesEveryTargetWhereThereIsRoom(t *testing.T) {
	for _, targets := range []int{1, 16, 1200} {
		w := newWorld(5, 20, targets)
		w.run(6*time.Second, nil)
		watchers := w.watchers()
		for i := range targets {
			if n := len(watchers[target(i)]); n != 5 {
				t.Fatalf("target %d of %d is watched from %d sites", i, targets, n)
			}
		}
	}
}

func TestLargePoolIsSharedByWeight(t *testing.T) {
	const targets = 7000
	w := newWorld(20, 60, targets)
	w.run(6*time.Second, nil)
	watchers := w.watchers()
	for i := range targets {
		want := 2
		if i < 20 {
			want = 20
		}
		if n := len(watchers[target(i)]); n < want {
			t.Fatalf("target %d is watched from %d sites; want %d", i, n, want)
		}
	}
}

func TestChangesMoveLittle(t *testing.T) {
	const slots = 360
	w := newWorld(10, 40, 5000)
	w.run(10*time.Second, nil)
	for _, c := range []struct {
		name   string
		change func()
		wait   time.Duration
		most   int
	}{
		{"restart", w.agents[3].restart, 5 * time.Second, 0},
		{"join", func() { w.join("site2") }, 8 * time.Second, 2 * slots},
		{"death", func() { w.agents[7].down = true }, 40 * time.Second, 3 * slots / 2},
		{"more targets", func() { w.SetTargets(zipf(5050)) }, 12 * time.Second, 200},
	} {
		before := w.holdings()
		c.change()
		w.run(c.wait, nil)
		moved := 0
		for held := range w.holdings() {
			if !before[held] {
				moved++
			}
		}
		if moved > c.most {
			t.Errorf("%s: %d targets moved; want at most %d", c.name, moved, c.most)
		}
		if watched := len(w.watchers()); watched != len(w.targets) {
			t.Errorf("%s: %d of %d targets are watched", c.name, watched, len(w.targets))
		}
	}
}

func TestAnAgentThatWasAwayRejoinsWithoutAHello(t *testing.T) {
	w := newWorld(2, 4, 10)
	w.run(2*time.Second, nil)
	m := w.agents[0]
	m.down = true
	w.run(time.Minute, nil)
	if u := w.Plan(m.name, 1, plan.Versions{}); u.Assignment != nil {
		t.Fatal("the silent agent still has a plan")
	}
	w.Observe(&evidence.Batch{ID: evidence.BatchID{Agent: m.name, Incarnation: 1}}, 0)
	w.Cut(w.now, w, nil)
	if u := w.Plan(m.name, 1, plan.Versions{}); u.Assignment == nil || len(u.Assignment.Targets) != 10 {
		t.Errorf("got %+v", u)
	}
}

func TestAnOutageExpiresNobody(t *testing.T) {
	w := newWorld(2, 4, 10)
	w.run(2*time.Second, nil)
	for _, m := range w.agents {
		m.down = true
	}
	w.run(5*time.Minute, nil)
	if len(w.Members) != 4 {
		t.Errorf("%d agents are left", len(w.Members))
	}
}

func TestForbiddenAndUnreachableTargetsAreNotAssigned(t *testing.T) {
	w := newWorld(1, 1, 8)
	v6 := netip.MustParseAddr("2001:db8::1")
	w.SetTargets(append(zipf(8), plan.Target{Prefix: netip.PrefixFrom(v6, 128), Addr: v6, Weight: 1}))
	w.run(time.Second, nil)
	forbidden := []netip.Prefix{netip.PrefixFrom(target(4), 30)}
	w.SetForbidden(forbidden)
	w.run(2*time.Second, nil)
	got := w.agents[0].plan.Assignment
	if !slices.Equal(got.Targets, zipf(4)) || !slices.Equal(got.Forbidden, forbidden) {
		t.Errorf("got %+v", got)
	}
}

func TestPeersAreInOtherSitesAndKnowToReflectFirst(t *testing.T) {
	w := newWorld(12, 24, 4)
	byAddr := map[netip.Addr]*model{}
	for _, m := range w.agents {
		byAddr[m.hello.Addrs[0]] = m
	}
	w.run(time.Second/2, nil)
	w.run(5*time.Second, func() {
		for _, m := range w.agents {
			for _, peer := range m.plan.Assignment.Peers {
				far := byAddr[peer.Addr()]
				fleet := w.Plan(far.name, 1, plan.Versions{}).Assignment.Fleet
				if far.hello.Site == m.hello.Site || !slices.Contains(fleet, m.hello.Addrs[0]) {
					t.Fatalf("%s was given %s, which reflects for %v", m.name, far.name, fleet)
				}
			}
		}
	})
	for _, m := range w.agents {
		if n := len(m.plan.Assignment.Peers); n != peersPerAgent {
			t.Errorf("%s has %d peers", m.name, n)
		}
	}
}

func TestRefsBelongToOneIncarnation(t *testing.T) {
	w := newWorld(1, 1, 4)
	w.run(3*time.Second, nil)
	m, stopped := w.agents[0], w.now
	m.restart()
	if u := w.Plan(m.name, m.incarnation, plan.Versions{}); u.Coverage != nil {
		t.Errorf("the new start is given the old one's rates: %+v", u.Coverage)
	}
	w.run(3*time.Second, nil)
	w.Observe(&evidence.Batch{
		ID: evidence.BatchID{Agent: m.name, Incarnation: 1}, Hello: &m.hello, Probes: []evidence.Probes{{Time: stopped, Sent: 1}},
	}, 0)
	w.Cut(w.now, w, nil)
	if u := w.Plan(m.name, m.incarnation, plan.Versions{}); u.Coverage == nil || len(u.Coverage.Rates) != 4 {
		t.Errorf("the old start's spool took the plan away: %+v", u)
	}
}

func TestALongForbiddenListIsDigestedOnceForAllAgents(t *testing.T) {
	w := newWorld(1, 200, 10)
	w.run(2*time.Second, nil)
	list := make([]netip.Prefix, 200_000)
	for i := range list {
		list[i] = netip.PrefixFrom(address(11, 2*i), 32)
	}
	p, before := w.plannerOf(w.agents[0].name), w.agents[0].plan.Assignment.Version
	began := time.Now()
	plan.Digest(plan.Update{Assignment: &plan.Assignment{Forbidden: list}})
	once := time.Since(began)
	p.SetForbidden(list)
	began = time.Now()
	for _, a := range p.Agents {
		p.publish(a)
	}
	if took := time.Since(began); took > 25*once+50*time.Millisecond {
		t.Errorf("200 plans took %v, and the list takes %v", took, once)
	}
	version := func() uint64 { return p.assignment(p.Agents[0]).Version }
	first := version()
	if p.SetForbidden(list[:len(list)-1]); first == before || first == version() {
		t.Error("the version does not follow the list")
	}
}

func TestASiteWatchesThePrefixesThatItServes(t *testing.T) {
	const targets, sites, served = 30000, 10, 5000
	w, list := newWorld(sites, 30, targets), zipf(targets)
	for i := targets - served; i < targets; i++ {
		list[i].Sites = list[i].Sites.With(fmt.Sprint("site", i%sites), list[i].Weight)
	}
	w.run(3*time.Second, nil)
	w.SetTargets(list)
	w.run(25*time.Second, nil)
	watchers := w.watchers()
	for i := targets - served; i < targets; i++ {
		if _, watched := watchers[target(i)][fmt.Sprint("site", i%sites)]; !watched {
			t.Fatalf("target %d is watched only from %v", i, watchers[target(i)])
		}
	}
}

func TestARestoreChangesNothingWhereAgentsDivideASitesTraffic(t *testing.T) {
	w, list := newWorld(2, 6, 20), zipf(20)
	for i := range list {
		list[i].Sites = list[i].Sites.With("site0", list[i].Weight)
	}
	w.SetTargets(list)
	w.run(25*time.Second, nil)
	for i, restored := range NewCentre(w.Clone(), list, nil).Members {
		if restored.site = w.Members[i].site; !reflect.DeepEqual(restored, w.Members[i]) {
			t.Errorf("%+v is restored as %+v", w.Members[i], restored)
		}
	}
}
