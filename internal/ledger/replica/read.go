package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// ReadTicks is how long the core keeps trying to confirm a read.
const ReadTicks = 30

const readRetryTicks = 4

// Read says that a quorum has confirmed Index for every read up to Round.
type Read struct {
	Round, Index uint64
}

type reads struct {
	round    uint64 // the last one sent
	wanted   uint64
	done     uint64
	retryAt  int
	giveUpAt int
}

// StartRead begins a linearizable read for all callers that are waiting now. A
// Read whose Round is at least the result answers it, unless there is no quorum.
func (c *Core) StartRead() uint64 {
	r := &c.reads
	r.wanted, r.giveUpAt = r.round+1, c.ticks+ReadTicks
	c.sendRead()
	c.drain()
	return r.wanted
}

func (c *Core) tickReads() {
	if r := &c.reads; r.done < r.wanted && c.ticks >= r.retryAt && c.ticks < r.giveUpAt {
		c.sendRead()
	}
}

// sendRead gives each attempt a context of its own, so that an old answer
// cannot pass for a new one.
func (c *Core) sendRead() {
	r := &c.reads
	// Raft lets a lone voter answer before it has found its commit index again.
	// And a cluster that has yet to log its members still needs every voter, so it must not seem to serve.
	if c.leader == 0 || c.isLeader() && !c.leadsCommitted() || c.known.Version == 0 {
		r.retryAt = c.ticks
		return
	}
	r.round++
	r.retryAt = c.ticks + readRetryTicks
	c.raft.ReadIndex(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, c.boot), r.round))
}

func (c *Core) finishReads(states []raft.ReadState) {
	for _, s := range states {
		if len(s.RequestCtx) == 16 && binary.LittleEndian.Uint64(s.RequestCtx) == c.boot {
			round := binary.LittleEndian.Uint64(s.RequestCtx[8:])
			c.reads.done = max(c.reads.done, round)
			c.out.Reads = append(c.out.Reads, Read{round, s.Index})
		}
	}
}
