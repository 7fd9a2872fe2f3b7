package server

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

// faultPatience is how long a read waits for the shards if an open verdict already says that its subject is not well.
const faultPatience = 400 * time.Millisecond

// assessment is how a subject fares. Every read takes its health from one.
type assessment struct {
	api.Standing
	exposure *api.Exposure
}

// mayCross names all the verdicts that the subject may meet, on its way out or back.
func (a *assessment) mayCross() []string { return slices.Concat(a.RepliesMayCross, a.MayCross) }

// assess asks the shards about a subject. If that fails, it returns the error, and all that is known without them.
func (v *View) assess(ctx context.Context, s api.Subject) (assessment, error) {
	s.Offset, s.Limit = 0, 0
	x, err := v.node.crossings.exposure(ctx, v, s)
	if err != nil {
		x = unexposed(s, nil)
	}
	return v.judge(s, x), err
}

// assessUnlessFaulty also answers while the shards are slow or out of reach, if a verdict stands on the subject.
func (v *View) assessUnlessFaulty(ctx context.Context, s api.Subject) (assessment, error) {
	if !slices.ContainsFunc(v.Verdicts, isOpen) {
		return v.assess(ctx, s)
	}
	m, _ := v.Matcher(ctx, s.Query) // Without the atlas it knows fewer verdicts, and then waits for the shards.
	known := v.judge(s, unexposed(s, m.atlas))
	if !v.stands(known.Incidents) {
		return v.assess(ctx, s)
	}
	ctx, cancel := context.WithTimeout(ctx, faultPatience)
	defer cancel()
	if a, err := v.assess(ctx, s); err == nil {
		return a, nil
	}
	return known, nil
}

// StandingIn is how a read would sum up a subject on a map that is at hand, as in virtual time. The view needs no node.
func (v *View) StandingIn(e engine.Lookup, s api.Subject) api.Standing {
	return v.judge(s, expose(e, v, []api.Subject{s}, nil)[0]).Standing
}

// judge gathers all the facts of a subject's health.
func (v *View) judge(s api.Subject, x *exposed) assessment {
	a := assessment{api.Standing{Sites: x.Sites, Sent: x.Sent, Lost: x.Lost, PrefixesUnseen: x.PrefixesUnseen, LinksUnseen: x.LinksUnseen}, x.Exposure}
	var proved []verdict.Verdict
	for i := range v.Verdicts {
		switch found := &v.Verdicts[i]; v.weigh(s, x, found) {
		case liesUntraced:
			a.Untraced = append(a.Untraced, found.ID)
			fallthrough
		case liesOn:
			a.Incidents, proved = append(a.Incidents, *found), append(proved, *found)
		case suspects:
			a.Incidents, a.MayCross = append(a.Incidents, *found), append(a.MayCross, found.ID)
		case repliesMayCross:
			a.RepliesMayCross = append(a.RepliesMayCross, found.ID)
		case mayCross:
			a.MayCross = append(a.MayCross, found.ID)
		case apart:
		}
	}
	// One fresh witness shows how a link is, but each site has its own way to a prefix.
	if s.Traffic && !x.AtHop {
		unseen := v.sitesUnseen()
		// A crowded site still vouches for the links that it sees, but not for all of its traffic.
		for _, site := range v.Crowded {
			if !slices.Contains(unseen, site) {
				unseen = append(unseen, site)
			}
		}
		a.SitesUnseen = slices.DeleteFunc(unseen, func(site string) bool { return !slices.Contains(x.Sites, site) })
	}
	// The agents that measure it may be silent though others at their sites are not.
	if a.SilentSince = v.silentSince(x.Sites); v.Now.Sub(x.Heard) > api.SilentAfter {
		a.SilentSince = cmp.Or(a.SilentSince, x.Heard)
	}
	facts := api.Facts{
		Now: v.Now, Watermark: v.Time, Heard: min(x.Heard, v.heardFrom(x.Sites)), Verdicts: proved, MayCross: len(a.mayCross()),
		Sent: a.Sent, Lost: a.Lost, IsPlace: !s.Traffic, Unseen: len(a.SitesUnseen) + a.PrefixesUnseen + a.LinksUnseen,
	}
	// With no reply for so long, nothing is known but what was lost.
	if v.Now.Sub(x.Through) > api.WatchedFor && !facts.Lossy() {
		facts.Heard = 0
	}
	a.Health = facts.Health()
	return a
}

// relation is what a verdict has to do with a subject.
type relation uint8

const (
	apart relation = iota
	liesOn
	// liesUntraced is on it where none of its flows goes now.
	liesUntraced
	// suspects has the subject's place among its candidates.
	suspects
	repliesMayCross
	mayCross
)

// weigh is relate, but for one rule: a suspect makes nobody faulty, other than the traffic that met its harm.
func (v *View) weigh(s api.Subject, x *exposed, found *verdict.Verdict) relation {
	r := v.relate(s, x, found)
	if !found.Open() || found.OutOfSight() || !affected.Suspected(found) {
		return r
	}
	ofEnds := s.Site != "" || x.Prefix.IsValid()
	switch {
	case r != liesOn && r != liesUntraced:
		// Some site's way to any prefix may cross wide harm, though not the ways of the few that probe it.
		anySite := s.Site == "" && x.Prefix.IsValid() && !x.AtHop
		if r == apart && anySite && affected.Untraceable(found) {
			return mayCross
		}
		return r
	case v.metHarm(s, x, found):
		return r
	case ofEnds:
		return mayCross
	}
	return suspects
}

// metHarm reports whether any of the subject's own flows was seen to suffer. A link has none of its own.
func (v *View) metHarm(s api.Subject, x *exposed, found *verdict.Verdict) bool {
	record := v.Affected[found.ID]
	switch {
	case s.Site != "" || x.Prefix.IsValid():
		return affected.HurtsNow(found, record, s.Site, x.Prefix)
	case x.AtHop:
		return false
	case s.ASN != 0:
		return x.atlas != nil && record != nil && record.Sample && v.networksHurt(x.atlas, found.ID)(s.ASN)
	case s.Addr.IsValid():
		return slices.ContainsFunc(affected.Sufferers(found), func(f verdict.FlowEvidence) bool { return f.Src.Addr() == s.Addr })
	}
	return true
}

func (v *View) relate(s api.Subject, x *exposed, found *verdict.Verdict) relation {
	m, met := Matcher{v, x.atlas}, x.met(found)
	// An address that is no router's selects flows, and no place.
	where := s.Query
	if !x.AtHop && s.Site != "" || x.Prefix.IsValid() && !s.Prefix.IsValid() {
		where = api.Query{ASN: s.ASN}
	}
	ofEnds := s.Site != "" || x.Prefix.IsValid()
	at, hurts := m.At(found, where) && m.inSubnet(found, s.Subnet), m.reaches(found, s.Site, x.Prefix)
	switch {
	case s.Traffic && met.crossed && (at || s.WholeWay):
		return liesOn
	case at && hurts, s.Addr.IsValid() && s.Site == "" && !s.Prefix.IsValid() && m.At(found, s.Query) && m.inSubnet(found, s.Subnet):
		return liesUntraced
	case !found.Open():
		return apart
	case met.mayBe:
		return mayCross
	case !s.Traffic:
		// Harm that no trace places may lie on any link, and a list that is not whole may lack any network's prefixes.
		if (affected.Unplaced(found) || s.ASN != 0 && !x.AtHop && x.HasHosts) && m.mayHurtNow(found, x.Sites) {
			return mayCross
		}
	case met.back, !found.OutOfSight() && found.HurtsReplies(x.Sites):
		return repliesMayCross
	case met.crossed, x.AtHop && at && ofEnds && m.mayHurtNow(found, x.sitesOf(s)), s.WholeWay && !ofEnds && !met.checked && !affected.AtHosts(found):
		return mayCross
	case x.AtHop:
	case x.Prefix.IsValid() && hurts, m.failsIn(found, x.Prefix), m.mayHurtNow(found, x.sitesOf(s)):
		return mayCross
	}
	return apart
}

// unwatched refuses a subject that only sites which are behind measure, or that no recent probe has got through to.
func (v *View) unwatched(s api.Subject, x *api.Exposure) error {
	what := cmp.Or(s.Near, s.Far, s.Addr).String()
	switch {
	case s.Near.IsValid() && s.Far.IsValid():
		what = fmt.Sprintf("the link from %v to %v", s.Near, s.Far)
	case x.AtHop:
	case s.ASN != 0:
		what = fmt.Sprint("AS", s.ASN)
	default:
		what = s.Prefix.String()
	}
	if v.allBehind(x.Sites) {
		return api.Errorf(api.Stale, "%s is not watched: only sites that are behind can reach it: %q", what, x.Sites)
	}
	if v.Now.Sub(x.Through) > api.WatchedFor {
		return api.Errorf(api.Stale, "%s is not watched: no probe was seen to get through in the last %v", what, api.WatchedFor)
	}
	return nil
}

func (v *View) allBehind(sites []string) bool {
	behind := v.Answer(v.Now).SitesBehind
	return len(sites) > 0 && !slices.ContainsFunc(sites, func(site string) bool { return !slices.Contains(behind, site) })
}
