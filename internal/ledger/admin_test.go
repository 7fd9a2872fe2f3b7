package ledger_test

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"hopscope/internal/ledger"
)

func TestAVoterLeavesOnlyIfTheRestHaveAQuorumNow(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	ready := func() error { return nil }
	if err := nodes[0].Leave(t.Context(), func() error { nodes[1].stop(); return nil }, func() {}); err == nil {
		t.Error("it left just after another had stopped")
	}
	nodes[1].start()
	nodes[1].expect()
	eventually(t, "leave to go", func() bool { return nodes[2].Leave(t.Context(), ready, func() {}) == nil })
	if err := nodes[1].Leave(t.Context(), ready, func() {}); err == nil || !strings.Contains(err.Error(), "only 1 of 3") {
		t.Errorf("a second voter's leaving gave %v", err)
	}
}

func TestAWorkerIsReplacedOnlyByARunningNodeWithoutAVote(t *testing.T) {
	t.Parallel()
	nodes, worker := startCluster(t, 3), newNode(t)
	worker.cfg.Peers, worker.cfg.Worker = nodes[0].cfg.Peers, true
	worker.start()
	worker.expect()
	for _, replacement := range []*node{nodes[1], newNode(t)} {
		if nodes[0].Replace(briefly(t), "", worker.cfg.Listen, replacement.cfg.Listen) == nil {
			t.Errorf("%s took the worker's place", replacement.cfg.Listen)
		}
	}
}

func TestAnEmptyNodeJoinsALoneSurvivorThoughOldWorkersGreetIt(t *testing.T) {
	t.Parallel()
	nodes, worker := startCluster(t, 3), newNode(t)
	worker.cfg.Peers, worker.cfg.Worker = nodes[0].cfg.Peers, true
	worker.start()
	worker.commit("before")
	worker.commit("a")
	survivor, empty := nodes[0], nodes[1]
	survivor.expect("a")
	for _, n := range nodes {
		n.stop()
	}
	empty.wipe()
	empty.start()
	eventually(t, "the worker's greeting", func() bool { return empty.Status().Cluster == worker.Status().Cluster })
	survivor.cfg.ForceAlone = true
	survivor.start()
	survivor.expect("a")
	eventually(t, "the survivor's word", func() bool { return empty.Status().Cluster == survivor.Status().Cluster })
	check(t, survivor.AddVoter(t.Context(), "", empty.cfg.Listen))
	empty.expect("a")

	// The flag was for one outage.
	for restart := range 3 {
		if survivor.stop(); restart == 2 {
			survivor.corrupt("before") // which ends its log at a start that had no flag
		}
		survivor.start()
		if survivor.expect("a"); survivor.Status().Cluster != empty.Status().Cluster {
			t.Fatal("a flag that was left in the command split the cluster")
		}
	}
}

func TestAnEmptyNodeIsNotForcedAloneByARestart(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	nodes[0].commit("a")
	for _, n := range nodes {
		n.stop()
	}
	empty := nodes[0]
	empty.wipe()
	empty.cfg.ForceAlone = true
	empty.start()
	empty.stop()
	for _, n := range nodes {
		n.start()
	}
	if members := empty.Status().Members; len(members) != len(nodes) {
		t.Fatalf("it founded an empty cluster: %+v", members)
	}
	empty.expect("a")
}

func TestAClusterOfOneGrowsOnlyOnceItsCommandNamesTheOthers(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t, 2)
	founder, second := nodes[0], nodes[1]
	founder.cfg.Peers = nil
	founder.start()
	founder.commit("a")
	if err := founder.AddVoter(briefly(t), "", second.cfg.Listen); err == nil || !strings.Contains(err.Error(), "--peers") {
		t.Fatalf("growing gave %v", err)
	}
	founder.cfg.Peers = second.cfg.Peers
	for range 2 { // A disk from any time before the growth may come back after it.
		founder.stop()
		founder.start()
		founder.expectNoQuorum("waiting for " + second.cfg.Listen)
	}
	second.start()
	founder.expect("a")
	check(t, founder.AddVoter(t.Context(), "", second.cfg.Listen))
	second.expect("a")
}

// The voters go back to before a worker joined. It is heard before they resume, or after.
func TestAnOperatorOverrulesAWorkerThatKnowsMore(t *testing.T) {
	t.Parallel()
	for name, late := range map[string]bool{"early": false, "late": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes, worker := startCluster(t, 2), newNode(t)
			nodes[0].commit("a")
			backups := []string{t.TempDir(), t.TempDir()}
			for i, n := range nodes {
				n.stop()
				check(t, os.CopyFS(backups[i], os.DirFS(n.cfg.Dir)))
				n.start()
			}
			worker.cfg.Peers, worker.cfg.Worker = nodes[0].cfg.Peers, true
			worker.start()
			worker.commit("b")
			if late {
				worker.stop()
			}
			for _, n := range nodes {
				n.stop()
			}
			for i, n := range nodes {
				n.cfg.Dir = backups[i]
				n.start()
			}
			if late {
				nodes[0].expect("a")
				worker.start()
			}
			eventually(t, "a refusal", func() bool { return strings.Contains(nodes[0].Status().Waiting, worker.cfg.Listen+" holds") })
			nodes[0].forceRecover("")
			worker.expectStray()
			worker.stop()
			worker.start()
			worker.commit("c")
		})
	}
}

func TestAVoterThatReturnsWithALaterMembershipGivesWayToARecovery(t *testing.T) {
	t.Parallel()
	nodes, worker := startCluster(t, 3), newNode(t)
	behind, wiped, away := nodes[0], nodes[1], nodes[2]
	behind.stop()
	worker.cfg.Peers, worker.cfg.Worker = behind.cfg.Peers, true
	worker.start()
	worker.expect()
	away.commit("abandoned")
	worker.stop()
	away.stop()
	wiped.wipe()
	behind.start()
	wiped.start()
	behind.forceRecover("")
	behind.commit("a")
	away.start()
	away.expectStray()
	away.stop()
	away.start()
	away.expect("a")
}

func (n *node) expectStray() {
	eventually(n.t, "the log to be set aside", func() bool { return errors.Is(n.Err(), ledger.ErrStray) })
}

func TestAVoterHandsOverToEmptyOnesThatAcceptedItsLoss(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	nodes[2].commit("a")
	nodes[2].stop()
	for _, step := range []func(*node){(*node).wipe, (*node).start} {
		step(nodes[0])
		step(nodes[1])
	}
	nodes[0].forceRecover("")
	nodes[2].start()
	nodes[2].expectStray()
}

func TestASecondRecoveryOutranksTheFirst(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	for _, n := range nodes {
		n.stop()
	}
	var terms []uint64
	for _, survivor := range []*node{nodes[0], nodes[2]} {
		nodes[1].wipe()
		nodes[1].start()
		survivor.start()
		survivor.forceRecover("")
		terms = append(terms, survivor.Status().Term)
		survivor.stop()
		time.Sleep(time.Second)
	}
	if terms[1]/1e6 <= terms[0]/1e6 {
		t.Errorf("the terms %v are of one era", terms)
	}
}

func TestTheLastCopyOfOldEntriesIsNotRemoved(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t, 2)
	for _, n := range nodes {
		n.cfg.Retain = time.Hour
		n.start()
	}
	holder, wiped := nodes[0], nodes[1]
	for _, entry := range numbered(3) {
		holder.commit(entry)
		holder.checkpoint()
		holder.stop()
		holder.start()
	}
	holder.expect()
	holder.stop()
	wiped.wipe()
	holder.start()
	holder.withholdOldEntries()
	wiped.start()
	wiped.expect()
	eventually(t, "a gap", func() bool { return wiped.Status().Disk.Filling })
	if err := wiped.Remove(briefly(t), "", holder.cfg.Listen); err == nil || !strings.Contains(err.Error(), "raw evidence") {
		t.Errorf("the removal gave %v", err)
	}
}

// withholdOldEntries stands for a fetch of old entries that takes long. The returned function ends that.
func (n *node) withholdOldEntries() (release func()) {
	handler := n.Handler()
	n.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("piece") {
			http.NotFound(w, r)
			return
		}
		handler.ServeHTTP(w, r)
	}))
	return func() { n.serve(handler) }
}

func TestSwappingEachDiskInTurnLosesNoOldEntries(t *testing.T) {
	t.Parallel()
	nodes, entries := newCluster(t, 3), numbered(2)
	for _, n := range nodes {
		n.cfg.Retain = time.Hour
		n.start()
	}
	for _, entry := range entries { // The restarts leave the first entry where Raft no longer sends it.
		nodes[0].commit(entry)
		for _, n := range nodes {
			n.expect(entry)
			n.checkpoint()
		}
		for _, n := range nodes {
			n.stop()
			n.start()
		}
	}
	ready := func() error { return nil }
	swap := func(n *node) {
		eventually(t, "leave to go", func() bool { return n.Leave(t.Context(), ready, func() {}) == nil })
		n.wipe()
		n.start()
		n.expect(entries...)
	}
	last := nodes[2]
	nodes[1].withholdOldEntries()
	release := last.withholdOldEntries()
	for _, n := range nodes[:2] {
		swap(n)
		eventually(t, "a gap", func() bool { return n.Status().Disk.Filling })
	}
	var err error
	eventually(t, "a quorum without the last", func() bool {
		err = last.Leave(briefly(t), ready, func() {})
		return err == nil || !strings.Contains(err.Error(), "of 3 voters")
	})
	if err == nil || !strings.Contains(err.Error(), "raw evidence") {
		t.Fatalf("the leaving of the last copy gave %v", err)
	}
	release()
	swap(last)
	last.awaitRawLog(entries)
}

func TestADamagedSurvivorIsNotKeptInTheClusterThatItLeft(t *testing.T) {
	t.Parallel()
	nodes, worker := startCluster(t, 2), newNode(t)
	worker.cfg.Peers, worker.cfg.Worker = nodes[0].cfg.Peers, true
	worker.start()
	worker.commit("before")
	survivor, added := nodes[0], nodes[1]
	survivor.expect("before")
	survivor.stop()
	added.wipe()
	survivor.cfg.ForceAlone = true
	survivor.start()
	survivor.expect("before")
	added.start()
	check(t, survivor.AddVoter(t.Context(), "", added.cfg.Listen))
	added.expect("before")

	added.stop()
	survivor.stop()
	survivor.cfg.ForceAlone = false
	survivor.corrupt("before")
	survivor.start()
	eventually(t, "the worker's greeting", func() bool { return survivor.Status().Cluster == worker.Status().Cluster })
	added.start()
	survivor.expect("before")
}
