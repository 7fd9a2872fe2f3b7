package solve

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
)

// A trial has flows that suffer sent from other sites too, or by another egress. That gives a pair to a link with no siblings.
// Delay gets none: a borrowed flow has no round trip from before the onset.

const (
	// A trial runs up to mostBorrows at once, and starts no more than borrowTries.
	mostBorrows, borrowTries = 10, 60
	// borrowRate is the probes a second of each.
	borrowRate = 24
	// A borrow shows nothing while more than mostHeld of its probes in a row are unanswered.
	mostHeld = 4
	// These are the chances that a borrowed flow meets the fault on its own way out: if its trace does not show that, and if it has none yet.
	crossesUnseen, crossesUntraced = 0.1, 0.3
)

// A borrow is a member's tuple, sent from another site.
type borrow struct {
	seam.Borrow
	Owner seam.FlowID
	Agent string
	// Path is the borrowed flow, once it has been traced.
	Path  *seam.Flow
	Slots []slot
	Held  uint32
	// Crosses is set while its trace shows the suspect, and Ended once it is not ordered any more. Why is the cluster's reason, if it gave one.
	Crosses, Ended bool
	Why            seam.BorrowEnd
}

// A borrow's id is its trial's, and its place among that trial's.
const borrowBits = 8

// hearBorrowed gives each borrow its news.
func hearBorrowed(news []seam.Borrowed, trials map[seam.TrialID]*trial) {
	for i := range news {
		n := &news[i]
		t, at := trials[seam.TrialID(n.ID>>borrowBits)], int(n.ID%(1<<borrowBits))
		if t == nil || at >= len(t.Borrows) {
			continue
		}
		b := t.Borrows[at]
		b.Agent, b.Path, b.Held = cmp.Or(n.Agent, b.Agent), cmp.Or(n.Flow, b.Path), n.Held
		b.Ended, b.Why = b.Ended || n.Ended != 0, n.Ended
		for _, c := range n.Counts {
			if last := len(b.Slots) - 1; last < 0 || b.Slots[last].At < slotOf(c.At) {
				b.Slots = append(b.Slots, slot{At: slotOf(c.At)})
			}
			b.Slots[len(b.Slots)-1].Both.add(count{float64(c.Sent), float64(c.Lost)}, 1)
		}
	}
}

func (b *borrow) running() bool { return b.Rate > 0 && !b.Ended }

// borrowing appends the borrows that the trial wants now.
func (t *trial) borrowing(orders []seam.Borrow) []seam.Borrow {
	for _, b := range t.Borrows {
		if b.running() {
			orders = append(orders, b.Borrow)
		}
	}
	return orders
}

func (t *trial) forgetBorrowed(before clock.Time) {
	for _, b := range t.Borrows {
		b.Slots = slices.DeleteFunc(b.Slots, func(s slot) bool { return s.At < slotOf(before) })
	}
}

// wantBorrows keeps pairs going on the flows that suffer, for as long as the direction is open.
func (v *view) wantBorrows(sufferers []*witness, dose float64) {
	wanted := v.directionOpen() && v.Symptom == loss && v.uses(ruleBorrowed)
	rate, across, lent := coarse(borrowRate*dose*v.plenty()), v.selector(v.Suspect), map[*member]bool{}
	for _, b := range v.Borrows {
		owner, stays := v.members[b.Owner], false
		if owner != nil {
			_, stays = locate(&across, owner.Flow)
		}
		if b.Path != nil {
			_, b.Crosses = locate(&across, b.Path)
		}
		// An id that has been dropped is not used again.
		if w := v.byID[b.Owner]; !wanted || b.Crosses || !stays || w != nil && v.gain >= v.Witness && v.grade(w) == 0 {
			b.Ended = true
		} else if b.running() {
			b.Rate, lent[owner] = rate, true
		}
	}
	for _, w := range v.lenders(sufferers, wanted && len(lent) < mostBorrows && len(v.Borrows) < borrowTries) {
		if lent[w.member] || len(lent) == mostBorrows || len(v.Borrows) == borrowTries {
			continue
		}
		site, sender := w.Flow.Site, v.egressFor(w)
		if sender == "" {
			site = v.siteFor(w)
		}
		if site != "" {
			id := seam.BorrowID(v.ID)<<borrowBits + seam.BorrowID(len(v.Borrows))
			v.Borrows = append(v.Borrows, &borrow{Borrow: seam.Borrow{ID: id, Key: w.Flow.Key(), Site: site, Sender: sender, Rate: rate, Retrace: v.now}, Owner: w.Flow.ID})
			lent[w.member] = true
		}
	}
}

// lenders returns the flows that are best borrowed. A listener tells the direction by itself, and an egress lends none.
func (v *view) lenders(sufferers []*witness, wanted bool) []*witness {
	if !wanted {
		return nil
	}
	flows := spread(keep(sufferers, func(w *witness) bool {
		return w.Flow.Live && !evidence.IsEgress(w.Flow.Agent) && w.Flow.Tuple.Proto != evidence.UDP && (v.grade(w) == 3 || v.gain < v.Witness && w.Seed)
	}), 4*mostBorrows)
	slices.SortStableFunc(flows, func(a, b *witness) int { return cmp.Compare(oneIf(a.listened()), oneIf(b.listened())) })
	return flows
}

// egressFor returns another way out of the flow's host that has its address, and has been seen to go round the suspect.
func (v *view) egressFor(w *witness) string {
	host, _ := evidence.SplitVantage(w.Flow.Agent)
	for _, o := range v.others {
		if f := o.Flow; f.Tuple.Src == w.Flow.Tuple.Src && f.Agent != w.Flow.Agent {
			tried := func(b *borrow) bool { return b.Owner == w.Flow.ID && b.Sender == f.Agent }
			if own, _ := evidence.SplitVantage(f.Agent); own == host && !slices.ContainsFunc(v.Borrows, tried) {
				return f.Agent
			}
		}
	}
	return ""
}

// siteFor picks the site that has least often been seen to cross the suspect, of those that have yet to send the flow.
func (v *view) siteFor(w *witness) (best string) {
	sites := v.borrowers.For(w.Flow.Site, w.Flow.Tuple.Src)
	if len(sites) == 0 {
		return ""
	}
	costs := map[string]float64{}
	for _, o := range v.panel {
		costs[o.Flow.Site] = max(costs[o.Flow.Site], 1+2*oneIf(o.area() == w.area()))
	}
	for _, b := range v.Borrows {
		if costs[b.Site] += 0.1; b.Owner == w.Flow.ID {
			costs[b.Site] = math.Inf(1)
		} else if b.Crosses || b.Why != 0 {
			costs[b.Site]++
		}
	}
	// Trials start at different sites, so that a few agents do not send for all.
	least := math.Inf(1)
	for i := range sites {
		if site := sites[(i+int(v.ID)*mostBorrows)%len(sites)]; costs[site] < least {
			best, least = site, costs[site]
		}
	}
	return best
}

// A loan is a borrow with its owner, and its counts summed.
type loan struct {
	*borrow
	count
	owner *witness
}

// loans returns the most probed borrow of each wanted owner.
func (v *view) loans(wanted func(owner *witness) bool) (loans []loan) {
	for _, b := range v.Borrows {
		l := loan{borrow: b, owner: v.byID[b.Owner]}
		if l.count, _ = v.from(&arm{Slots: b.Slots}, v.since()); l.N == 0 || b.Held > mostHeld || b.Crosses {
			continue
		}
		switch i := slices.IndexFunc(loans, func(o loan) bool { return o.owner == l.owner }); {
		case l.owner == nil || !wanted(l.owner) || v.otherwiseHurt(l.owner):
		case i < 0:
			loans = append(loans, l)
		case l.N > loans[i].N:
			loans[i] = l
		}
	}
	return loans
}

// goesRound reports whether the borrowed flow's trace shows that it takes no link of a stretch of its owner's path.
func (v *view) goesRound(l loan, at stretch) bool {
	if l.Path == nil || !l.Path.Reached {
		return false
	}
	// A router that it meets by another address may not be known as the same, so meeting either end of a link is too close.
	path := v.path(l.Path)
	return !anyPair(l.owner.path[max(1, at.from):at.to], path[1:], func(a, b *node) bool { return a.hole() == b.hole() && a.Kin == b.Kin })
}

// byBorrows weighs the loans on a claim's flows. One that suffers tells against the way out only if it surely goes round the claim.
func (v *view) byBorrows(ends []bounds, among map[*witness]bool) (evidence float64, units []unit) {
	unsure := 0.0
	for _, l := range v.loans(func(w *witness) bool { return among[w] }) {
		u := unit{match{treated: l.owner}, v.weighLoan(l)}
		if units = append(units, u); v.goesRound(l, ends[slices.IndexFunc(ends, func(b bounds) bool { return b.witness == l.owner })].stretch) {
			evidence += u.evidence
		} else {
			unsure += u.evidence
		}
	}
	return evidence + max(unsure, min(0, -evidence)), units
}

// weighLoan is the evidence that a loan's owner suffers on its way out. On the way back, the borrowed flow would suffer just as it does.
// Unlike a router's, a target's replies are lost at a rate that the whole panel shows, so the owner needs no probes of its own for this.
func (v *view) weighLoan(l loan) float64 {
	crosses, hurt := crossesUnseen, l.versus(v.over(v.least), v.base)
	if l.Path == nil {
		crosses = crossesUntraced
	}
	return mixed(crosses, hurt) - mixed(max(crosses, min(v.chanceHurt(l.owner), 1-math.Exp(-hopWeight))), hurt)
}

// mixed is the evidence that probes suffer with some chance, given that for their surely suffering.
func mixed(chance, hurt float64) float64 { return either(math.Log(chance)+hurt, math.Log(1-chance)) }

// chanceHurt is the chance that a flow of the panel suffers, where any share of them is as likely to, as behind a bad way back.
// Half of them at twice the rate look the same at first.
func (v *view) chanceHurt(w *witness) float64 {
	sum, weights := 0.0, 0.0
	for cell := range cells {
		weight := math.Exp(v.sum[cell] - v.sum[v.cell])
		sum, weights = sum+weight*w.suffers[cell], weights+weight
	}
	return sum / weights
}

// clearedWaysBack is the evidence that the panel's replies come home when other sites have asked for them.
func (v *view) clearedWaysBack() (evidence float64) {
	for _, l := range v.loans(func(w *witness) bool { return w.crosses }) {
		evidence += v.weighLoan(l)
	}
	return evidence
}

func (v *view) logBorrows(w io.Writer) {
	for _, b := range v.Borrows {
		if owner := v.byID[b.Owner]; owner != nil {
			c, _ := v.from(&arm{Slots: b.Slots}, v.since())
			fmt.Fprintf(w, "\n      %s borrows %v from %s: %.0f/%.0f beside %.0f/%.0f, traced %v, ended %v (%d)", b.Site, b.Key.Tuple.Dst, b.Key.Agent, c.K, c.N, owner.K, owner.N, b.Path != nil, b.Ended, b.Why)
		}
	}
}
