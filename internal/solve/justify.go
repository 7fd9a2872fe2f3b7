package solve

import (
	"math"
	"net/netip"
	"slices"

	"hopscope/internal/model/verdict"
)

// Whatever sets or keeps the links of a finding asks flaw whether the evidence justifies them.

// A plea is a claim, with the rivals from which it was spelt.
type plea struct {
	*view
	c    *claim
	all  []*rival
	best *rival
}

// A use is what a claim is wanted for. A name that stands need not prove again what older counts did, but no count may contradict it.
type use uint8

const (
	// toEnclose comes before toName, while the claim's ends may still be extended.
	toEnclose use = 1 << iota
	toName
	toNarrow
	toWiden
	toKeep
	toList = toName | toNarrow | toWiden
)

// A flaw is one way in which the evidence can fail to justify a place.
type flaw struct {
	rule   Rule
	reason verdict.ReasonCode
	bars   use
	found  func(plea) bool
}

// flaw returns the first that bars the claim from a use, or nil. It changes neither the claim nor the trial, and orders no probe.
func (p plea) flaw(u use) *flaw {
	for i := range flaws {
		if f := &flaws[i]; f.bars&u != 0 && p.uses(f.rule) && f.found(p) {
			return f
		}
	}
	return nil
}

var flaws = [...]flaw{
	{ruleUnsurePaths, pathsUnsure, toEnclose | toNarrow, func(p plea) bool { return mostlyUnsure(p.hurt(p.panel)) || p.stopsUnknown() }},
	{ruleRivalsLeft, tooWide, toEnclose | toNarrow, func(p plea) bool {
		// Lost replies are the weaker evidence, and must not overrule flows that point elsewhere.
		return p.c.doubt > p.allowed() || p.best.outdone > p.Margin*2/3
	}},
	{ruleRivalsLeft, tooWide, toEnclose, func(p plea) bool { return p.c.along.beyondRungs() || 3*p.c.strangers > len(p.c.ends) }},
	{ruleMostRouters, tooWide, toList, func(p plea) bool { return p.routers(p.c.along)+len(p.c.akin) > p.MaxRouters }},
	{ruleMostRouters, tooWide, toName, func(p plea) bool {
		return len(p.c.beside) > 0 && p.c.along.to-p.c.along.from+len(p.c.beside) > p.MaxRouters || len(p.c.awaited) > 0
	}},
	{ruleLull, tooWeak, toName, func(p plea) bool { return p.lull >= p.Witness || p.bursts && !p.recurs }},
	{ruleLull, tooWeak, toNarrow, func(p plea) bool { return p.lull > 0 }},
	{ruleDelayRetraced, pathsUnsure, toName | toNarrow, func(p plea) bool {
		// Some of the flows no longer go as they were traced.
		return p.Symptom == delay && (evenness(p.c.ends) < 0 || !p.heardAlong(p.c.along))
	}},
	{ruleHopsAgree, hopsDisagree, toName | toNarrow, func(p plea) bool { return p.c.far <= -p.Bracket || p.latelyWell(p.c.ends, p.Bracket) }},
	{ruleHopsAgree, hopsDisagree, toName, func(p plea) bool { return p.c.along.from <= 2 && p.atGateway(p.c) >= p.Bracket }},
	{ruleHopsAgree, hopsDisagree, toWiden | toKeep, plea.contradicted},
	{ruleHopsAgree, tooWide, toNarrow, plea.cutsTooTight},
	{ruleUnevenWeak, tooWeak, toName, func(p plea) bool {
		// A few unlucky flows can pass for a fault that spares the rest.
		_, farToCome := p.toCome(p.c.ends)
		return !isEven(p.best.cell) && p.c.far < p.Bracket && (p.gain < 2*p.Hurt || farToCome)
	}},
	{ruleUnevenSlight, tooWeak, toName | toNarrow, func(p plea) bool { return !isEven(p.cell) && p.cell%len(rates) == 0 }},
	{ruleUnevenEcho, noDirection, toName, func(p plea) bool {
		// So can a few that cross another fault, among many whose replies do.
		return (!isEven(p.best.cell) || !isEven(p.cell)) && p.bearing.without-p.bearing.twins < p.Outward-1 && !p.bracketed()
	}},
	{ruleSeveral, tooWide, toName | toNarrow, func(p plea) bool { return p.mayBeSeveral(p.c, p.all) }},
	{ruleSeveral, tooWide, toName, func(p plea) bool { return p.awaitsMerge(p.c, p.best) }},
	{ruleSeveral, tooWide, toName, plea.passesNamedAddress},
	{ruleSickEnds, mayBeEnds, toName, func(p plea) bool {
		return p.bearing.siblings < p.Witness && p.c.far < p.Witness && (slices.ContainsFunc(p.all, p.wholeEnd) || p.byHost()) ||
			slices.ContainsFunc(p.all, func(r *rival) bool { return r.isEnd() && r.fit > 1.2*p.best.fit+p.Hurt })
	}},
	{ruleOneAgent, oneAgent, toName, func(p plea) bool { return p.claimRestsOnOne(p.c) }},
	{ruleAllMembers, pathsUnsure, toList, func(p plea) bool { return p.c.mixed }},
	{ruleMapped, pathsUnsure, toList, func(p plea) bool { return p.c.unfilled }},
	{ruleMapped, pathsUnsure, toName, func(p plea) bool { return !p.mapped(p.c) || p.sprays(p.c.along) }},
}

// cutsTooTight reports whether a claim leaves out a part of the finding that its own routers' replies do not remove.
func (p plea) cutsTooTight() bool {
	c, was := p.c, p.along()
	return c.along.from > was.from && (c.near >= p.Bracket || p.mayLieBefore(c.along, c.near)) || c.along.to < was.to && p.runsOn(c) || p.forgets(c)
}

// passesNamedAddress reports whether all the flows that suffer also come, outside the claim, to an address at which a named fault ends.
// They may take that very link from an address that is not joined to its router's, and lost replies are too weak to show a second fault.
func (p plea) passesNamedAddress() bool {
	along := p.c.along
	named := func(x crossing) bool {
		far := &x.path[x.ttl]
		return x.witness == along.witness && (x.ttl <= along.from || x.ttl > along.to) && x.sure && p.endsNamedLink(far.addr)
	}
	return slices.ContainsFunc(p.all, func(r *rival) bool {
		return r.Kind == arrival && r.weighed && r.outdone < p.Witness && r.cleared < p.Sure && r.against < 2*p.Sure && slices.ContainsFunc(r.on, named)
	})
}

// endsNamedLink reports whether another trial's finding has a link to an address.
func (v *view) endsNamedLink(addr netip.Addr) bool {
	ends := func(links []verdict.Link) bool {
		return slices.ContainsFunc(links, func(l verdict.Link) bool { return l.Far == addr })
	}
	for router, findings := range v.faultsOut {
		if router.symptom == v.Symptom && slices.ContainsFunc(findings, ends) {
			return !ends(v.Finding.Links)
		}
	}
	return false
}

// contradicted reports whether the replies of a claim's own routers plainly put the harm before it or after it.
// A name is weighed at every look, so this takes far more evidence than refusing one does.
func (p plea) contradicted() bool {
	return p.suffersBefore(p.c, p.all, p.Outward) || p.lull == 0 && p.latelyWell(p.c.ends, p.Hurt)
}

// tries is the log of how many fresh windows of counts the trial has weighed. The odds of one window hold however often it is looked at,
// but each new one is a new chance for a run of luck.
func (v *view) tries() float64 {
	return math.Log(max(1, v.now.Sub(v.Opened).Seconds()/v.stretched(v.Window).Seconds()))
}
