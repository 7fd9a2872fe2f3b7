package api

import (
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

const (
	// SilentAfter is the longest that a site's or an agent's evidence may be missing before it vouches for nothing.
	SilentAfter = 10 * time.Second
	// WatchedFor is how long a probe that got through vouches for the links and the prefix on its way.
	WatchedFor = 60 * time.Second
	// healthyLoss is above the usual loss of a round trip, and below any that users notice.
	healthyLoss = 0.01
	// placeLoss is that of a link or an AS. Its probes may be lost anywhere on their way, and many hosts drop a few.
	placeLoss = 0.2
	// sameCut allows for the microsecond by which each close moves the watermark on.
	sameCut = 10 * time.Millisecond
)

// Health sums up whatever a read asked about. Only Healthy is an all clear.
type Health string

// The states of health. The first that applies is given.
const (
	// Faulty has an open verdict on it whose harm goes on.
	Faulty Health = "faulty"
	// Unconfirmed has open verdicts on it, but nothing shows any more how their places are.
	Unconfirmed Health = "unconfirmed"
	// Unknown has no fresh evidence at all.
	Unknown Health = "unknown"
	// AtRisk may meet an open verdict where no trace shows, as on the way back.
	AtRisk Health = "at_risk"
	// Lossy loses probes, and no verdict says why.
	Lossy Health = "lossy"
	// Partial is well as far as fresh evidence goes, but some of it has none.
	Partial Health = "partial"
	Healthy Health = "healthy"
)

// Facts are all that decides the health of something.
type Facts struct {
	// Heard is the time of the newest evidence about it, or 0.
	Now, Watermark, Heard clock.Time
	// Verdicts lie on it, in either direction. Those that have ended count for nothing.
	Verdicts []verdict.Verdict
	// MayCross counts the other open verdicts that it may meet.
	MayCross int
	// Sent and Lost count its recent probes. IsPlace is set if they only pass through it.
	Sent, Lost uint64
	IsPlace    bool
	// Unseen counts its parts that have no fresh evidence: sites, prefixes or links.
	Unseen int
}

// Health is the one rule, for the API, the commands and the pages: Healthy needs fresh evidence for the whole
// of what was asked, and no open or unconfirmed verdict on it, in either direction.
func (f Facts) Health() Health {
	open, inSight, unjudged := 0, 0, false
	for i := range f.Verdicts {
		if v := &f.Verdicts[i]; v.Open() {
			if open++; !v.OutOfSight() && !v.Unconfirmed {
				inSight++
			}
		} else if v.ReasonCode == verdict.ClosedByHand && v.Closed != nil && f.Watermark.Sub(v.Closed.At) < sameCut {
			unjudged = true // The solver has yet to say whether the harm goes on.
		}
	}
	switch {
	case inSight > 0:
		return Faulty
	case open > 0:
		return Unconfirmed
	case unjudged || f.Heard == 0 || f.Now.Sub(f.Heard) > SilentAfter:
		return Unknown
	case f.MayCross > 0:
		return AtRisk
	case f.Lossy():
		return Lossy
	case f.Unseen > 0:
		return Partial
	}
	return Healthy
}

// Lossy reports whether more is lost than usual. One lost probe among a few proves nothing.
func (f Facts) Lossy() bool {
	usual := healthyLoss
	if f.IsPlace {
		usual = placeLoss
	}
	return float64(f.Lost) > max(usual*float64(f.Sent), 1)
}

// IsHost reports whether a verdict is about single destinations, which is no fault of the network. A large fleet always has some.
func IsHost(v *verdict.Verdict) bool {
	scope := v.Scope
	if v.State == verdict.Undetermined && v.KeepsPlace() {
		scope = v.LastNamed.Scope
	}
	return scope == verdict.ScopeDestination && v.Graded() == verdict.Info
}

// Answer is the current verdicts, with the health of what the read asked about.
// With no filter that is the network, which a verdict on a single host makes Partial.
type Answer struct {
	verdict.Answer
	Health Health `json:"health"`
	// SitesQuiet have sent nothing for SilentAfter, but are not yet behind.
	SitesQuiet []string `json:"sites_quiet,omitempty"`
	// SitesBlind says why some of SitesBehind are listed though their agents report.
	SitesBlind []BlindSite `json:"sites_blind,omitempty"`
	// SitesCrowded are not wholly watched, since the map has lately had no room for some of their flows.
	SitesCrowded []string `json:"sites_crowded,omitempty"`
	// MayCross names the other open verdicts that traffic of the site or prefix may meet where no trace shows.
	MayCross []string `json:"may_cross,omitempty"`
}

// OnlyHostsFail reports whether the answer is Partial for no other cause than verdicts on single hosts.
func (a Answer) OnlyHostsFail() bool {
	return a.Health == Partial && len(a.SitesBehind)+len(a.SitesQuiet)+len(a.SitesCrowded) == 0 &&
		slices.ContainsFunc(a.Verdicts, func(v verdict.Verdict) bool { return v.Open() })
}

// AgentState says how much an agent's results are worth.
type AgentState string

// The states. The first that applies is given.
const (
	AgentSilent AgentState = "silent"
	AgentBlind  AgentState = "blind"
	// AgentLossy loses at least sickLoss of its probes, on its host or anywhere beyond.
	AgentLossy     AgentState = "lossy"
	AgentReporting AgentState = "reporting"

	// sickLoss is more than most faults on the way add to the mean of an agent's flows.
	sickLoss = 0.2
)

// StateAt returns the agent's state at the given cluster time.
func (a *Agent) StateAt(now clock.Time) AgentState {
	switch {
	case a.Blind != "" && now.Sub(a.Newest) <= WatchedFor:
		return AgentBlind
	case now.Sub(a.Newest) > SilentAfter:
		return AgentSilent
	case a.Loss != nil && *a.Loss >= sickLoss:
		return AgentLossy
	}
	return AgentReporting
}
