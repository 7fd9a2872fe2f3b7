package affected

import (
	"cmp"
	"net/netip"
	"slices"
)

// Basis says how much is known of an alternative.
type Basis string

// The bases.
const (
	// Probed alternatives have flows to the prefix itself, and Nearby ones to another behind the same last router.
	Probed Basis = "probed"
	Nearby Basis = "nearby"
	// Unknown ones have neither, and Astray ones do not leave by the way that they are named for.
	Unknown Basis = "unknown"
	Astray  Basis = "astray"
)

// Alternative is another way out for a row's traffic, as it is now.
type Alternative struct {
	Egress string `json:"egress"`
	// Loss and RTTMs are of round trips, and nil if there were none.
	Loss  *float64 `json:"loss"`
	RTTMs *float64 `json:"rtt_ms"`
	// CrossesFault is true if a trace by it meets the fault, false if all its flows are shown to go round, and else nil.
	CrossesFault *bool `json:"crosses_fault"`
	Basis        Basis `json:"basis"`
	// InUse is set if some of the row's traffic is seen to take it.
	InUse bool `json:"in_use,omitempty"`
	// NoBetter is set if it loses too much, for whatever cause, to be worth the move.
	NoBetter bool `json:"no_better,omitempty"`
}

// Half a minute of probes cannot tell differences below lossStep.
const lossStep = 0.02

// Clear reports whether it is shown to go round the fault.
func (a Alternative) Clear() bool { return a.CrossesFault != nil && !*a.CrossesFault }

// Advice is a row with its alternatives. Those are not stored, but looked up for each read.
type Advice struct {
	Row
	Alternatives []Alternative `json:"alternatives"`
}

// InferEgress is for traffic that was moved before its own way out was noted. If it now takes a named one,
// and all but one of those go round the fault, it met the fault by that one.
func (r *Advice) InferEgress() {
	rest := slices.DeleteFunc(slices.Clone(r.Alternatives), Alternative.Clear)
	if r.Egress == "" && len(rest) == 1 && rest[0].CrossesFault != nil && slices.ContainsFunc(r.Alternatives, func(w Alternative) bool { return w.InUse }) {
		r.Egress, r.Alternatives = rest[0].Egress, slices.DeleteFunc(r.Alternatives, func(w Alternative) bool { return !w.Clear() })
	}
}

// Weigh marks the alternatives that are plainly lossy, and would not halve the fault's loss.
func (r *Advice) Weigh(faultLoss float64) {
	for i := range r.Alternatives {
		a := &r.Alternatives[i]
		a.NoBetter = a.Loss != nil && *a.Loss >= max(lossStep, faultLoss/2)
	}
}

// Unadvised gives the rows no alternatives.
func Unadvised(rows []Row) []Advice {
	advice := make([]Advice, len(rows))
	for i, r := range rows {
		advice[i] = Advice{r, []Alternative{}}
	}
	return advice
}

// Best returns the alternative to move to, or nil: of those that go round the fault, the one that loses least, and then the quickest.
func (r *Advice) Best() (best *Alternative) {
	for i := range r.Alternatives {
		a := &r.Alternatives[i]
		if !a.Clear() || a.NoBetter || a.Loss == nil || a.RTTMs == nil {
			continue
		}
		if best == nil || cmp.Or(cmp.Compare(int(*a.Loss/lossStep), int(*best.Loss/lossStep)), cmp.Compare(*a.RTTMs, *best.RTTMs)) < 0 {
			best = a
		}
	}
	return best
}

// A Move sums up the rows of one site and egress that have the same best alternative.
type Move struct {
	// To is empty if they have none. Unknown then says that some alternative may yet be clear.
	Site, From, To string
	Unknown        bool
	Prefixes       []netip.Prefix
	// InUse counts the prefixes whose traffic is seen to take To. Loss and RTTMs are its means.
	InUse       int
	Loss, RTTMs float64
}

// neverCrossed reports whether a row's traffic leaves by a way that goes round the fault, and is not known to have left by any other.
// Only its replies can suffer then, and no move is to be made or counted.
func (r *Advice) neverCrossed() bool {
	return r.Egress == "" && !r.Measured && slices.ContainsFunc(r.Alternatives, func(a Alternative) bool { return a.InUse && a.Clear() })
}

// Moves groups the rows that have alternatives, in the order of their first rows.
func Moves(rows []Advice) (moves []Move) {
	type key struct {
		site, from, to string
		unknown        bool
	}
	at := map[key]int{}
	for i := range rows {
		r := &rows[i]
		if len(r.Alternatives) == 0 || r.neverCrossed() {
			continue
		}
		k, best := key{site: r.Site, from: r.Egress}, r.Best()
		if best != nil {
			k.to = best.Egress
		} else {
			k.unknown = slices.ContainsFunc(r.Alternatives, func(a Alternative) bool { return a.CrossesFault == nil })
		}
		if _, known := at[k]; !known {
			at[k], moves = len(moves), append(moves, Move{Site: k.site, From: k.from, To: k.to, Unknown: k.unknown})
		}
		m := &moves[at[k]]
		if m.Prefixes = append(m.Prefixes, r.Prefix); best == nil {
			continue
		}
		n := float64(len(m.Prefixes))
		if m.Loss, m.RTTMs = m.Loss+(*best.Loss-m.Loss)/n, m.RTTMs+(*best.RTTMs-m.RTTMs)/n; best.InUse {
			m.InUse++
		}
	}
	return moves
}
