//go:build long

package ledger_test

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"hopscope/internal/ledger/search"
	"hopscope/internal/ledger/sim"
)

func TestFreshSeeds(t *testing.T) {
	totals, err := sim.Sweep(sim.ChaosWorld, sim.Chaos, rand.Uint64N(1<<40), 600)
	t.Log(totals)
	check(t, err)
	totals, err = sim.Sweep(sim.UpheavalWorld, sim.Upheaval, rand.Uint64N(1<<40), 200)
	t.Log(totals)
	check(t, err)
	totals, err = sim.Sweep(sim.RecoveriesWorld, sim.Recoveries, rand.Uint64N(1<<40), 100)
	t.Log(totals)
	check(t, err)
}

func TestNoMixOfDisksLosesAnEntryThroughTwoChanges(t *testing.T) {
	for founders := 1; founders <= 5; founders++ {
		states, loss := search.Run(search.Current, search.Everything(founders, 3))
		if t.Logf("%d founders: %d states", founders, states); loss != "" {
			t.Error(loss)
		}
	}
}

// Each bug replaces one piece of the source, at build time only.
type plantedBug struct{ name, file, sound, broken string }

var plantedBugs = []plantedBug{
	{"no fsync", "store/write.go", "s.active.SyncData()", "error(nil)"},
	{"a follower acknowledges before fsync", "replica/core.go",
		"w.remote = c.appendEnvelope(w.remote, response)", "c.out.Send = c.appendEnvelope(c.out.Send, response)"},
	{"a wiped voter votes", "replica/core.go", "c.learn(members)", "c.learn(members); c.rejoin.admitted = last.Index == 0"},
	{"a voter trusts an old disk", "replica/core.go", "c.learn(members)", "c.learn(members); c.rejoin.admitted = !state.Partial"},
	{"a voter ignores its floor", "replica/rejoin.go", "admitted: true, floor: floor,", "admitted: true,"},
	{"no fence", "replica/rejoin.go", "c.fenceBeyond(t)", "max(t.term, 1)"},
	{"an unconfirmed leader admits", "replica/peer.go", " && c.state.Commit >= p.barrier.Index {", " {"},
	{"the leader trusts its memory of a restarted voter", "replica/peer.go", "c.forgetProgress(p)", ""},
	{"a read without a quorum", "replica/core.go", "PreVote: true,", "PreVote: true, ReadOnlyOption: raft.ReadOnlyLeaseBased,"},
}

// These need growth, stale membership or late starters.
var plantedRejoinBugs = []plantedBug{
	{"a timeout gives up on silent voters", "replica/rejoin.go", "	t.Short = ",
		"	if c.ticks > 60 && t.Blank == 0 && t.answered > c.known.quorum() { t.Silent = 0 }; t.Short = "},
	{"an empty majority vouches for the log", "replica/roll.go", "r.Founded && r.Blank > r.Voters/2", "false"},
	{"a lone founder does not listen", "replica/rejoin.go", "c.ticks < listenTicks || ", ""},
}

// These need an operator's recovery.
var plantedRecoveryBugs = []plantedBug{
	{"an accepted loss stays armed", "replica/recovery.go", "	return c.recovery.alone ||",
		"	c.recovery.alone = c.recovery.alone || c.recovery.own.trusted || slices.ContainsFunc(c.peers, func(p *peer) bool { return p.hello != nil && p.hello.Forced })\n	return c.recovery.alone ||"},
	{"trimmed terms are forgotten", "store/terms.go", "p.Index <= i && i < s.log.base.Index", "p.Index <= i && false"},
	{"a left-behind voter's last entries are overwritten", "replica/fork.go", " || c.leftBehind(p, h)", ""},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	catch(t, plantedBugs, "TestScripted|TestChaos")
	catch(t, plantedRejoinBugs, "TestUpheaval")
	catch(t, plantedRecoveryBugs, "TestRecoveries")
}

// plant returns an overlay for go build. Each bug must be in a file of its own.
func plant(t testing.TB, bugs ...plantedBug) string {
	replace := map[string]string{}
	for _, bug := range bugs {
		path, err := filepath.Abs(filepath.Join("../../internal/ledger", bug.file))
		check(t, err)
		source, err := os.ReadFile(path)
		check(t, err)
		if n := strings.Count(string(source), bug.sound); n != 1 {
			t.Fatalf("%s has %q %d times", bug.file, bug.sound, n)
		}
		replace[path] = filepath.Join(t.TempDir(), "broken.go")
		check(t, os.WriteFile(replace[path], []byte(strings.Replace(string(source), bug.sound, bug.broken, 1)), 0o600))
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	check(t, err)
	overlay := filepath.Join(t.TempDir(), "overlay.json")
	check(t, os.WriteFile(overlay, text, 0o600))
	return overlay
}

func catch(t *testing.T, bugs []plantedBug, tests string) {
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			// A stall is not enough, so the search goes on past one, to a wrong answer.
			const seeds = 1500
			for first, overlay := 1, plant(t, bug); first < seeds/2; first++ {
				out, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "hopscope/internal/ledger/sim",
					"-failfast", "-run", tests, "-first", strconv.Itoa(first), "-seeds", strconv.Itoa(seeds-2*(first-1))).CombinedOutput()
				caught := regexp.MustCompile(`.*seed (\d+): violation: .*`).FindSubmatch(out)
				if caught == nil {
					t.Fatalf("not caught:\n%s", out)
				}
				if t.Logf("%s", caught[0]); !bytes.Contains(caught[0], []byte("did not recover")) {
					return
				}
				stalled, err := strconv.Atoi(string(caught[1]))
				check(t, err)
				first = max(first, stalled)
			}
			t.Errorf("only stalls were seen, not a wrong answer")
		})
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
