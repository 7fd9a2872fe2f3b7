package tier

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/s2"

	"hopscope/internal/engine"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
	"hopscope/internal/shard"
)

// core is what differs between the kinds of shard.
type core interface {
	setLists(*shard.Lists)
	// take returns the outputs that the item leads to, with their Cut, Schema and Data.
	// It panics if it cannot go on. The error is for the operator to see.
	take(*Item) ([]Offer, error)
	// overhear is take for a copy that is Listening, and resume ends that.
	overhear(*Item) error
	resume(*Birth)
	// salvage follows a panic, and returns a core with what is worth keeping.
	salvage() (core, error)
	// snapshot is quick, and what it returns may run beside the core.
	snapshot() func(io.Writer) error
	// restore asks for the lists last, as they are parsed meanwhile.
	restore(*bufio.Reader, func() *shard.Lists) error

	plan(agent string, incarnation uint64, have plan.Versions) plan.Update
	answer(*shard.Question) *shard.Finding
	atlas() *engine.Atlas
	full() bool
}

// Offer is an output that the log has yet to hold.
type Offer struct {
	Output *Output
	// Answer comes with most of the solver's. A snapshot leaves it out, since the next makes up for it.
	Answer *state.Solved
}

// Copy is one shard on one node. Only Plan may run beside its other methods.
type Copy struct {
	ID ID
	position
	// Unsound is why the copy must not be believed. Unless it is Listening, it then ignores everything but a birth that starts it afresh.
	Unsound error
	// Agreed counts the outputs in the log that it has reproduced, and Overheard those that came while it was Listening.
	Agreed, Overheard uint64

	// disputed is its own output in place of the one that it has not reproduced.
	disputed *Output

	shop *Shop
	core atomic.Pointer[core]
}

// position is what a snapshot holds besides the core.
type position struct {
	// Index is the last entry that it covers.
	Index      uint64
	Generation int
	// Version is checkpointVersion in the program that wrote it, or 0 for version 3.
	Version int
	// Copies with one Lineage are alike. One that is Listening gives no outputs. See lineage.go.
	Lineage   uint64
	Listening bool
	// Seq counts its outputs, and Time is the cut of the last.
	Seq      uint64
	Time     clock.Time
	Settings Settings
	// Outbox is replaced or appended to, never changed.
	Outbox []Offer
}

// NewCopy returns a copy at the start of the log.
func NewCopy(id ID, shop *Shop) *Copy {
	c := &Copy{ID: id, shop: shop}
	c.core.Store(new(c.newCore(new(Birth), new(shard.Lists))))
	return c
}

func (c *Copy) newCore(birth *Birth, lists *shard.Lists) core {
	if c.ID == Solver {
		return newSolverCore(c.shop.Engine, birth, lists)
	}
	return newSiteCore(c.ID, lists)
}

// Take is given each item for the shard, in order, and skips those that the copy covers.
// An error is for the operator to see, and comes once.
func (c *Copy) Take(it *Item) (err error) {
	// An earlier release's snapshot may be ahead of a log that has lost its end.
	awaited := c.Listening && c.Unsound == nil && !it.Earlier
	born := it.Birth != nil && (it.Index > c.Index || it.Birth.Generation > c.Generation || awaited)
	if it.Index <= c.Index && !born {
		return nil
	}
	if c.Index = it.Index; c.Unsound != nil && !c.Listening && (!born || it.Birth.Keeps.Has(c.ID)) {
		return nil
	}
	// Every copy meets the same entry, and meets it again after a restart, so
	// letting a panic through would end the cluster for good.
	defer func() {
		if cause := recover(); cause != nil {
			c.crash(fmt.Errorf("%v crashed: %v\n%s", c.ID, cause, debug.Stack()))
			err = c.Unsound
		}
	}()
	if born {
		c.begin(it.Birth)
	}
	o := it.Output
	own := o != nil && o.Shard == c.ID
	if it.Earlier {
		c.listen()
	} else if c.Listening || own && o.Lineage != c.Lineage {
		c.stray()
	}
	core := *c.core.Load()
	if site, isSite := core.(*siteCore); isSite && own {
		site.shard.Logged(o.Cut)
	}
	switch {
	case it.Settings != nil:
		c.Settings = it.Settings
		if solver, is := core.(*solverCore); is {
			solver.hub.Expect(c.shop.prepared.Load())
		}
		core.setLists(must(c.shop.Lists(c.Settings)))
		return nil
	case c.Listening:
		if own {
			c.Overheard++
		}
		return core.overhear(it)
	case own:
		return c.compare(o)
	}
	offers, err := core.take(it)
	for _, offer := range offers {
		o := offer.Output
		c.Seq, c.Time, c.Outbox = c.Seq+1, o.Cut, append(c.Outbox, offer)
		o.Shard, o.Generation, o.Lineage, o.Seq = c.ID, c.Generation, c.Lineage, c.Seq
	}
	return err
}

func (c *Copy) begin(birth *Birth) {
	dissents, overruled := c.Dissents(), birth.Overruled.Has(c.ID)
	if dissents && birth.Keeps.Has(c.ID) && !overruled {
		return
	}
	lineage := c.Lineage
	c.position, c.Unsound = position{Index: c.Index, Generation: birth.Generation, Settings: birth.Settings}, nil
	lists := must(c.shop.Lists(c.Settings))
	if !birth.Keeps.Has(c.ID) {
		c.core.Store(new(c.newCore(birth, lists)))
		return
	}
	c.branch(lineage)
	core := *c.core.Load()
	core.setLists(lists)
	if core.resume(birth); overruled && !dissents {
		c.part(fmt.Errorf("%v: %w", c.ID, ErrOverruled))
	}
}

// crash has the copy count on with what can be salvaged, if anything. Should its twin have crashed too, a handover lets it lead.
func (c *Copy) crash(cause error) {
	dissented := c.Dissents()
	c.Unsound, c.Listening = cause, false
	defer func() { _ = recover() }() // The wreck may be past reading.
	if kept, err := (*c.core.Load()).salvage(); err == nil && !dissented {
		c.core.Store(&kept)
		c.part(cause)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Plan returns the parts of the agent's plan that differ from those it has.
func (c *Copy) Plan(agent string, incarnation uint64, have plan.Versions) plan.Update {
	return (*c.core.Load()).plan(agent, incarnation, have)
}

// Answer is for a shard in Askable.
func (c *Copy) Answer(q *shard.Question) *shard.Finding { return (*c.core.Load()).answer(q) }

// Atlas is for the solver.
func (c *Copy) Atlas() *engine.Atlas { return (*c.core.Load()).atlas() }

// Full reports whether a site shard's map is refusing flows.
func (c *Copy) Full() bool { return (*c.core.Load()).full() }

// Askable lists the shards that hold flows.
func Askable() []ID {
	return All()[:shard.Count]
}

// Snapshot copies the state, which covers the log up to index. The function that it returns
// packs it for RestoreCopy, and may be called once, beside anything. It lets go of the tables as it writes them.
func (c *Copy) Snapshot(index uint64) func(io.Writer) error {
	at, write := c.position, (*c.core.Load()).snapshot()
	at.Index, at.Version, at.Outbox = max(at.Index, index), checkpointVersion, nil
	for _, offer := range c.Outbox {
		at.Outbox = append(at.Outbox, Offer{Output: offer.Output})
	}
	return func(packed io.Writer) error {
		// The parts come compressed, so this only adds checksums.
		w := s2.NewWriter(packed, s2.WriterConcurrency(1), s2.WriterUncompressed(), s2.WriterBlockSize(64<<10))
		err := gob.NewEncoder(w).Encode(&at)
		if err == nil {
			err = write(w)
		}
		return errors.Join(err, w.Close())
	}
}

// RestoreCopy reads a snapshot.
func RestoreCopy(id ID, shop *Shop, snapshot []byte) (*Copy, error) {
	return ReadCopy(id, shop, bytes.NewReader(snapshot))
}

// ReadCopy is RestoreCopy for a snapshot that is still on its way.
func ReadCopy(id ID, shop *Shop, snapshot io.Reader) (*Copy, error) {
	c, r := NewCopy(id, shop), bufio.NewReader(s2.NewReader(snapshot))
	if err := gob.NewDecoder(r).Decode(&c.position); err != nil {
		return nil, fmt.Errorf("read a snapshot of %v: %w", id, err)
	}
	if c.Version > checkpointVersion {
		return nil, fmt.Errorf("a snapshot of %v has version %d, but this program reads up to version %d", id, c.Version, checkpointVersion)
	} else if c.Version < checkpointVersion {
		c.branch(c.Index)
		c.listen()
	}
	var unparsed error
	lists := sync.OnceValue(func() (parsed *shard.Lists) {
		parsed, unparsed = shop.Lists(c.Settings)
		return cmp.Or(parsed, new(shard.Lists))
	})
	go lists()
	err := (*c.core.Load()).restore(r, lists)
	if lists(); cmp.Or(err, unparsed) != nil {
		return nil, fmt.Errorf("read a snapshot of %v: %w", id, cmp.Or(err, unparsed))
	}
	return c, nil
}
