package score

import (
	"math/rand/v2"
	"net/netip"
	"slices"

	"hopscope/internal/lab/survey"
	"hopscope/internal/model/verdict"
)

// Storm scores a run in which all faults but the last begin together.
type Storm struct {
	// Hurt is the part of all traffic that meets a fault.
	Hurt Part `json:"hurt"`
	// Traffic is that which meets a fault. Its part meets one that was named in time.
	Traffic Part `json:"traffic"`
	// Crossings counts traffic again at each fault that it meets, so only a name for every fault gets all of it.
	Crossings Part `json:"crossings"`
	// Sites and Prefixes are those that are hurt. Their parts were under an open verdict after ShownByS.
	Sites    Part `json:"sites"`
	Prefixes Part `json:"prefixes"`
	// Pages leaves out that of the unrelated fault.
	Pages          int  `json:"pages"`
	UnrelatedNamed bool `json:"unrelated_named"`
	UnrelatedPaged bool `json:"unrelated_paged"`
}

// Part is some of a whole.
type Part struct {
	Part  float64 `json:"part"`
	Whole float64 `json:"whole"`
}

func (p *Part) add(weight float64, in bool) {
	p.Part, p.Whole = p.Part+weight*float64(count(in)), p.Whole+weight
}

// Share is 1 if there is no whole.
func (p Part) Share() float64 {
	if p.Whole == 0 {
		return 1
	}
	return p.Part / p.Whole
}

// ShownByS is the time that a storm has to put all of its harm under verdicts.
const ShownByS = noticeS

// Storm takes a run's report, its verdicts with their evidence ShownByS after the onset, and the verdict's id in each page.
func (j *Judge) Storm(report *Report, shown []verdict.Verdict, paged []string) *Storm {
	together, unrelated := report.Faults[:len(report.Faults)-1], &report.Faults[len(report.Faults)-1]
	s := &Storm{UnrelatedNamed: unrelated.InTime()}
	s.UnrelatedPaged = slices.ContainsFunc(paged, func(id string) bool { return slices.Contains(unrelated.IDs, id) })
	s.Pages = len(paged) - count(s.UnrelatedPaged)

	atS, faultAt := together[0].Event.AtS+ShownByS, map[survey.Link]*Fault{}
	for i := range together {
		for _, l := range j.view.Affected(&together[i].Event) {
			faultAt[l] = &together[i]
		}
	}
	under := j.concerned(shown, atS)
	hurtSites, hurtPrefixes := map[string]bool{}, map[netip.Prefix]bool{}
	const flows = 60_000
	sites, prefixes, dice := j.hosts.sources(nil), j.view.Scenario.Prefixes, rand.New(rand.NewPCG(j.view.Scenario.Seed, 4))
	for n := range max(flows, len(prefixes)) {
		site, p := sites[dice.IntN(len(sites))], &prefixes[n%len(prefixes)]
		if !p.Responds {
			continue
		}
		flow := j.view.Walk(site.Agents[dice.IntN(len(site.Agents))], p.Target, n, atS)
		if slices.ContainsFunc(flow.Forward, func(l survey.Link) bool { return under.links[l] }) {
			under.sites[site.ID], under.prefixes[p.Prefix] = true, true
		}
		met := faultsMet(flow, faultAt)
		if s.Hurt.add(p.Weight, len(met) > 0); len(met) > 0 {
			hurtSites[site.ID], hurtPrefixes[p.Prefix] = true, true
			s.Traffic.add(p.Weight, slices.ContainsFunc(met, (*Fault).InTime))
			for _, f := range met {
				s.Crossings.add(p.Weight, f.InTime())
			}
		}
	}
	for site := range hurtSites {
		s.Sites.add(1, under.sites[site])
	}
	for prefix := range hurtPrefixes {
		s.Prefixes.add(1, under.prefixes[prefix])
	}
	return s
}

// faultsMet follows a flow out and back, as far as any of it gets.
func faultsMet(flow survey.Flow, faultAt map[survey.Link]*Fault) (met []*Fault) {
	for _, l := range slices.Concat(flow.Forward, flow.Return) {
		if f := faultAt[l]; f != nil {
			if met = append(met, f); f.Event.Loss == 1 {
				break
			}
		}
	}
	return met
}

// extent is all that some verdicts name, suspect or list as hurt.
type extent struct {
	links    map[survey.Link]bool
	sites    map[string]bool
	prefixes map[netip.Prefix]bool
}

func (j *Judge) concerned(verdicts []verdict.Verdict, atS float64) extent {
	all := extent{map[survey.Link]bool{}, map[string]bool{}, map[netip.Prefix]bool{}}
	for i := range verdicts {
		if !verdicts[i].Open() {
			continue
		}
		for _, p := range verdicts[i].Concerned() {
			for l := range j.resolve(&p, span{atS, atS}).links {
				all.links[l] = true
			}
			for _, site := range p.Sites {
				all.sites[site] = true
			}
			for _, prefix := range p.Prefixes {
				all.prefixes[prefix] = true
			}
		}
	}
	return all
}
