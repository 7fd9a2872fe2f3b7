package incident

import (
	"cmp"
	"slices"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

// migrate gives a record to a verdict of a release that kept none. Its witnesses are the flows that its evidence lists.
// Where that has none, each link gives a stretch on which to find some.
func migrate(v *verdict.Verdict) {
	const usualLate, echoShare = 0.03, 0.25
	if len(v.Candidates) == 1 && v.LastNamed == nil && (v.OutOfSight() || v.ReasonCode == verdict.Restarted || v.ReasonCode == verdict.Unproven) {
		v.LastNamed = &verdict.LastNamed{Place: v.Candidates[0], At: max(v.Measured, v.Since)}
	}
	place := v.Place
	if v.LastNamed != nil {
		place = v.LastNamed.Place
	}
	g := verdict.Group{Placed: len(place.Links) > 0 || place.Scope == verdict.ScopeDestination, Rate: max(v.Loss, leastLoss), Share: 1}
	if g.Baseline = min(usualLoss, g.Rate/3); v.Symptom == verdict.Delay {
		g.Baseline, g.Rate, g.AddedMs = usualLate, 1, max(v.AddedDelayMs, leastDelayMs)
	}
	links := place.Links
	for i := 0; !g.Placed && i < len(v.Candidates); i++ {
		links = append(slices.Clip(links), v.Candidates[i].Links...)
	}
	v.Record = &verdict.Record{Version: verdict.RecordVersion, Revised: v.Watermark}
	if v.Recurrences > 0 {
		v.Record.PauseS = 1
	}
	if listed := listedFlows(v.Evidence, links, &g); len(listed) > 0 {
		if g.Witnesses = listed; !g.Placed {
			g.Share = echoShare
		}
		v.Record.Groups = []verdict.Group{g}
		return
	}
	for i, l := range links {
		// A link that is listed both ways is traced in the direction that comes first.
		mirrors := slices.Contains(links[:i], verdict.Link{Near: l.Far, Far: l.Near, HiddenHops: l.HiddenHops})
		if !mirrors && len(v.Record.Groups) < mostGroups {
			path := slices.Concat(verdict.Hops{l.Near}, make(verdict.Hops, l.HiddenHops), verdict.Hops{l.Far})
			g.ID, g.Placed, g.Witnesses = uint32(i), true, []verdict.Witness{{Path: path, From: 1, To: len(path)}}
			v.Record.Groups = append(v.Record.Groups, g)
		}
	}
}

// listedFlows makes witnesses of the crossing flows in some evidence. If those are dead and the loss is partial, it tells the group so.
// It returns none for a named link if the flows that suffered there are not listed, or cannot be made again.
func listedFlows(e *verdict.Evidence, links []verdict.Link, g *verdict.Group) (listed []verdict.Witness) {
	if e == nil {
		return nil
	}
	dead := func(f verdict.FlowEvidence) bool { return f.Crosses && f.Bad >= 4 && 10*f.Bad >= 9*f.Sent }
	someDead := g.AddedMs == 0 && g.Rate < deadRate && slices.ContainsFunc(e.Flows, dead)
	if someDead {
		g.Rate, g.Share = 1, g.Rate
	}
	for _, f := range e.Flows {
		spared := count{float64(f.Sent), float64(f.Bad)}.versus(g.Baseline, g.Baseline+min(g.Rate, deadRate)/2) >= fairlySure
		w := verdict.Witness{Agent: f.Agent, Site: f.Site, Path: f.Path, PathSince: f.PathSince, Suffered: g.Placed && !spared || !g.Placed && f.Bad > 0}
		if someDead {
			// No flow label is listed, and another may pick another member of a bundle.
			w.Suffered = dead(f) && (f.Dst.Addr().Is4() || !g.Placed)
		}
		w.Tuple = verdict.Tuple{Src: f.Src.Addr(), Dst: f.Dst.Addr(), SrcPort: f.Src.Port(), DstPort: f.Dst.Port()}
		for _, proto := range []evidence.Proto{evidence.TCP, evidence.UDP, evidence.ICMP} {
			if proto.String() == f.Proto {
				w.Tuple.Proto = proto
			}
		}
		for _, l := range links {
			if to := slices.Index(f.Path, l.Far) + 1; to > l.HiddenHops+1 {
				w.From, w.To = min(cmp.Or(w.From, to), to-l.HiddenHops-1), max(w.To, to)
			}
		}
		if f.Crosses && (w.To > 0 || len(links) == 0 || !g.Placed) {
			listed = append(listed, w)
		}
	}
	if g.Placed && len(links) > 0 && !slices.ContainsFunc(listed, func(w verdict.Witness) bool { return w.Suffered }) {
		return nil
	}
	return listed
}
