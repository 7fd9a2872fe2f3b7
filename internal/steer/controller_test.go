package steer

import (
	"flag"
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"hopscope/internal/model/api"
)

var seeds = flag.Uint64("seeds", 4, "how many times to play each case")

const all = 24

// play has twelve prefixes behind each last router.
func play(t *testing.T, config Config, script func(*world)) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { script(newWorld(t, seed, config, 12)) })
	}
}

// moved has all traffic on b, for a verdict of 3% on a.
func moved(w *world) {
	w.t.Helper()
	w.lose("a", 0.03)
	w.run(5)
	w.name(api.Fault{ID: "v-1", Named: true, Loss: 0.03})
	w.reaches("b", all, 1)
	w.stays("b", all, 30)
}

func TestUsualLossMovesNothing(t *testing.T) {
	for _, perRouter := range []int{1, 12} {
		w := newWorld(t, 1, onlyToB(), perRouter)
		for _, egress := range egresses {
			w.lose(egress, usualLoss)
		}
		w.stays("a", all, 1800)
	}
}

func TestAVerdictMovesTrafficUntilItClears(t *testing.T) {
	play(t, onlyToB(), func(w *world) {
		moved(w)
		w.lose("a", 0)
		w.faults[0].Named = false
		w.stays("b", all, 60)
		w.clear()
		w.reaches("a", all, 12)
		w.stays("a", all, 60)
	})
}

func TestAVerdictThatEndsWhileItsLossGoesOnMovesNothingBack(t *testing.T) {
	play(t, onlyToB(), func(w *world) {
		moved(w)
		w.lose("a", 0.06)
		w.clear()
		w.stays("b", all, 120)
	})
}

func TestLossAloneMovesTrafficAwayAndBack(t *testing.T) {
	for _, loss := range []float64{0.1, 1} {
		play(t, onlyToB(), func(w *world) {
			w.lose("a", loss)
			w.reaches("b", all, 12)
			w.stays("b", all, 120)
			w.lose("a", 0)
			w.reaches("a", all, 45)
			w.stays("a", all, 60)
		})
	}
}

func TestASecondsOutageMovesNothing(t *testing.T) {
	play(t, onlyToB(), func(w *world) {
		w.lose("a", 1)
		w.step()
		w.lose("a", 0)
		w.stays("a", all, 40)
	})
}

func TestAMoveIsWithdrawnOnceItsNewWayIsTheWorse(t *testing.T) {
	for _, loss := range []float64{0.1, 0.3, 1} {
		play(t, onlyToB(), func(w *world) {
			moved(w)
			w.lose("b", loss)
			w.reaches("a", all, 9)
			w.stays("a", all, 120)
		})
	}
}

func TestOnePrefixsBlackHoleSendsOnlyThatOneBack(t *testing.T) {
	play(t, onlyToB(), func(w *world) {
		moved(w)
		w.lose("b", 1, w.prefixes[3])
		w.reaches("a", 1, 3)
		w.stays("a", 1, 120)
	})
}

func TestTheLesserHarmIsKept(t *testing.T) {
	play(t, onlyToB(), func(w *world) {
		w.lose("a", 1)
		w.reaches("b", all, 12)
		w.lose("b", 0.3)
		w.stays("b", all, 120)
	})
}

func TestAMoveThatCannotBeWatchedIsWithdrawn(t *testing.T) {
	for name, blind := range map[string]func(*world){
		"refused":  func(w *world) { w.refused = true },
		"old":      func(w *world) { w.age = 20 },
		"astray":   func(w *world) { w.astray = []string{"b"} },
		"unprobed": func(w *world) { w.each(func(p *truth) { p.absent = []string{"b"} }) },
		"no route": func(w *world) { w.each(func(p *truth) { p.noRoute = []string{"b"} }) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, onlyToB(), 12)
			moved(w)
			blind(w)
			w.reaches("a", all, 8)
			w.stays("a", all, 60)
		})
	}
}

func (w *world) each(change func(*truth)) {
	for _, p := range w.prefixes {
		change(p)
	}
}

func TestAnElectionWithdrawsNothing(t *testing.T) {
	w := newWorld(t, 1, onlyToB(), 12)
	moved(w)
	w.refused = true
	w.stays("b", all, 5)
	w.refused = false
	w.stays("b", all, 30)
}

func TestNoNeighbourSpeaksForAPrefixThatTheNewWayDoesNotReach(t *testing.T) {
	play(t, onlyToB(), func(w *world) {
		w.prefixes[0].absent, w.prefixes[1].noRoute = []string{"b"}, []string{"b"}
		w.lose("b", 1, w.prefixes[2])
		w.run(10)
		w.lose("a", 0.1)
		w.reaches("b", all-3, 20)
		w.stays("b", all-3, 60)
		if w.count(Leave) < 3 || w.count(Leave) > 3+all {
			w.t.Errorf("%d prefixes are said to be left", w.count(Leave))
		}
	})
}

func TestADeadHostMovesNothing(t *testing.T) {
	play(t, onlyToB(), func(w *world) {
		for _, egress := range egresses {
			w.lose(egress, 1, w.prefixes[0])
		}
		w.stays("a", all, 120)
	})
}

func TestNothingMovesToAWayThatSharesTheFault(t *testing.T) {
	play(t, onlyToB(), func(w *world) {
		w.lose("a", 0.1)
		w.lose("b", 0.1)
		w.stays("a", all, 300)
	})
}

func TestTheBestOfSeveralWaysIsTakenAndThenTheNext(t *testing.T) {
	config := onlyToB()
	config.NextHops["c"] = []netip.Addr{netip.MustParseAddr("2001:db8::3"), netip.MustParseAddr("192.0.2.3")}
	play(t, config, func(w *world) {
		moved(w)
		w.lose("b", 1)
		w.reaches("c", all, 15)
		if hop := w.decisions[len(w.decisions)-1].NextHop; hop.String() != "192.0.2.3" {
			w.t.Errorf("the next hop is %v", hop)
		}
	})
}

func TestADelayMovesTrafficOnlyWhileTheNewWayIsQuicker(t *testing.T) {
	w := newWorld(t, 1, onlyToB(), 12)
	w.name(api.Fault{ID: "v-1", Named: true, AddedDelayMs: 5})
	w.each(func(p *truth) { p.rttMs["a"] = 15 })
	w.stays("a", all, 10)
	w.each(func(p *truth) { p.rttMs["a"] = 40 })
	w.reaches("b", all, 1)
	w.each(func(p *truth) { p.rttMs["b"] = 60 })
	w.reaches("a", all, 1)
}

func TestCapsKeepToTheFirstPrefixes(t *testing.T) {
	few, light := onlyToB(), onlyToB()
	few.MaxPrefixes, light.MaxShare = 6, 0.25
	for flag, config := range map[string]Config{"--max-prefixes": few, "--max-share": light} {
		w := newWorld(t, 1, config, 12)
		w.lose("a", 1)
		w.reaches("b", 6, 12)
		w.stays("b", 6, 60)
		if last := w.decisions[len(w.decisions)-1]; w.prefixes[5].row.InUse != "b" || !strings.Contains(last.Why, flag) {
			t.Errorf("with %s, the last decision is %+v", flag, last)
		}
	}
}

// The new way fails under the traffic's own load, and is well as soon as that has gone.
func TestFlapsAreDamped(t *testing.T) {
	w := newWorld(t, 1, onlyToB(), 12)
	moved(w)
	for range 3600 {
		w.lose("b", float64(w.on("b"))/all)
		w.step()
	}
	if each := w.count(Move) / all; each < 2 || each > 12 {
		t.Errorf("each prefix has moved %d times in an hour", each)
	}
}

func TestTrafficStaysOffADeadWayWhoseProbesHaveEnded(t *testing.T) {
	w := newWorld(t, 1, onlyToB(), 12)
	w.lose("a", 1)
	w.reaches("b", all, 12)
	w.each(func(p *truth) { p.absent = []string{"a"} })
	w.stays("b", all, 1200)
}

func TestNoDefaultRouteIsAnnounced(t *testing.T) {
	w := newWorld(t, 1, onlyToB(), 12)
	w.prefixes[0].row.Prefix = netip.MustParsePrefix("0.0.0.0/0")
	w.lose("a", 1)
	w.reaches("b", all-1, 12)
	w.stays("b", all-1, 30)
}

func TestTrafficThatNoTraceShowsIsTakenToLeaveByTheEgressThatSuffers(t *testing.T) {
	play(t, onlyToB(), func(w *world) {
		w.untraced = true
		w.name(api.Fault{ID: "v-1", Named: true, Loss: 0.05})
		w.stays("a", all, 20)
		w.lose("a", 0.05)
		w.reaches("b", all, 15)
	})
}

func TestOneHostsLossMovesItOnlyIfItLasts(t *testing.T) {
	play(t, onlyToB(), func(w *world) {
		w.lose("a", 0.8, w.prefixes[0])
		w.stays("a", all, 15)
		w.lose("a", 0)
		w.stays("a", all, 60)
		w.lose("a", 1, w.prefixes[0])
		w.reaches("b", 1, 35)
	})
}

func TestAVerdictThatTrafficDoesNotFeelMovesNothing(t *testing.T) {
	play(t, onlyToB(), func(w *world) {
		w.lose("a", usualLoss)
		w.lose("a", 0.5, w.prefixes[0])
		w.lose("b", 0.5, w.prefixes[0])
		w.run(10)
		w.name(api.Fault{ID: "v-1", Named: true, Loss: 0.05})
		w.stays("a", all, 120)
	})
}

// No one prefix has enough probes by b to be sure.
func TestPrefixesWithNoNeighboursMoveTogether(t *testing.T) {
	for seed := range *seeds {
		w := newWorld(t, seed, onlyToB(), 1)
		w.lose("a", 0.15)
		w.run(20)
		if w.on("b") < all*9/10 {
			t.Errorf("with seed %d, only %d have moved", seed, w.on("b"))
		}
	}
}

func TestTrafficsOwnProbesBridgeAPauseInTheEgresses(t *testing.T) {
	for _, hole := range []bool{false, true} {
		w := newWorld(t, 1, onlyToB(), 12)
		moved(w)
		w.paused = true
		w.stays("b", all, 15)
		if hole {
			w.lose("b", 1)
			w.reaches("a", all, 3)
		}
		w.reaches("a", all, 20)
	}
}

func TestLossyPrefixesSoonFollowThoseThatAVerdictHasMoved(t *testing.T) {
	play(t, onlyToB(), func(w *world) {
		w.lose("a", 0.2)
		w.run(3)
		w.name(api.Fault{ID: "v-1", Named: true, Loss: 0.2})
		for _, p := range w.prefixes[all/2:] {
			clear(p.crosses)
		}
		w.reaches("b", all, 4)
	})
}

func TestTrafficsOwnLossEndsAMoveWhileTheEgressIsSilent(t *testing.T) {
	play(t, onlyToB(), func(w *world) {
		moved(w)
		w.paused = true
		w.lose("b", 0.4)
		w.reaches("a", all, 6)
	})
}

// With two prefixes behind each last router, the last few have too few probes to show the loss by themselves.
func TestThePrefixesThatAWayHasFailedSpeakForTheRest(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed, onlyToB(), 2)
		moved(w)
		w.lose("b", 0.2)
		w.reaches("a", all, 4)
	}
}

func TestAFaultBehindSomeLastRoutersSendsOnlyTheirPrefixesBack(t *testing.T) {
	for seed := range *seeds {
		w := newWorld(t, seed, onlyToB(), 2)
		moved(w)
		w.lose("b", 1, w.prefixes[:8]...)
		w.reaches("a", 8, 3)
		w.stays("a", 8, 60)
	}
}

// A move that comes early knows the old way's loss only as thinned by the calm before it.
func TestTheOldWaysLossIsNotHeldAgainstTheNew(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed, onlyToB(), 2)
		w.lingering = true
		w.lose("a", 0.1)
		w.run(2)
		w.name(api.Fault{ID: "v-1", Named: true, Loss: 0.02})
		w.run(20)
		if w.on("b") != all || w.count(Withdraw) > 0 {
			t.Fatalf("seed %d: %d prefixes are moved, and %d were withdrawn", seed, w.on("b"), w.count(Withdraw))
		}
	}
}

func TestAMoveOutlastsItsEgressReplacingItsFlows(t *testing.T) {
	for name, then := range map[string]func(*world, *truth){
		"they come": func(w *world, p *truth) {
			p.absent = nil
			w.stays("b", all, 60)
		},
		"none comes": func(w *world, _ *truth) { w.reaches("a", 1, 20) },
		"a black hole meanwhile": func(w *world, p *truth) {
			w.lose("b", 1, p)
			w.reaches("a", 1, 3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, onlyToB(), 12)
			moved(w)
			p := w.prefixes[0]
			p.absent, p.past["b"] = []string{"b"}, nil
			w.stays("b", all, 10)
			then(w, p)
		})
	}
}

// A trial takes most of the old egress's rate, so its windows hold many probes from the calm and few from the fault.
func TestAFewLuckyProbesAreNoRepair(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed, onlyToB(), 2)
		w.rateByA = 6
		w.run(30)
		w.rateByA = 1
		w.lose("a", 0.1)
		w.run(60)
		if w.on("b") != all || w.count(Withdraw) > 0 {
			t.Errorf("seed %d: %d prefixes are moved, and %d were withdrawn", seed, w.on("b"), w.count(Withdraw))
		}
	}
}

func TestPrefixesWhoseOwnFaultHasEndedGoBackBeforeTheRest(t *testing.T) {
	for seed := range *seeds {
		w := newWorld(t, seed, onlyToB(), 2)
		w.lose("a", 0.1)
		w.reaches("b", all, 40)
		w.lose("a", 0, w.prefixes[:4]...)
		w.reaches("a", 4, 90)
		w.stays("a", 4, 60)
	}
}

// A router whose session is down leaves the traffic on the old way, so that cannot vouch for the new one.
func TestAPauseSendsNoTrafficBackToADeadWay(t *testing.T) {
	w := newWorld(t, 1, onlyToB(), 12)
	w.lose("a", 1)
	w.reaches("b", all, 12)
	w.untraced, w.paused = true, true
	w.stays("b", all, 20)
	// A move that nothing has watched for half a minute still ends.
	w.reaches("a", all, 12)
}

func TestOnlyDeadTrafficMovesDuringAPause(t *testing.T) {
	for loss, want := range map[float64]int{1: all, 0.6: 0} {
		w := newWorld(t, 1, onlyToB(), 12)
		w.lose("a", loss)
		w.run(2)
		w.paused = true
		w.run(10)
		w.stays("b", want, 10)
	}
}

func TestTrafficOnADeadWayReturnsToOneThatFailedBriefly(t *testing.T) {
	play(t, onlyToB(), func(w *world) {
		w.lose("a", 1)
		w.reaches("b", all, 12)
		// The only probes of its last 8 s meet a flap of its link.
		w.paused = true
		w.run(8)
		w.paused = false
		w.lose("b", 1)
		w.reaches("a", all, 2)
		w.lose("b", 0)
		w.reaches("b", all, 12)
	})
}
