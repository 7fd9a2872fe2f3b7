package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// An agent at the default rate keeps about 600 flows over a few thousand links.
var (
	flowAllowance = allowance{"flows", evidence.MaxAgentFlows, 100}
	linkAllowance = allowance{"links and addresses", 100_000, 25}
)

// maxRuns bounds an agent's unbroken runs of counted batches, which are kept for ever.
// Each start takes one, and so does each batch that never came.
const maxRuns = 1 << 17

// maxAgents bounds the names that are remembered. To forget one would let its batches count twice.
const maxAgents = 1 << 17

// An answer lists every site that lags, and must fit in one entry. So sites with agents may take
// sitesBytes of it, and imported ones as much again. Each takes its name and perSite.
const (
	sitesBytes = 4 << 20
	perSite    = len(`{"site":"","newest":"2006-01-02T15:04:05.999999999Z"},`)
	// escaped is the most that JSON makes of one byte.
	escaped = len(`\u003c`)
)

func listedSize(site string) int {
	size := perSite + len(site)
	for _, r := range site {
		switch r {
		case '"', '\\', '<', '>', '&', '\u2028', '\u2029':
			size += escaped - 1
		}
	}
	return size
}

// roomForSites reports whether these sites may be active beside the others of their kind.
func (s *State) roomForSites(live bool, names ...string) bool {
	size := 0
	for _, name := range names {
		if site := s.Sites[name]; name != "" && (site == nil || live && !site.Live) {
			size += listedSize(name)
		}
	}
	if size == 0 || size+len(s.Sites)*(perSite+escaped*evidence.MaxName) <= sitesBytes {
		return true
	}
	for name, site := range s.Sites {
		if site.Live == live {
			size += listedSize(name)
		}
	}
	return size <= sitesBytes
}

// RoomForSitesOf refuses an import's chunk that would make too many sites active.
func (s *State) RoomForSitesOf(b *evidence.Batch, now clock.Time) error {
	if s.roomForSites(false, slices.Collect(maps.Keys(recentSites(b, now)))...) {
		return nil
	}
	return api.Errorf(api.TooLarge, "imports have reached the limit of about 60,000 sites with results from the last %v. "+
		"Import the same files again after that time: records that are saved count once", recordedSiteLife)
}

// checkNames refuses a new agent or site past its limit, unless the batch has been acknowledged already.
func (s *State) checkNames(r *Receipt, agent *agentRecord) error {
	switch {
	case r.Salvaged || s.beforeVersion3():
	case s.Agents[r.ID.Agent] == nil && len(s.Agents) >= maxAgents:
		return overLimit("the cluster has reached the limit of %d agents' names; give agent %q the name of one that is gone", maxAgents, r.ID.Agent)
	case !s.roomForSites(true, cmp.Or(r.Site, agent.Site)):
		return overLimit("the cluster has reached the limit of about 60,000 active sites; retire those that are gone")
	}
	return nil
}

// Growth counts what a batch may add to the map.
type Growth struct {
	Flows, Links int
}

// allowance lets an agent add burst things at once, and then perSecond.
type allowance struct {
	what             string
	burst, perSecond int
}

// spend moves on the time at which the allowance is whole again.
func (a allowance) spend(whole, now clock.Time, n int) clock.Time {
	return max(whole, now).Add(time.Duration(n) * time.Second / time.Duration(a.perSecond))
}

func (a allowance) check(agent string, whole, now clock.Time, n int) error {
	switch {
	case n > a.burst:
		return api.Errorf(api.TooLarge, "the batch has %d new %s; the limit is %d", n, a.what, a.burst)
	case n > 0 && a.spend(whole, now, n) > a.spend(0, now, a.burst):
		return overLimit("agent %q may add %d %s at once and then %d a second, and has no room yet for %d more", agent, a.burst, a.what, a.perSecond, n)
	}
	return nil
}

// overLimit leaves the batch with its agent, whose other batches may still be taken.
func overLimit(format string, args ...any) error {
	err := api.Errorf(api.Throttled, format, args...)
	err.RetryAfterMs = 250
	return err
}

// Check says why a new batch may not be counted now. A node asks before it
// proposes the batch, and the log asks again, so that a race changes nothing.
func (s *State) Check(r *Receipt) error {
	if site := s.SiteOf[r.Credential]; site != "" && r.Site != "" && r.Site != site {
		return WrongSite(site, r.Site)
	}
	agent := s.Agents[r.ID.Agent]
	if agent == nil {
		agent = new(agentRecord)
	}
	if err := s.checkNames(r, agent); err != nil {
		return err
	}
	if inc := agent.Incarnations[r.ID.Incarnation]; agent.Runs >= maxRuns && (inc == nil || !inc.Counted.adjoins(r.ID.Seq)) {
		return overLimit("agent %q has reached the limit of %d starts and missing batches; give it a new name", r.ID.Agent, maxRuns)
	}
	if err := flowAllowance.check(r.ID.Agent, agent.FlowsWhole, r.Received, r.Growth.Flows); err != nil {
		return err
	}
	return linkAllowance.check(r.ID.Agent, agent.LinksWhole, r.Received, r.Growth.Links)
}

// WrongSite refuses a batch that claims another site than its credential's.
func WrongSite(own, claimed string) error {
	return api.Errorf(api.Denied, "the credential is good for site %q only, not %q; issue a new one to move the agent", own, claimed)
}

// charge holds a new batch against its agent's allowances and its credential.
func (s *State) charge(agent *agentRecord, r *Receipt) {
	// A salvaged batch adds nothing, and is dated by a history whose time may have been ahead.
	if r.Growth != (Growth{}) || s.beforeVersion3() {
		agent.FlowsWhole = flowAllowance.spend(agent.FlowsWhole, r.Received, r.Growth.Flows)
		agent.LinksWhole = linkAllowance.spend(agent.LinksWhole, r.Received, r.Growth.Links)
	}
	switch site := s.SiteOf[r.Credential]; {
	case site != "":
		r.Site = site
	case r.Credential == "" || r.Site == "":
	case r.Backlog && r.Site == agent.Site:
		// This may be what an agent that has moved had left in its spool.
	default:
		s.SiteOf[r.Credential] = r.Site
	}
}
