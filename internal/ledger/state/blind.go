package state

import (
	"maps"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// noteImpairment takes an agent's word on whether it can measure. A backlog speaks of the past.
func (a *agentRecord) noteImpairment(r *Receipt) {
	if r.Backlog || r.Salvaged {
		return
	}
	if a.Impaired, a.ImpairedAt = r.Impaired, 0; r.Impaired != 0 {
		a.ImpairedAt = r.Received
	}
}

// impairment is why the agent cannot measure. Once it falls silent, it is merely behind.
func (a *agentRecord) impairment(now clock.Time) evidence.Impairment {
	if now.Sub(a.ImpairedAt) > StaleAfter {
		return 0
	}
	return a.Impaired
}

// blindSites lists, by name, the sites where some agent says that it cannot measure and no other does measure.
func (s *State) blindSites(now clock.Time) (blind []api.BlindSite) {
	why := map[string]evidence.Impairment{}
	for name, a := range s.Agents {
		if impaired := a.impairment(now); impaired != 0 && a.Site != "" && !evidence.IsEgress(name) {
			why[a.Site] |= impaired
		}
	}
	if len(why) == 0 {
		return nil
	}
	silentAfter := api.SilentAfter
	if s.beforeVersion5() {
		silentAfter = StaleAfter
	}
	for name, a := range s.Agents {
		if a.Impaired == 0 && now.Sub(a.Newest) <= silentAfter && !evidence.IsEgress(name) {
			delete(why, a.Site)
		}
	}
	for _, site := range slices.Sorted(maps.Keys(why)) {
		blind = append(blind, api.BlindSite{Site: site, Why: why[site].String()})
	}
	return blind
}

// sitesBehind lists, by name, the sites whose evidence is too old at the given time, and those that are blind.
func (c *Cut) sitesBehind(now clock.Time) []string {
	behind := []string{}
	for _, site := range c.Lagging {
		if now.Sub(site.Newest) > StaleAfter {
			behind = append(behind, site.Site)
		}
	}
	for _, site := range c.Blind {
		behind = append(behind, site.Site)
	}
	slices.Sort(behind)
	return slices.Compact(behind)
}
