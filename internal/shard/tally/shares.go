package tally

import (
	"cmp"
	"math/bits"
	"slices"

	"hopscope/internal/shard/topo"
)

// mostShares bounds a list of shares. A flow's rings make up to 2*Slices.
const mostShares = 40

// A Share is a part of a flow's totals that a late trace may yet give to another path.
type Share struct {
	// Stretch numbers the stretch in which it was measured, and Seconds has a bit for each second of that.
	Stretch    uint32
	Seconds    uint8
	Sent, Lost uint32
}

// Shares are in order of time. A list is replaced, never changed.
type Shares []Share

func shareAt(at Second, sent, lost uint32) Share {
	return Share{uint32(at / Stretch), 1 << (at % Stretch), sent, lost}
}

// later returns the bits of its stretch's seconds after at.
func (s Share) later(at Second) uint8 {
	return 0xff << min(max(at+1-Second(s.Stretch)*Stretch, 0), Stretch)
}

func (s Shares) sum() (sent, lost uint32) {
	for _, share := range s {
		sent, lost = sent+share.Sent, lost+share.Lost
	}
	return sent, lost
}

// with joins two lists, and keeps the newest. A backlog comes oldest first, so its traces are soonest past the rest.
func (s Shares) with(more ...Share) Shares {
	order := func(a, b Share) int {
		return cmp.Or(cmp.Compare(a.Stretch, b.Stretch), cmp.Compare(a.Seconds, b.Seconds))
	}
	all := slices.Concat(s, more)
	slices.SortStableFunc(all, order)
	joined := all[:0]
	for _, share := range all {
		if n := len(joined) - 1; n >= 0 && order(joined[n], share) == 0 {
			joined[n].Sent, joined[n].Lost = joined[n].Sent+share.Sent, joined[n].Lost+share.Lost
		} else {
			joined = append(joined, share)
		}
	}
	return joined[max(0, len(joined)-mostShares):]
}

// split divides the shares at the end of a second.
// Of one with seconds on both sides, the later part gets probes by its number of seconds, and loses as many as what follows it.
func (s Shares) split(at Second) (before, after Shares) {
	for i, share := range s {
		part := Share{Stretch: share.Stretch, Seconds: share.Seconds & share.later(at)}
		part.Sent = scaled(share.Sent, uint32(bits.OnesCount8(part.Seconds)), uint32(bits.OnesCount8(share.Seconds)))
		switch part.Sent {
		case 0:
			before = append(before, share)
		case share.Sent:
			after = append(after, share)
		default:
			sent, lost := s[min(i+1, len(s)-1):].sum()
			rest := share.Sent - part.Sent
			part.Lost = min(max(scaled(part.Sent, lost, sent), less(share.Lost, rest)), share.Lost)
			before = append(before, Share{share.Stretch, share.Seconds &^ part.Seconds, rest, share.Lost - part.Lost})
			after = append(after, part)
		}
	}
	return before, after
}

// scaled rounds n*part/whole.
func scaled(n, part, whole uint32) uint32 {
	return uint32((uint64(n)*uint64(part) + uint64(whole/2)) / uint64(max(whole, 1)))
}

// less subtracts, but not below zero.
func less[T uint32 | uint64](a, b T) T { return a - min(a, b) }

// Seen tells which seconds an agent's results have been counted for, which the flows' stretches do not.
// Each entry is a stretch's number, and then a bit for each second.
type Seen [Slices]uint64

func (s *Seen) mark(at Second) {
	stretch := uint64(at) / Stretch
	entry := &s[stretch%Slices]
	if *entry = max(*entry, stretch<<Stretch); *entry>>Stretch == stretch {
		*entry |= 1 << (uint64(at) % Stretch)
	}
}

// among returns those of a share's seconds that were seen, or all if none is known to be.
func (s *Seen) among(share Share) uint8 {
	if entry := s[share.Stretch%Slices]; entry>>Stretch == uint64(share.Stretch) {
		return cmp.Or(uint8(entry)&share.Seconds, share.Seconds)
	}
	return share.Seconds
}

// ringShares lays out a flow's counts as finely as its rings hold them. They lack the seconds of those that have left.
func (t *Tally) ringShares(id topo.FlowID, left Shares) (shares Shares) {
	f := &t.Flows[id]
	counts := func(slot uint) (sent, lost uint32) {
		c := f.cell(slot, t.Spills)
		return uint32(c.Sent), uint32(t.lostOut(id, c))
	}
	for start := max(f.Newest/Stretch-Slices+1, 0) * Stretch; start <= f.Newest; start += Stretch {
		rest := Share{Stretch: uint32(start / Stretch)}
		rest.Sent, rest.Lost = counts(coarseSlot(start))
		for at := max(start, f.Newest-Slices+1); at < start+Stretch && at <= f.Newest; at++ {
			if sent, lost := counts(fineSlot(at)); sent > 0 {
				shares, rest.Sent, rest.Lost = append(shares, shareAt(at, sent, lost)), less(rest.Sent, sent), less(rest.Lost, lost)
			}
		}
		if rest.Seconds = rest.later(f.From-1) &^ rest.later(f.Newest-Slices); rest.Sent > 0 && rest.Seconds != 0 {
			rest.Seconds, rest.Lost = t.Seen[t.m.Flows[id].Agent].among(rest), min(rest.Lost, rest.Sent)
			for _, gone := range left {
				if gone.Stretch == rest.Stretch {
					rest.Seconds = cmp.Or(rest.Seconds&^gone.Seconds, rest.Seconds)
				}
			}
			shares = append(shares, rest)
		}
	}
	return shares
}

// owedShares tells when the results were measured that a flow has yet to pay for, as far back as that is known.
func (t *Tally) owedShares(id topo.FlowID) Shares {
	p := t.Pasts[id]
	_, shares := t.ringShares(id, p.Owed).split(SecondOf(p.Until))
	shares = p.Owed.with(shares...)
	// The rings also hold what was paid, or never owed. That is the oldest.
	f := &t.Flows[id]
	replies, lost := less(f.Sent, f.Lost), f.Lost
	for i := range slices.Backward(shares) {
		s := &shares[i]
		r, l := min(s.Sent-s.Lost, replies), min(s.Lost, lost)
		s.Sent, s.Lost, replies, lost = r+l, l, replies-r, lost-l
	}
	return slices.DeleteFunc(shares, func(s Share) bool { return s.Sent == 0 })
}
