//go:build long

package server_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab/proc"
	"hopscope/internal/model/api"
)

// growing is a cluster whose nodes each keep the command that they first had.
type growing struct {
	*cluster
	founders int
	// firstPeers, if set, replaces the first node's --peers.
	firstPeers   []string
	acknowledged uint64
	// alerted is set by a webhook that gets an alert with the text in awaited.
	webhook string
	awaited atomic.Pointer[string]
	alerted atomic.Bool
}

func found(t *testing.T, founders, room int) *growing {
	t.Parallel()
	g := &growing{cluster: newCluster(t, room), founders: founders}
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if text := g.awaited.Load(); text != nil && strings.Contains(string(body), "HopscopeNoQuorum") && strings.Contains(string(body), *text) {
			g.alerted.Store(true)
		}
	}))
	t.Cleanup(hook.Close)
	g.webhook = hook.URL
	for i := range founders {
		g.boot(i)
	}
	g.save(0)
	return g
}

func (g *growing) data(i int) string { return g.path(fmt.Sprint("node", i)) }

func (g *growing) boot(nodes ...int) {
	for _, i := range nodes {
		args := []string{"server", "--data", g.data(i), "--listen", g.addrs[i], "--webhook", g.webhook}
		peers := g.addrs[:max(g.founders, i+1)]
		if i == 0 && g.firstPeers != nil {
			peers = g.firstPeers
		}
		if len(peers) > 1 {
			args = append(args, "--peers", strings.Join(peers, ","))
		}
		g.nodes[i] = must(proc.Start(fmt.Sprint("node", i), g.data(i)+".log", program, args...))
		g.Cleanup(g.nodes[i].Kill)
	}
}

func (g *growing) kill(nodes ...int) {
	for _, i := range nodes {
		g.nodes[i].Kill()
	}
}

func (g *growing) signal(s syscall.Signal, nodes ...int) {
	for _, i := range nodes {
		g.nodes[i].Signal(s)
	}
}

func (g *growing) add(nodes ...int) {
	for _, i := range nodes {
		g.boot(i)
		g.expect("cluster add "+g.addrs[i]+" --server "+g.addrs[0], 0, "")
	}
}

// save has one node acknowledge three more results.
func (g *growing) save(i int) {
	g.Helper()
	g.write("results.jsonl", record())
	g.expect("import results.jsonl --server "+g.addrs[i], 0, "")
	g.acknowledged += 3
}

// backUp copies the disks of running nodes.
func (g *growing) backUp(nodes ...int) {
	for _, i := range nodes {
		g.expect("status --server "+g.addrs[i], 0, "")
		g.signal(syscall.SIGSTOP, i)
		g.check(os.CopyFS(g.data(i)+".old", os.DirFS(g.data(i))))
		g.signal(syscall.SIGCONT, i)
	}
}

// loseDisks gives dead nodes their backups, or empty disks if they have none.
func (g *growing) loseDisks(nodes ...int) {
	for _, i := range nodes {
		g.check(os.RemoveAll(g.data(i)))
		if err := os.Rename(g.data(i)+".old", g.data(i)); !os.IsNotExist(err) {
			g.check(err)
		}
	}
}

func (g *growing) check(err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
}

// read returns what a node counts, or its refusal.
func (g *growing) read(i int) (counted uint64, refusal string) {
	response, err := http.Get("http://" + g.addrs[i] + api.PathStatus)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body := must(io.ReadAll(response.Body))
	if response.StatusCode != http.StatusOK {
		return 0, string(body)
	}
	var status api.Status
	g.check(json.Unmarshal(body, &status))
	return status.ResultsCounted, ""
}

func (g *growing) await(what string, done func() bool) {
	g.Helper()
	for deadline := time.Now().Add(40 * time.Second); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			list, _ := g.run("cluster list")
			g.Fatalf("gave up waiting for %s:\n%s", what, list)
		}
	}
}

// neverLess wants the very first read that each node serves to count everything.
func (g *growing) neverLess() {
	g.Helper()
	for i := range g.nodes {
		g.await(fmt.Sprint("node ", i, " to serve"), func() bool {
			counted, refusal := g.read(i)
			if refusal == "" && counted != g.acknowledged {
				g.Fatalf("node %d counts %d of %d results", i, counted, g.acknowledged)
			}
			return refusal == ""
		})
	}
}

func (g *growing) countsAllInTheEnd() {
	g.Helper()
	for i := range g.nodes {
		g.await(fmt.Sprint("node ", i, " to count all ", g.acknowledged), func() bool {
			counted, _ := g.read(i)
			return counted == g.acknowledged
		})
	}
}

// waitsAndSays wants refusals for far longer than any timeout, with the text in them, the log and an alert.
func (g *growing) waitsAndSays(i int, text string) {
	g.Helper()
	g.awaited.Store(&text)
	var last string
	g.await("an alert about "+text, func() bool {
		var counted uint64
		if counted, last = g.read(i); last == "" {
			g.Fatalf("node %d serves, with %d of %d results", i, counted, g.acknowledged)
		}
		return g.alerted.Load()
	})
	if !strings.Contains(last, text) || !g.nodes[i].Printed(text) {
		g.Errorf("the log or the refusal lacks %q: %s", text, last)
	}
}

func eitherDisk(t *testing.T, test func(t *testing.T, old bool)) {
	t.Parallel()
	t.Run("empty", func(t *testing.T) { test(t, false) })
	t.Run("old", func(t *testing.T) { test(t, true) })
}

func grownFromOne(t *testing.T, backUp bool) *growing {
	g := found(t, 1, 3)
	if backUp {
		g.backUp(0)
	}
	g.boot(1, 2)
	g.expect("cluster add "+g.addrs[1]+" --server "+g.addrs[0], 1, "first restart")
	g.kill(0)
	g.firstPeers = g.addrs
	g.boot(0)
	g.save(0)
	for _, addr := range g.addrs[1:] {
		g.expect("cluster add "+addr+" --server "+g.addrs[0], 0, "")
	}
	g.save(0)
	g.neverLess()
	return g
}

// grownWithoutPeers is what earlier versions allowed: the founder keeps its first command.
func grownWithoutPeers(t *testing.T, backUp bool) *growing {
	g := grownFromOne(t, backUp)
	g.firstPeers = nil
	return g
}

func TestAFounderThatGrewWaitsForTheOthersWhateverItsDisk(t *testing.T) {
	eitherDisk(t, func(t *testing.T, old bool) {
		g := grownFromOne(t, old)
		g.kill(0, 1, 2)
		g.loseDisks(0)
		g.boot(0)
		g.waitsAndSays(0, "waiting for ")
		g.boot(1, 2)
		g.neverLess()
	})
}

func TestALoneFounderWithABadDiskRejoins(t *testing.T) {
	eitherDisk(t, func(t *testing.T, old bool) {
		g := grownWithoutPeers(t, old)
		for range 2 { // The second time it is wiped, and does not lead.
			g.kill(0)
			g.loseDisks(0)
			g.boot(0)
			g.neverLess()
			g.save(0)
			g.neverLess()
		}
	})
}

func TestWhatALoneFounderAcknowledgesOutOfEarshotIsCounted(t *testing.T) {
	eitherDisk(t, func(t *testing.T, old bool) {
		g := grownWithoutPeers(t, old)
		g.kill(0, 1, 2)
		g.loseDisks(0)
		g.boot(0)
		g.save(0)
		g.boot(1)
		g.await("the founder to stop serving", func() bool {
			_, refusal := g.read(0)
			return strings.Contains(refusal, g.addrs[1]+" holds a later history")
		})
		g.boot(2)
		g.countsAllInTheEnd()
	})
}

// grownBehindOnesBack has five voters, all dead, of which the third knows only of three.
func grownBehindOnesBack(t *testing.T, backUp bool) *growing {
	g := found(t, 3, 5)
	if g.expect("status --server "+g.addrs[2], 0, ""); backUp {
		g.backUp(0, 1)
	}
	g.kill(2)
	g.add(3, 4)
	g.save(0)
	g.kill(0, 1, 3, 4)
	g.loseDisks(0, 1)
	g.boot(0, 1, 2)
	return g
}

func TestTwoWipedVotersAndAStaleOneWaitForTheRest(t *testing.T) {
	g := grownBehindOnesBack(t, false)
	g.waitsAndSays(2, "any voter that was added later")
	g.boot(3, 4)
	g.neverLess()
}

func TestARolledBackMajorityStopsWhenItHearsBetterAndLosesNothing(t *testing.T) {
	g := grownBehindOnesBack(t, true)
	g.save(0)
	g.boot(3, 4)
	for i := range 3 {
		g.await("the old majority to stop serving", func() bool {
			_, refusal := g.read(i)
			return strings.Contains(refusal, "holds a later history")
		})
	}
	g.expect("cluster recover --accept-loss", 0, "")
	g.countsAllInTheEnd()
}

func TestARolledBackMajorityServesNoOldHistory(t *testing.T) {
	g := grownBehindOnesBack(t, true)
	var wrong error
	for end := time.Now().Add(15 * time.Second); wrong == nil && time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if counted, refusal := g.read(0); refusal == "" && counted < g.acknowledged {
			wrong = fmt.Errorf("it serves %d of %d acknowledged results", counted, g.acknowledged)
		}
	}
	knownbug.Shows(t, `it serves \d+ of \d+ acknowledged results`, wrong)
}

func TestTwoOldDisksWaitForTheLastCopy(t *testing.T) {
	g := found(t, 5, 5)
	g.backUp(0, 1)
	g.neverLess()
	g.kill(3, 4)
	g.save(2)
	g.kill(0, 1, 2)
	g.loseDisks(0, 1)
	g.boot(0, 1, 3, 4)
	g.waitsAndSays(3, "waiting for "+g.addrs[2])
	g.boot(2)
	g.neverLess()
}

func TestARecoveryThatListsTheLostVoterSucceeds(t *testing.T) {
	g := found(t, 3, 3)
	g.kill(0, 1, 2)
	g.boot(0, 1)
	g.expect("status", 3, "accept-loss")
	g.expect("cluster recover --accept-loss", 0, "")
}

func TestAnOperatorAcceptsTheLossOfAMajorityOfDisks(t *testing.T) {
	g := found(t, 3, 3)
	g.neverLess()
	g.kill(0, 1, 2)
	g.loseDisks(0, 1)
	g.boot(0, 1, 2)
	g.expect("status", 3, "accept-loss")
	g.expect("cluster recover --accept-loss", 0, "")
	g.neverLess()
}
