package report

import (
	"cmp"

	"hopscope/internal/model/verdict"
)

var advice = map[verdict.ReasonCode]string{
	verdict.TooWeak:      "Leave it a minute, as more probes are on their way. If it comes and goes, look for congestion on the suspected link.",
	verdict.OnWayBack:    "Trace toward the affected sites from a looking glass near the affected prefixes, or announce the sites through another upstream and see if it stops.",
	verdict.NoDirection:  "Check the suspected link's counters in both directions, or ask its operator to. Steer round it if users suffer: if the harm stays, it is on the way back.",
	verdict.Placed:       "Ask the operators of the stretch to check the drops on each of its links.",
	verdict.TooWide:      "Ask the operators of the suspected links, as a question, to check their drops. An agent that enters that stretch part of the way along would narrow it.",
	verdict.HopsDisagree: "Call no one on this evidence. If it lasts, run mtr with the ports of a sampled flow and see from which hop the harm goes on to the end.",
	verdict.PathsUnsure:  "Leave it a minute for the new traces. Meanwhile look for a route change or maintenance at the time that it began.",
	verdict.MayBeLimit:   "See whether real traffic on this path retransmits more. If it does not, ask the operator whether the link polices probes.",
	verdict.MayBeEnds:    "Ping other hosts in the affected prefixes, from a host that runs no agent. If they are well, the fault is in the targets or the agents' hosts.",
	verdict.SilentLast:   "Ping other hosts in the affected prefixes. If they suffer too, ask their operator to check the last router and the link into it.",
	verdict.LoneTarget:   "Ping another host in the prefix. If that answers, list it as the target; if not, call the destination's operator.",
	verdict.LastRouter:   "Ask the operator of the affected prefixes to check their last router, and the switches and power behind it.",
	verdict.WholeSite:    "Check the agents' hosts, the switch and the gateway at that site before calling any provider.",
	verdict.OneAgent:     "Check that agent's host and its program before calling any provider. If they are well, test the place from that host's own address.",
	verdict.UnlikeALimit: "Treat it as a fault. See whether real traffic on this path retransmits more, and ask the operators of the suspects to check them.",
	verdict.DeadEnd:      "Check that router's branches, and first any that has just been added or put back.",
	verdict.Drained:      "Have the link's operator confirm a repair before routes move back onto it.",
	verdict.Unwatched:    "Bring back the agents that Health shows as silent. Until then take the fault to be still there.",
	verdict.Unprobed:     "See whether its targets were unlisted or forbidden, or its agents stopped. Take the fault to be still there: with no probes, this stops paging after 10 minutes, and stays listed.",
	verdict.Unproven:     "Leave it a minute, as more probes are on their way. Until then take the fault to be still there.",
	verdict.Refuted:      "Tell the network that you called that its link may be sound, and keep the ticket open. The search has started again.",
	verdict.Rerouted:     "Look for a route change toward the affected prefixes, or back from them, at the time that it began.",
	verdict.MayBeEcho:    "Deal with the named faults first. If this outlasts them it is a fault of its own, and pages if it is large.",
	verdict.BesideFaults: "Deal with the named faults first, and steer replies off those links too. If this stays, trace toward the affected sites from a looking glass near the affected prefixes.",
	verdict.Disputed:     "Leave it a minute, while a third copy decides. `hopscope cluster shards` shows which shard differed.",
	verdict.Covered:      "Deal with the other fault first. Until then take this one to be still there.",
	verdict.Merged:       "Follow the verdict that took it in.",
	verdict.ClosedByHand: "Nothing is left to do. If the fault is still there and traffic meets it, it gets a new verdict.",
	verdict.Expired:      "Have the place's operator confirm a repair before traffic goes back to it.",
	verdict.NoFault:      "Close any ticket that you opened for it.",
	verdict.LongerRoute:  "If the new route should not be this slow, ask its operator. Hopscope will not report this delay again.",
	verdict.Retesting:    "Leave it a minute, and keep any ticket open. Until then take the fault to be where it was last named.",
	verdict.LinksAlike:   "Waiting will not name it. Ask the operator of the suspected link to check it and each link beside it, member by member.",
	verdict.Restarted:    "Check on Health that the agents that saw it are running. It is named again or cleared within a few minutes.",
}

// Advice says what to do about an undetermined verdict.
func Advice(v *verdict.Verdict) string {
	if v.State != verdict.Undetermined {
		return ""
	}
	next := cmp.Or(advice[v.ReasonCode], adviceBySuspect(v))
	if v.Open() && v.Unconfirmed {
		next += " It stays listed until probes show the place again, a day has passed, or you run: hopscope close " + v.ID
	}
	return next
}

// NextSteps gives an undetermined verdict's suspects and advice as sentences, since the advice speaks of the suspects.
func NextSteps(v *verdict.Verdict) (steps []string) {
	if v.State != verdict.Undetermined {
		return nil
	}
	if suspects := Suspects(v); suspects != "" && Kept(v) == v {
		steps = append(steps, "Suspected: "+suspects+".")
	}
	return append(steps, "Next: "+Advice(v))
}

// adviceBySuspect serves verdicts that an older release stored, with reasons of its own.
func adviceBySuspect(v *verdict.Verdict) string {
	var suspect verdict.Place
	if len(v.Candidates) > 0 {
		suspect = v.Candidates[0]
	}
	switch {
	case Outdated(v):
		return "Check whether routes have left this path. If so, have it confirmed healthy before traffic moves back."
	case suspect.Scope == verdict.ScopeDestination:
		return advice[verdict.LoneTarget]
	case len(suspect.Sites) == 1 && len(suspect.Links)+len(suspect.Routers)+len(suspect.Prefixes) == 0:
		return "Check the agents' hosts, the gateway and the uplinks at " + suspect.Sites[0] + "."
	case suspect.Scope == verdict.ScopeReturnPath:
		return advice[verdict.OnWayBack]
	case suspect.Scope == verdict.ScopeRouter:
		return "Ask the suspected router's operator, as a question, to check its drops and its onward links. Steer round it if users suffer."
	case len(suspect.Links)+len(suspect.Routers) > 0:
		return advice[verdict.NoDirection]
	case v.Symptom == verdict.Delay:
		return advice[verdict.Rerouted]
	}
	return "Look up an affected prefix to see which upstream its lossy flows share, and steer round that if users suffer."
}
