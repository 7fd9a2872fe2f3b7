package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Two starts from one backup can reach the same term, and positions then no longer tell their logs apart.
// The first entries of that term do: they hold times and tickets.
const openingEntries, sumBytes = 16, 2

// Opening is where a term begins, and a checksum of each of its first entries, as far as one log has them.
type Opening struct {
	Position
	Sums []byte `json:"sums"`
}

// Contradicts reports that two openings of one term cannot be the work of one leader.
func (o Opening) Contradicts(other Opening) bool {
	both := min(len(o.Sums), len(other.Sums))
	return o.Term == other.Term && both > 0 && (o.Index != other.Index || !bytes.Equal(o.Sums[:both], other.Sums[:both]))
}

// end is the index after the last entry that has a sum.
func (o Opening) end() uint64 { return o.Index + uint64(len(o.Sums)/sumBytes) }

// openings are those of the remembered terms. Sums are replaced and never changed, so they can be shared.
type openings []Opening

// with takes the entry after last.
func (all openings) with(last Position, e *pb.Entry) openings {
	if e.GetTerm() != last.Term {
		all = append(all[max(0, len(all)+1-rememberedTerms):], Opening{Position: PositionOf(e)})
	}
	if n := len(all); n > 0 && all[n-1].Term == e.GetTerm() {
		if o := &all[n-1]; o.end() == e.GetIndex() && o.end() < o.Index+openingEntries {
			o.Sums = binary.LittleEndian.AppendUint16(slices.Clip(o.Sums), uint16(checksum(e.GetData())))
		}
	}
	return all
}

// upTo returns a copy without the entries after last.
func (all openings) upTo(last uint64) openings {
	all = slices.DeleteFunc(slices.Clone(all), func(o Opening) bool { return o.Index > last })
	if n := len(all); n > 0 && all[n-1].end() > last+1 {
		o := &all[n-1]
		o.Sums = o.Sums[:(last+1-o.Index)*sumBytes]
	}
	return all
}

// after puts first those of a checkpoint's that began before these.
func (all openings) after(saved openings) openings {
	earlier := slices.DeleteFunc(slices.Clone(saved), func(o Opening) bool { return len(all) > 0 && o.Term >= all[0].Term })
	return append(earlier, all...)
}

// OpeningOf returns a term's, which has no sums if it is unknown.
func (s *Store) OpeningOf(term uint64) Opening {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range slices.Backward(s.log.openings) {
		if o.Term == term {
			return o
		}
	}
	return Opening{}
}
