package server

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/evidence"
	"hopscope/internal/tier"
)

// tamperedPair starts two nodes, which each hold every shard, and whose copies are given what change returns.
func tamperedPair(t *testing.T, change func(node int, c *tier.Copy, it *tier.Item) *tier.Item) cluster {
	c := newCluster(t, 2, Config{})
	for i, m := range c {
		usual := m.settings.Tamper
		m.settings.Tamper = func(c *tier.Copy, it *tier.Item) *tier.Item { return change(i, c, usual(c, it)) }
	}
	c.start().awaitHosts(c)
	return c
}

// misplaced spoils a batch so that its results still add up, but on another link.
func misplaced(it *tier.Item) *tier.Item {
	var b evidence.Batch
	if evidence.Decode(it.Batch, &b) != nil {
		return it
	}
	b.Traces[0].Hops[0].Addr = b.Traces[0].Hops[0].Addr.Prev()
	spoilt := *it
	spoilt.Batch = evidence.Append(nil, &b)
	return &spoilt
}

func TestACopyThatIsSpoiltAndSpeaksFirstIsOverruled(t *testing.T) {
	var spoil atomic.Bool
	c, f := tamperedPair(t, func(node int, _ *tier.Copy, it *tier.Item) *tier.Item {
		if node == 0 || !spoil.Load() {
			return it
		}
		return misplaced(it)
	}), feed{t: t}
	resume := c[0].stall()
	spoil.Store(true)
	f.send(c[1:])
	c[1:].settle()
	spoil.Store(false)
	resume()
	eventually(t, "the spoilt copy to be replaced", func() bool { return c[1].host.Differed() > 0 })
	f.send(c)
	f.check(c)
	if n := c[0].host.Differed(); n != 0 {
		t.Errorf("the sound node counts %d differences", n)
	}
}

func TestACrashOfBothCopiesKeepsTheTotals(t *testing.T) {
	var poisoned [2]atomic.Bool
	c, f := tamperedPair(t, func(node int, _ *tier.Copy, it *tier.Item) *tier.Item {
		if it.Batch == nil || !poisoned[node].CompareAndSwap(true, false) {
			return it
		}
		return &tier.Item{Index: it.Index, Output: &tier.Output{Shard: tier.Solver}}
	}), feed{t: t}
	f.send(c)
	f.check(c)
	poisoned[0].Store(true)
	poisoned[1].Store(true)
	// The batches before and after go to the same shard.
	empty := testBatch("site1", 2, 0)
	empty.Probes = nil
	c.do(post(empty), nil)
	c.do(post(traced(testBatch("site1", 3, 0), "100.64.0.1", "100.64.0.2")), nil)
	f.batches++
	f.check(c)
	if c.settle(); poisoned[0].Load() || poisoned[1].Load() {
		t.Error("a copy did not crash")
	}
}

// spoiltFirst has the second node's copy speak first on a spoilt batch. The sound copy then dissents, and stands still
// as in a long replay until decide is called. answered is whether an answer was committed on the spoilt copy's word alone.
func spoiltFirst(t *testing.T) (c cluster, f *feed, answered bool, decide func()) {
	var spoil atomic.Bool
	dissents, decided := make(chan struct{}), make(chan struct{})
	dissent := sync.OnceFunc(func() { close(dissents) })
	c, f = tamperedPair(t, func(node int, c *tier.Copy, it *tier.Item) *tier.Item {
		if node == 1 && spoil.Load() {
			return misplaced(it)
		} else if node == 0 && c.Dissents() {
			dissent()
			<-decided
		}
		return it
	}), &feed{t: t}
	decide = sync.OnceFunc(func() { close(decided) })
	t.Cleanup(decide)
	resume := c[0].stall()
	c[1:].settle()
	spoil.Store(true)
	f.send(c[1:])
	c[1:].settle()
	answered = c[1].latest().Results > 0
	// More cuts wait behind the one that differs.
	c[1:].settle()
	spoil.Store(false)
	resume()
	<-dissents
	return c, f, answered, decide
}

func (f *feed) awaitAnswer(m *member) {
	each := traced(testBatch("site1", 1, 0), "100.64.0.1", "100.64.0.2").Results()
	eventually(f.t, "an answer that has every result", func() bool { return m.latest().Results == each*f.batches })
}

// awaitDispute waits until an answer that is logged from now on is disputed, or is not.
func (m *member) awaitDispute(want bool) {
	from := m.ledger.Status().Applied + 1
	eventually(m.t, fmt.Sprint("an answer whose being disputed is ", want), func() (found bool) {
		if to := m.ledger.Status().Applied; to >= from {
			must(0, m.ledger.ReadLog(m.t.Context(), from, to, func(_ uint64, entry []byte) error {
				answer := state.TierBody(entry) == nil && bytes.Contains(entry, []byte(`"results"`))
				found = found || answer && bytes.Contains(entry, []byte(`"disputed":true`)) == want
				return nil
			}))
		}
		return found
	})
}

func TestAnswersAreDisputedWhileCopiesDiffer(t *testing.T) {
	c, f, _, decide := spoiltFirst(t)
	c[1].awaitDispute(true)
	// It outlasts the time in which a dispute lapses.
	time.Sleep(3 * time.Second)
	c[1].awaitDispute(true)
	decide()
	f.send(c)
	f.check(c)
	f.awaitAnswer(c[1])
	c[1].awaitDispute(false)
}

func TestADisputeLapsesIfItsNodeIsLost(t *testing.T) {
	c, f := startCluster(t, 1, Config{}), feed{t: t}
	f.send(c)
	f.awaitAnswer(c[0])
	must(0, c[0].ledger.Propose(tier.Command{Disputed: new(tier.Solver)}.Entry(0)))
	time.Sleep(time.Second)
	c[0].awaitDispute(false)
}

func TestKnownASpoiltCopyIsBelievedUntilItsTwinHasCaughtUp(t *testing.T) {
	var wrong error
	if _, _, answered, _ := spoiltFirst(t); answered {
		wrong = errors.New("an answer was committed on the word of the spoilt copy alone")
	}
	knownbug.Shows(t, `an answer was committed on the word of the spoilt copy`, wrong)
}

func TestAnOnlyCopyThatIsWreckedIsRebuiltWithItsTotals(t *testing.T) {
	var wreck atomic.Bool
	c, f := newCluster(t, 1, Config{}), feed{t: t}
	c[0].settings.Tamper = func(c *tier.Copy, it *tier.Item) *tier.Item {
		if it.Batch != nil && wreck.CompareAndSwap(true, false) {
			// It crashes until it gives up its map.
			for c.Unsound == nil || c.Listening {
				c.Index--
				_ = c.Take(&tier.Item{Index: c.Index + 1, Output: &tier.Output{Shard: tier.Solver}}) // Unsound says the same.
			}
		}
		return it
	}
	f.send(c.start())
	f.check(c)
	wreck.Store(true)
	c.do(post(traced(testBatch("site1", 2, 0), "100.64.0.1", "100.64.0.2")), nil)
	f.batches++
	f.check(c)
	if f.awaitAnswer(c[0]); wreck.Load() {
		t.Error("the copy did not crash")
	}
}
