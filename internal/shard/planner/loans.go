package planner

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

const (
	// loansStand is how long loans outlast the centre's last terms.
	loansStand = 5 * time.Second
	// Loans take up to loanShare of what pins leave of a target's cap. Trials keep the rest, for the flows to compare them with.
	loanShare = 0.5
	// maxLoanNews bounds the records in one return.
	maxLoanNews = 4096
)

// Loan is one agent's part in a borrowed flow. Its Epoch is on the cluster's clock.
type Loan struct {
	Agent string
	plan.Loan
}

// LoanCall asks for probes a second out of a target's cap, or gives some. Every shard that watches the target gives
// its part, since one shard's alone is too little for a test.
type LoanCall struct {
	ID     uint64
	Target netip.Addr
	Rate   float32
}

// LoanNews is an agent's record of a loan, on its way to the centre.
type LoanNews struct {
	Agent       string
	Incarnation uint64
	// Offset is the cluster's time less the agent's.
	Offset time.Duration
	evidence.LoanRecord
}

// observeLoans passes on the records of the loans that the agent was given.
func (p *Planner) observeLoans(a *agent, b *evidence.Batch, offset time.Duration) {
	// The offset wavers, and each new value would make a new plan.
	if (offset - a.Offset).Abs() > 20*time.Millisecond {
		a.Offset = offset
	}
	for _, r := range b.Loans {
		if slices.ContainsFunc(a.Loans, func(l plan.Loan) bool { return l.ID == r.ID }) && len(p.News.Loans) < maxLoanNews {
			r.Packets = slices.Clone(r.Packets)
			p.News.Loans = append(p.News.Loans, LoanNews{a.Name, a.Incarnation, offset, r})
		}
	}
}

// lend gives agents their loans, and leases the rates from the shard's part of each target's cap.
func (g *grants) lend() {
	if g.News.Leased = nil; g.LastCut.Sub(g.LoansAt) > loansStand {
		return
	}
	for _, call := range g.Calls {
		g.answer(call)
	}
	for _, l := range g.Loans {
		a := g.byName[l.Agent]
		if a == nil || a.Turns == 0 {
			continue
		}
		at := g.focusFor(a)
		f := &g.focuses[at]
		if len(f.loans) == evidence.MaxLoans {
			continue
		}
		l.Rate, l.Epoch = plan.Round(min(l.Rate, max(f.budget-f.spent, 0))), l.Epoch.Add(-a.Offset)
		f.loans, f.spent = append(f.loans, l.Loan), f.spent+l.Rate
	}
}

func (g *grants) loansOf(a *agent) []plan.Loan {
	if f, ok := g.focusOf[a]; ok {
		return g.focuses[f].loans
	}
	return nil
}

// answer leases the shard's part of what a loan wants, with a margin for the shards that have no room.
func (g *grants) answer(c LoanCall) {
	const margin = 1.25
	id, known := g.Buckets.find(c.Target)
	if !known || g.Buckets.All[id].Holders == 0 {
		return
	}
	at, want := g.purseFor(id, true), c.Rate*min(margin*float32(g.PartOf(c.Target)), 1)
	purse := &g.purses[at]
	c.Rate = max(min(want, purse.most, loanShare*(purse.room-purse.leased)), 0)
	purse.leased, purse.wanted = purse.leased+c.Rate, purse.wanted+want/loanShare
	g.News.Leased = append(g.News.Leased, c)
}

// Host is an agent of the fleet. Its Hello must not be changed, or kept past the centre's next step.
type Host struct {
	Name  string
	Shard int
	*evidence.Hello
}

func (a *member) host() Host { return Host{a.Name, a.Shard, &a.Hello} }

// Host finds an agent by its name.
func (c *Centre) Host(name string) (Host, bool) {
	for shard := range Shards {
		if a := c.byName[memberKey{shard, name}]; a != nil {
			return a.host(), true
		}
	}
	return Host{}, false
}

// Hosts yields every agent.
func (c *Centre) Hosts(yield func(Host) bool) {
	for _, a := range c.Members {
		if !yield(a.host()) {
			return
		}
	}
}

// HostsAt returns a site's agents, by name.
func (c *Centre) HostsAt(site string) (hosts []Host) {
	if s := c.sites[site]; s != nil {
		for _, a := range s.agents {
			hosts = append(hosts, a.host())
		}
	}
	slices.SortFunc(hosts, func(a, b Host) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Shard, b.Shard)) })
	return hosts
}

// PeersOf returns the agents that answer one's probes.
func (c *Centre) PeersOf(h Host) (peers []Host) {
	for _, key := range c.byName[memberKey{h.Shard, h.Name}].Peers {
		if b := c.byName[key]; b != nil {
			peers = append(peers, b.host())
		}
	}
	return peers
}
