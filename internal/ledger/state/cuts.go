package state

import (
	"cmp"
	"slices"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

const (
	// StaleAfter is the age beyond which evidence is not answered from.
	StaleAfter = 60 * time.Second
	// CutInterval is the usual time between cuts.
	CutInterval = 250 * time.Millisecond
	// SlowCutInterval is the time between cuts when the watermark is far behind.
	SlowCutInterval = 2 * time.Second
	// If solves take longer even than that, cuts wait for the solver.
	maxQueuedCuts      = 3
	stalledCutInterval = 10 * time.Second

	// A site with agents stays active, and so behind, until it is retired. One known
	// only from files is forgotten, because no one promised more of them.
	recordedSiteLife = 15 * time.Minute
	// laggingAfter is the age at which a cut starts to list a site.
	laggingAfter = 5 * time.Second
)

// Cut is a place in the log, with what State knew there.
type Cut struct {
	Time        clock.Time `json:"time"`
	Results     uint64     `json:"results"`
	Fingerprint uint32     `json:"fingerprint"`
	// FreshUntil is when over half of the active sites fall behind. While there are none it
	// stays as it was, and at first it is 0.
	FreshUntil clock.Time `json:"fresh_until"`
	Sites      int        `json:"sites"`
	// Outvoted counts those of Sites that have no say in FreshUntil.
	Outvoted int `json:"outvoted,omitzero"`
	// TargetsProbed is when a target was last probed, or 0 if none were ever listed.
	TargetsProbed clock.Time `json:"targets_probed,omitzero"`
	// Lagging lists the sites that are behind or may soon be, by name.
	Lagging []SiteTime `json:"lagging,omitempty"`
	// Blind lists the sites whose agents say that they cannot measure, by name.
	Blind []api.BlindSite `json:"blind,omitempty"`
	// Crowded lists the sites that the map has lately had no room for some flows of, by name. The solver fills it in.
	Crowded []string `json:"crowded,omitempty"`
	// Fleet lists the sites with agents, by name, as far as their results are acknowledged. It is for AsWatched.
	Fleet []SiteTime `json:"-"`
	// Forked marks the first cut after an accepted loss.
	Forked bool `json:"forked,omitzero"`
	// Closed tells the solver of the verdicts that an operator has closed.
	Closed []verdict.Verdict `json:"-"`
	// RetiredSites tells it of those, by name.
	RetiredSites []string `json:"-"`
}

// EvidenceThrough is the time by which half of the active sites' newest evidence was measured, or 0.
func (c *Cut) EvidenceThrough() clock.Time {
	return max(0, c.FreshUntil.Add(-StaleAfter))
}

// SiteTime is the time of a site's newest result.
type SiteTime struct {
	Site   string     `json:"site"`
	Newest clock.Time `json:"newest"`
}

type siteRecord struct {
	Newest clock.Time
	// Live sites have agents. The rest are known only from imports.
	Live bool
}

func (s *State) noteTargets(probed clock.Time) {
	if s.TargetsProbed != 0 {
		s.TargetsProbed = max(s.TargetsProbed, probed)
	}
}

func (s *State) noteSite(name string, newest clock.Time, live bool) {
	site := s.Sites[name]
	if site == nil || live && !site.Live && !s.beforeVersion3() {
		site = &siteRecord{Live: live}
		s.Sites[name] = site
	}
	// A file does not show that a site's agents are alive.
	if site.Live == live || s.beforeVersion3() {
		site.Newest, site.Live = max(site.Newest, newest), site.Live || live
	}
}

func (s *State) hasFleet() bool {
	for _, site := range s.Sites {
		if site.Live {
			return true
		}
	}
	return false
}

// CutDue reports whether the leader, asking every CutInterval, should cut now.
// Each cut costs a solve, so engines that are behind are given fewer. Queued is
// how many the solver has yet to finish.
func (s *State) CutDue(now clock.Time, queued int) bool {
	unsolved := s.LastCut.Sub(s.Committed.Time)
	if queued >= maxQueuedCuts && unsolved > SlowCutInterval {
		return now.Sub(s.LastCut) >= stalledCutInterval
	}
	return unsolved <= 2*CutInterval || now.Sub(s.LastCut) >= min(unsolved/2, SlowCutInterval)
}

func (s *State) applyCut(body []byte) Outcome {
	in := readEntry(body)
	now := clock.Time(in.Varint())
	if now <= s.LastCut {
		return Outcome{Err: in.Err()}
	}
	s.LastCut = now
	if len(s.Brought) > 0 {
		s.Arrears, s.Brought = s.Arrears.After(now, s.Brought), nil
	}
	s.TargetsProbed = min(s.TargetsProbed, now)
	cut := &Cut{Time: now, Results: s.Totals.Results, Fingerprint: s.Fingerprint, TargetsProbed: s.TargetsProbed, Blind: s.blindSites(now), Closed: s.closedByHand()}
	cut.RetiredSites = s.retiredSites()
	cut.Blind = slices.DeleteFunc(cut.Blind, func(b api.BlindSite) bool { return cut.Retired(b.Site) && !s.beforeVersion5() })
	if len(in.Rest()) > 0 {
		history := in.Uvarint()
		cut.Forked, s.History = s.History != 0 && s.History != history, history
	}
	var all, live []clock.Time
	for name, site := range s.Sites {
		// A node with a wrong idea of the time must not keep a site fresh into the future.
		site.Newest = min(site.Newest, now)
		age := now.Sub(site.Newest)
		if !site.Live && age > recordedSiteLife || s.upgrading() && age > version1SiteLife {
			delete(s.Sites, name)
			continue
		}
		all = append(all, site.Newest)
		if site.Live {
			live = append(live, site.Newest)
			cut.Fleet = append(cut.Fleet, SiteTime{name, site.Newest})
		}
		if age > laggingAfter {
			cut.Lagging = append(cut.Lagging, SiteTime{name, site.Newest})
		}
	}
	slices.SortFunc(cut.Lagging, bySite)
	slices.SortFunc(cut.Fleet, bySite)
	// Where there is a fleet, imports speak neither for nor against it.
	voting := live
	if live == nil {
		voting = all
	}
	cut.Sites, cut.Outvoted, cut.FreshUntil = len(all), len(all)-len(voting), cmp.Or(freshUntil(voting), s.Committed.FreshUntil)
	return Outcome{Took: true, Work: Work{Cut: cut}}
}

func freshUntil(newest []clock.Time) clock.Time {
	if len(newest) == 0 {
		return 0
	}
	slices.Sort(newest)
	return newest[len(newest)/2].Add(StaleAfter)
}
