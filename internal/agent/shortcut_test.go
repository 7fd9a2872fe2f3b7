package agent

import (
	"fmt"
	"hash/crc32"
	"testing"

	"hopscope/internal/agent/packet"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
)

func TestAShorterRouteMakesNoHostAFirewall(t *testing.T) {
	t.Parallel()
	for seed, router := range []string{"b2.0", "j2", "j1"} {
		for _, answers := range []scenario.Answers{scenario.TCP, scenario.Listen, pingless} {
			w, a := watch(t, targetsAt(uint64(seed), "j3", answers), 30)
			w.net = emu.New(targetsAt(uint64(seed), router, answers), epoch)
			w.walker = w.net.Walker()
			w.runUntil(90)
			if sent, lost := a.tally(30, 90); sent == 0 || lost > 0 {
				t.Errorf("at %s, answers %v: lost %d of %d", router, answers, lost, sent)
			}
		}
	}
}

func TestARareLongerBranchMakesNoHostAFirewall(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		// With an odd seed, all answers come back by the short branch.
		w := firewallWorld(t, seed, scenario.TCP, int(seed%2))
		a, short := w.start(0), emu.New(targetsAt(seed, "b2.0", scenario.TCP), epoch).Walker()
		long := a.send
		a.send = func(at clock.Time, b []byte) bool {
			if p := (packet.Packet{}); p.Parse(b) == nil && crc32.ChecksumIEEE(fmt.Append(nil, p.Flow))%8 != 0 {
				return short.Send(at, b, w.deliver)
			}
			return long(at, b)
		}
		w.runUntil(100)
		if sent, lost := a.tally(0, 100); sent == 0 || lost > 0 {
			t.Errorf("seed %d: lost %d of %d", seed, lost, sent)
		}
	}
}

// targetsAt is line, with its targets behind another router.
func targetsAt(seed uint64, router string, answers scenario.Answers) *scenario.Scenario {
	sc, _, _, _ := line(seed)
	for n := range sc.Prefixes {
		sc.Prefixes[n].Answers, sc.Prefixes[n].Router = answers, router
	}
	return sc
}
