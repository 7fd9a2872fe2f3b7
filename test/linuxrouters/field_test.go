//go:build long

package linuxrouters

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/lab/netns"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// field is a rig on this network, whose tests add rules of their own to its hosts and routers:
//
//	three agents - s0..s2 - in - w0..w3 - mid - out - d0..d3 - four targets each
type field struct{ *rig }

var gateways = []string{"s0", "s1", "s2"}

// newField builds it with some milliseconds of delay each way on some links, and targets of the given IP versions.
func newField(t *testing.T, delays map[string]float64, answers scenario.Answers, versions ...int) field {
	sc := scenario.New()
	sc.Seed, sc.DurationS = rand.Uint64N(1<<20), 1e5
	t.Logf("seed %d", sc.Seed)
	v6 := func(addr netip.Addr) netip.Addr {
		b := addr.As4()
		return netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, b[0], b[1], 0, b[2], 15: b[3]})
	}
	connect := func(a, b string) {
		for _, id := range []string{a, b} {
			if !slices.ContainsFunc(sc.Routers, func(r scenario.Router) bool { return r.ID == id }) {
				sc.Routers = append(sc.Routers, scenario.NewRouter(id))
			}
		}
		addr := netip.AddrFrom4([4]byte{100, 64, byte(len(sc.Links)), 1})
		l := scenario.NewLink(a+"-"+b, a, b, addr, addr.Next())
		l.AAddr6, l.BAddr6, l.DelayMs = v6(l.AAddr), v6(l.BAddr), delays[l.ID]
		sc.Links = append(sc.Links, l)
	}
	for i, id := range gateways {
		connect(id, "in")
		agent, gateway := netip.AddrFrom4([4]byte{198, 18, byte(i), 1}), netip.AddrFrom4([4]byte{198, 18, byte(i), 254})
		sc.Sites = append(sc.Sites, scenario.Site{
			ID: id, Router: id, Gateway: gateway, Gateway6: v6(gateway), Agents: []netip.Addr{agent}, Agents6: []netip.Addr{v6(agent)},
		})
	}
	connect("mid", "out")
	for i := range 4 {
		connect("in", fmt.Sprint("w", i))
		connect(fmt.Sprint("w", i), "mid")
		connect("out", fmt.Sprint("d", i))
	}
	for n := range 16 {
		addr, bits := netip.AddrFrom4([4]byte{198, 19, byte(n), 1}), 24
		if versions[n%len(versions)] == 6 {
			addr, bits = v6(addr), 64
		}
		p := scenario.NewPrefix(netip.PrefixFrom(addr, bits).Masked(), fmt.Sprint("d", n/4), addr)
		p.Answers = answers
		sc.Prefixes = append(sc.Prefixes, p)
	}
	lab := linux(t, netns.Options{}, sc)
	t.Cleanup(func() {
		if late, all, err := lab.Late(); err != nil {
			t.Error(err)
		} else if all > 0 {
			t.Logf("slow links held %d of %d packets for too long", late, all)
		}
	})
	return field{&rig{Lab: lab, t: t, sc: sc}}
}

// far puts the targets 100 ms away.
var far = map[string]float64{"mid-out": 50}

func (f field) link(id string) (link *scenario.Link, device string) {
	i := slices.IndexFunc(f.sc.Links, func(l scenario.Link) bool { return l.ID == id })
	return &f.sc.Links[i], fmt.Sprint("link", i)
}

// rule adds a rule of nftables to a router's chain of some type and hook, such as "filter hook forward".
func (f field) rule(router, chain, rule string) {
	table := fmt.Sprintf("table inet field%d { chain c { type %s priority 1; %s; }; }", rand.Uint32(), chain, rule)
	must(f.Router(router).Output(f.t.Context(), table, "nft", "-f", "-"))
}

// harm has a link's far end apply a rule to what comes in by it.
func (f field) harm(id, rule string) {
	link, device := f.link(id)
	f.rule(link.B, "filter hook prerouting", "iifname "+device+" "+rule)
}

func (f field) masquerade(option string) {
	for _, id := range gateways {
		f.rule(id, "nat hook postrouting", `oifname "link*" masquerade `+option)
	}
}

// stallAgents pauses each agent for 0.6 s in about every 4, until the test ends.
func (f field) stallAgents() {
	for _, agent := range f.agents {
		done := make(chan struct{})
		f.t.Cleanup(func() { <-done })
		go func() {
			defer close(done)
			for wait.Sleep(f.t.Context(), 2400*time.Millisecond+rand.N(2*time.Second)) {
				_ = agent.Process.Signal(syscall.SIGSTOP)
				time.Sleep(600 * time.Millisecond)
				_ = agent.Process.Signal(syscall.SIGCONT)
			}
		}()
	}
}

// await reads answers until one is as wanted, and returns how long that took, or false after the limit.
func (f field) await(limit time.Duration, wanted func(verdict.Answer) bool) (time.Duration, bool) {
	for start := clock.Now(); clock.Now().Sub(start) < limit; time.Sleep(200 * time.Millisecond) {
		var a verdict.Answer
		if f.watcher.Client.Do(f.t.Context(), http.MethodGet, api.PathVerdicts, nil, &a) != nil {
			continue
		}
		if a.Verdicts = slices.DeleteFunc(a.Verdicts, func(v verdict.Verdict) bool { return !v.Open() }); wanted(a) {
			return clock.Now().Sub(start), true
		}
	}
	return limit, false
}

// staysCalm requires that no verdict opens, no site is blind, and the targets' flows lose next to nothing.
func (f field) staysCalm(d time.Duration) {
	f.t.Helper()
	f.await(d, func(a verdict.Answer) bool {
		if len(a.Verdicts)+len(a.SitesBehind) > 0 {
			f.t.Fatalf("in the calm: %+v", a)
		}
		return false
	})
	var sent, lost uint64
	for _, p := range f.sc.Prefixes {
		paths := f.pathsTo(p.Target)
		sent, lost = sent+paths.Sent, lost+paths.Lost
	}
	if f.t.Logf("calm for %v: %d of %d lost", d, lost, sent); sent < 5000 || lost*1000 > sent {
		f.t.Error("too few probes, or too many lost")
	}
}

// pathsTo waits while a busy node throttles look-ups.
func (f field) pathsTo(target netip.Addr) (paths api.Paths) {
	for start := time.Now(); ; time.Sleep(time.Second) {
		err := f.watcher.Client.Do(f.t.Context(), http.MethodGet, api.PathPaths+"?addr="+target.String(), nil, &paths)
		if err == nil {
			return paths
		}
		if refusal, _ := errors.AsType[*api.Error](err); refusal == nil || refusal.Code != api.Throttled || time.Since(start) > time.Minute {
			f.t.Fatal(err)
		}
	}
}

// names requires that a link is named in time, beside those that were harmed earlier and each by a verdict of its own, and that no name misses them all.
func (f field) names(id string, limit time.Duration, earlier ...string) {
	f.t.Helper()
	var last verdict.Answer
	took, named := f.await(limit, func(a verdict.Answer) bool {
		last = a
		alone := map[string]bool{}
		for _, v := range a.Verdicts {
			covered := slices.DeleteFunc(append([]string{id}, earlier...), func(id string) bool {
				link, _ := f.link(id)
				return !slices.ContainsFunc(v.Links, func(l verdict.Link) bool { return l.Far == link.BAddr || l.Far == link.BAddr6 })
			})
			if v.State == verdict.Named && len(covered) == 0 {
				f.t.Fatalf("false blame: %+v", v)
			}
			if len(covered) == 1 && len(v.Links) <= 4 {
				alone[covered[0]] = true
			}
		}
		return len(alone) == 1+len(earlier)
	})
	if !named {
		f.t.Fatalf("%s is not named after %v: %+v", id, limit, last)
	}
	f.t.Logf("%s is named after %.1f s", id, took.Seconds())
}
