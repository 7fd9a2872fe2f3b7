package tier

import (
	"time"

	"hopscope/internal/base/fields"
	"hopscope/internal/model/clock"
)

// gateFor is how long an output that was let in may take to reach the book, before it is taken for lost.
const gateFor = 3 * time.Second

// A Gate keeps a leader from logging an output twice. The fence would refuse the second, but only once every node had stored it.
// Twins stand in and offers are repeated just when commits are slow, so without it a log that is short of bandwidth gets several times the bytes.
// A new leader starts with the zero Gate.
type Gate struct {
	generation int
	shards     [Count]passage
}

// passage says that the outputs up to last were let in, in order, and then so many bytes of the one with that sum.
// The book has stood at taken, with held bytes of the next, since then.
type passage struct {
	last, bytes, taken, held uint64
	sum                      uint32
	since                    clock.Time
}

// Admit takes the body of a tier entry, and reports false only if the fence would refuse it.
func (g *Gate) Admit(b *Book, body []byte, now clock.Time) bool {
	in := fields.NewReader(body)
	if in.Byte() != kindOutput {
		return true
	}
	p := readPiece(&in, kindOutput)
	if in.Err() != nil || p.Generation != b.Generation {
		return true
	}
	if g.generation != b.Generation {
		*g = Gate{generation: b.Generation}
	}
	s, line := &g.shards[p.Shard], &b.Shards[p.Shard]
	if held := uint64(len(line.Partial)); s.taken != line.Seq || s.held != held {
		s.taken, s.held, s.since = line.Seq, held, now
	}
	if s.last < s.taken || s.last == s.taken && s.bytes <= s.held || now.Sub(s.since) > gateFor {
		s.last, s.bytes, s.sum, s.since = s.taken, s.held, line.PartialSum, now
	}
	if p.Seq != s.last+1 {
		return p.Seq > s.last
	}
	if p.at == 0 && p.sum != s.sum {
		s.bytes, s.sum = 0, p.sum
	}
	if p.sum != s.sum || p.at != s.bytes {
		return false
	}
	if s.bytes += uint64(len(p.Data)); s.bytes == p.size {
		s.last, s.bytes = s.last+1, 0
	}
	return true
}
