package broker

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/shard/planner"
)

// In a test, one site sends a few probes with a second's address to a third's reflector. No packet leaves the fleet.
// The listener has never used their ports, so a stateful firewall in front of it fails the test, as a NAT or a source filter does.
const (
	reviewEvery, retestAfter = time.Second, time.Minute
	// A test passes with repliesToPass, so that a fault fails none. A sender that is not yet able needs repliesToQualify
	// and may lose only one: a per-packet balancer over one uplink that filters would make its borrows look lossy.
	repliesToPass, repliesToQualify = 2, 16
	// So many failures in a row, each with other partners, show that a site is unable. One may be the partner's, or a fault's.
	conclusive = 2
	// A filter before the reflector fails a test too. So up to doubtfulTries that fail, at reflectors not known to be reached, count as one.
	doubtfulTries = 4
	maxTests      = 64
	// partnerTries bounds the work for a site whose prefixes hold no other's agents.
	partnerTries = 4
	// Tests use the ports that agents' probes do.
	firstPort, ports = 61000, 4096
)

// Role is one part that a site may take, in one IP version.
type Role struct {
	Site string
	// Version is 0 for IPv4, and 1 for IPv6.
	Version int
	Sends   bool
}

func (r Role) compare(o Role) int {
	return cmp.Or(cmp.Compare(r.rank(), o.rank()), cmp.Compare(r.Site, o.Site))
}

func (r Role) rank() int {
	if r.Sends {
		return 2 + r.Version
	}
	return r.Version
}

// Ability is how the tests of a role that a site offers have gone.
type Ability struct {
	Role
	// Passed is when one last passed, and Due is when to test next.
	Passed, Due clock.Time
	// Unanswered is when a loan that it sent last went unanswered.
	Unanswered clock.Time
	// Failures counts those in a row, and Doubtful those since that did not count.
	Failures, Doubtful int
	// Local is set on a sender whose last pass stayed inside its site, for want of a third. It is used, but has met no filter yet.
	Local bool
	// Reflects is set on a listener if the last test whose probes went to its site has passed.
	Reflects bool
}

func (a *Ability) able() bool { return a.Passed != 0 && a.Failures < conclusive }

// Test is a loan whose failure is put down to its Subject.
type Test struct {
	Subject Role
	// Reflector is the site that its probes go to.
	Reflector string
	// Others counts the sites that they could have gone to instead, unless borrowed probes are known to reach this one.
	Others int
	Loan
	Replies, Lost uint32
	Passed        bool
}

func version(addr netip.Addr) int { return addr.BitLen() / 128 }

func (l *Loan) roles() [2]Role {
	return [2]Role{{l.Sender.Site, version(l.Flow.Src), true}, {l.Listener.Site, version(l.Flow.Src), false}}
}

func (b *Broker) find(r Role) (int, bool) {
	return slices.BinarySearchFunc(b.Abilities, r, func(a Ability, r Role) int { return a.compare(r) })
}

// ability returns a role's, or a blank one if it is not offered.
func (b *Broker) ability(r Role) *Ability {
	if at, found := b.find(r); found {
		return &b.Abilities[at]
	}
	return &Ability{Role: r}
}

// doubt has both sites of an unanswered borrow tested now.
func (b *Broker) doubt(l *Loan) {
	b.ability(l.roles()[0]).Unanswered = b.Now
	for _, r := range l.roles() {
		if a := b.ability(r); a.able() {
			a.Due = b.Now
		}
	}
}

// surestFirst puts last the senders that have lately gone unanswered. A site may pass its tests while one of its uplinks filters.
func (b *Broker) surestFirst(sites []string, v int, lot uint64) []string {
	const remembered = 30 * time.Minute
	doubted := func(site string) clock.Time {
		return max(b.ability(Role{site, v, true}).Unanswered, b.Now.Add(-remembered))
	}
	return slices.SortedStableFunc(from(sites, lot), func(x, y string) int { return cmp.Compare(doubted(x), doubted(y)) })
}

func (b *Broker) runTests(fleet Fleet) {
	running := len(b.Tests)
	for i := range b.Tests {
		b.settleTest(&b.Tests[i])
	}
	b.Tests = slices.DeleteFunc(b.Tests, func(t Test) bool { return t.Ended != 0 || t.Passed })
	if b.Now.Sub(b.Reviewed) < reviewEvery && len(b.Tests) == running {
		return
	}
	b.review(fleet)
	for a := range from(b.Abilities, uint64(b.Now)) {
		due := a.Due <= b.Now && (a.Sends || len(b.Able.Senders[a.Version]) > 0)
		if due && len(b.Tests) < maxTests && !slices.ContainsFunc(b.Tests, func(t Test) bool { return t.Subject == a.Role }) {
			b.startTest(a.Role, fleet)
		}
	}
}

func (b *Broker) settleTest(t *Test) {
	for _, c := range t.settle(b.Now).Counts {
		t.Replies, t.Lost = t.Replies+c.Sent-c.Lost, t.Lost+c.Lost
	}
	subject := b.ability(t.Subject)
	switch {
	case !subject.Sends || subject.able() && !subject.Local:
		t.Passed = t.Replies >= repliesToPass
	case t.Lost > 1:
		t.Ended = seam.Unanswered
	default:
		t.Passed = t.Replies >= repliesToQualify
	}
	b.judge(t, subject)
}

// judge puts a test that has ended down to its sites.
func (b *Broker) judge(t *Test, subject *Ability) {
	reflector := b.ability(Role{t.Reflector, t.Subject.Version, false})
	switch {
	case t.Passed:
		reflector.Reflects = reflector.Reflects || t.Reflector != t.Sender.Site
		for _, r := range t.roles() {
			if a := b.ability(r); r == t.Subject || r.Site != t.Reflector {
				a.Passed, a.Due, a.Failures, a.Doubtful = b.Now, b.Now.Add(retestAfter), 0, 0
				if a.Local = r.Sends && r.Site == t.Reflector; a.Local {
					a.Due = b.Now
				}
			}
		}
	case t.Ended == seam.Unanswered && subject.Failures < conclusive && subject.Doubtful < min(t.Others, doubtfulTries-1):
		subject.Doubtful, subject.Due = subject.Doubtful+1, b.Now
	case t.Ended == seam.Unanswered && (subject.Sends || b.ability(t.roles()[0]).Failures == 0):
		reflector.Reflects, subject.Unanswered = false, b.Now
		if subject.Failures++; !subject.Sends {
			b.ability(t.roles()[0]).Due = b.Now // It may be the one that has changed.
		}
		// A filter may log what it drops, so a site that keeps failing is tested ever less often: every 17 minutes at last.
		subject.Due = b.Now.Add(time.Second << min(2*subject.Failures-2, 10))
	case t.Ended != 0:
		subject.Due = b.Now.Add(patience)
	}
}

// review lists the roles that the fleet offers. Nobody need listen in an IP version that nobody may borrow.
func (b *Broker) review(fleet Fleet) {
	offered, borrowed := map[Role]bool{}, [2]bool{}
	for h := range fleet.Hosts {
		for _, p := range h.Borrows {
			if v := version(p.Addr()); addrOf(h, v).IsValid() {
				offered[Role{h.Site, v, true}], borrowed[v] = true, true
			}
		}
	}
	for h := range fleet.Hosts {
		for v := range borrowed {
			if borrowed[v] && mayListen(h, v) {
				offered[Role{h.Site, v, false}] = true
			}
		}
	}
	var abilities []Ability
	for r := range offered {
		abilities = append(abilities, *b.ability(r))
	}
	slices.SortFunc(abilities, func(x, y Ability) int { return x.compare(y.Role) })
	b.Abilities, b.Reviewed, b.Able = abilities, b.Now, seam.Borrowers{}
	for _, a := range abilities {
		if a.able() && a.Sends {
			b.Able.Senders[a.Version] = append(b.Able.Senders[a.Version], a.Site)
		} else if a.able() {
			b.Able.Listeners[a.Version] = append(b.Able.Listeners[a.Version], a.Site)
		}
	}
}

// addrOf returns an agent's first address of an IP version, if it has one.
func addrOf(h planner.Host, v int) netip.Addr {
	for _, addr := range h.Addrs {
		if version(addr) == v {
			return addr
		}
	}
	return netip.Addr{}
}

func mayListen(h planner.Host, v int) bool {
	return h.Listens && h.ReflectPort != 0 && addrOf(h, v).IsValid()
}

// startTest pairs a site with one that is known to be able, if there is any, so that a failure is its own.
func (b *Broker) startTest(subject Role, fleet Fleet) {
	id := b.nextID()
	own := b.ability(subject)
	own.Due = b.Now.Add(reviewEvery)
	passedLocally := own.Local && b.Now.Sub(own.Passed) < retestAfter
	for _, proven := range [...]bool{true, false} {
		if !proven && !subject.Sends {
			return // Only an able sender can show anything about a listener.
		}
		partners := slices.DeleteFunc(slices.Clone(b.Abilities), func(a Ability) bool {
			return a.able() != proven || a.Sends == subject.Sends || a.Version != subject.Version || a.Site == subject.Site
		})
		tries := partnerTries
		for partner := range from(partners, id) {
			if tries--; tries < 0 {
				break
			}
			if t, ok := b.testBetween(subject, partner.Site, id, fleet); ok && (t.Reflector != subject.Site || !passedLocally) {
				b.Tests = append(b.Tests, t)
				return
			}
		}
	}
}

func (b *Broker) testBetween(subject Role, partner string, id uint64, fleet Fleet) (Test, bool) {
	sends, listens := subject.Site, partner
	if !subject.Sends {
		sends, listens = listens, sends
	}
	senders, v := fleet.HostsAt(sends), subject.Version
	for listener := range from(fleet.HostsAt(listens), id) {
		src := addrOf(listener, v)
		for sender := range from(senders, id) {
			if !mayListen(listener, v) || !mayBorrow(sender, src) || slices.Contains(sender.Addrs, src) {
				continue
			}
			if to, others, ok := b.reflector(fleet.PeersOf(listener), subject, sends, id); ok {
				flow := evidence.Flow{Src: src, Dst: addrOf(to, v), Proto: evidence.UDP, SrcPort: firstPort + uint16(mix(id)%ports), DstPort: to.ReflectPort}
				t := Test{Subject: subject, Reflector: to.Site, Others: others, Loan: newLoan(id, flow, sender, listener, b.Now)}
				t.Test, t.Want = true, leastRate
				return t, true
			}
		}
	}
	return Test{}, false
}

// reflector picks where a test's probes go. A sender's must leave its site, and so pass its filter. A listener's
// need not. Among the rest, it prefers a site that borrowed probes are known to reach. others is as in Test.
func (b *Broker) reflector(peers []planner.Host, subject Role, sends string, lot uint64) (best planner.Host, others int, found bool) {
	reached := func(h planner.Host) bool { return b.ability(Role{h.Site, subject.Version, false}).Reflects }
	peers = slices.DeleteFunc(peers, func(h planner.Host) bool { return !addrOf(h, subject.Version).IsValid() })
	bestRank, sites := 0, map[string]bool{}
	for h := range from(peers, mix(lot)) {
		sites[h.Site] = true
		rank := 1
		if (h.Site != sends) == subject.Sends {
			rank += 2
		}
		if reached(h) {
			rank++
		}
		if rank > bestRank {
			best, bestRank = h, rank
		}
	}
	if subject.Sends && bestRank > 0 && !reached(best) {
		delete(sites, sends)
		others = max(len(sites)-1, 0)
	}
	return best, others, bestRank > 0
}
