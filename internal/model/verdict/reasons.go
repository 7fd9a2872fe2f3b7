package verdict

import (
	"maps"
	"slices"
)

// A ReasonCode says why a verdict is undetermined. Codes never change, and programs may rely on them. Their texts may change.
type ReasonCode string

// The harm goes on, and has no name.
const (
	TooWeak      ReasonCode = "too_weak"
	OnWayBack    ReasonCode = "on_way_back"
	NoDirection  ReasonCode = "no_direction"
	TooWide      ReasonCode = "too_wide"
	Placed       ReasonCode = "placed"
	HopsDisagree ReasonCode = "hops_disagree"
	PathsUnsure  ReasonCode = "paths_unsure"
	LinksAlike   ReasonCode = "links_alike"
	MayBeLimit   ReasonCode = "may_be_limit"
	UnlikeALimit ReasonCode = "unlike_a_limit"
	MayBeEnds    ReasonCode = "may_be_ends"
	SilentLast   ReasonCode = "silent_last"
	LoneTarget   ReasonCode = "lone_target"
	LastRouter   ReasonCode = "last_router"
	WholeSite    ReasonCode = "whole_site"
	OneAgent     ReasonCode = "one_agent"
	DeadEnd      ReasonCode = "dead_end"
	Refuted      ReasonCode = "refuted"
	Rerouted     ReasonCode = "rerouted"
	MayBeEcho    ReasonCode = "may_be_echo"
	BesideFaults ReasonCode = "beside_faults"
	Disputed     ReasonCode = "disputed"
	Restarted    ReasonCode = "restarted"
	Retesting    ReasonCode = "retesting"
)

// Nothing shows how the place is now.
const (
	Drained   ReasonCode = "drained"
	Unwatched ReasonCode = "unwatched"
	Unprobed  ReasonCode = "unprobed"
	Covered   ReasonCode = "covered"
	Unproven  ReasonCode = "unproven"
)

// The verdict was closed with no proof of repair.
const (
	Merged       ReasonCode = "merged"
	ClosedByHand ReasonCode = "closed_by_hand"
	Expired      ReasonCode = "expired"
	NoFault      ReasonCode = "no_fault"
	LongerRoute  ReasonCode = "longer_route"
)

// texts are clauses, to follow a colon.
var texts = map[ReasonCode]string{
	TooWeak:      "the harm is too slight or too brief to place yet",
	OnWayBack:    "replies suffer on a way back that no trace shows",
	NoDirection:  "probes across the suspect suffer, but the fault may be on their way back",
	TooWide:      "the same flows cross all the suspects, whose routers answer too little to tell them apart",
	Placed:       "the fault was shown to lie on the suspected stretch, which is too long or too poorly traced to name",
	HopsDisagree: "the replies of the suspect's own routers do not bear it out yet",
	PathsUnsure:  "paths near the suspect have changed or have missing hops, and are being traced again",
	LinksAlike:   "traces cannot tell which link it is: one address there may stand for several links, or a router is silent or sends each packet its own way",
	MayBeLimit:   "the loss may be a limit on probes, which ordinary traffic does not meet",
	UnlikeALimit: "the loss began on flows that were well and has not followed their load, so it is unlikely to be a limit on probes",
	MayBeEnds:    "no probe tells the suspected links from the hosts at the ends of their paths",
	SilentLast:   "the last router before the targets does not answer, so nothing tells its link from them",
	LoneTarget:   "one target suffers, and no other flow shows whether the way to it is well",
	LastRouter:   "all targets behind one router suffer, and a fault in it would look the same as a fault in them",
	WholeSite:    "all probes from one site suffer, even those to its own gateway",
	OneAgent:     "only one agent sees the harm, though others probe the same place",
	DeadEnd:      "flows end at one router, and no trace shows by which of its branches they leave it",
	Drained:      "no traffic crosses the place any more, so nothing shows whether it has been repaired",
	Unwatched:    "the agents that watched the place have stopped reporting, so nothing shows whether it has been repaired",
	Unprobed:     "nothing probes the place any more, so nothing shows whether it has been repaired",
	Unproven:     "too few probes have crossed the place lately, or none did before a delay began, to show whether it has been repaired",
	Refuted:      "the flows still suffer, but the place that was named no longer explains it",
	Rerouted:     "round trips rose as routes changed, so this may only be a longer way",
	MayBeEcho:    "it began with faults that are named, and may be only the replies that cross them",
	BesideFaults: "it began with faults that are named, but may well be one more, and not just the replies that cross them",
	Disputed:     "two copies of inference have differed, so what either found is in doubt",
	Restarted:    "inference was restarted, and has yet to measure this fault again",
	Retesting:    "the flows still suffer, and the place that was named is being tested again",
	Covered:      "another fault hurts every flow across the place, so nothing shows whether this one has been repaired",
	Merged:       "it is part of the fault of another verdict",
	ClosedByHand: "an operator closed it, with no proof of repair",
	Expired:      "nothing has shown whether it was repaired, for a day or since its sites were retired",
	NoFault:      "it proved to be a limit on probes or a sick host, and no fault in the network",
	LongerRoute:  "its flows changed routes as it began, and no probe tells a longer route from a delay on it, so their round trips are now taken as usual",
}

// Text returns the reason in words.
func (c ReasonCode) Text() string { return texts[c] }

// ReasonCodes lists all codes, in order.
func ReasonCodes() []ReasonCode { return slices.Sorted(maps.Keys(texts)) }

// Explain sets the verdict's reason, as a code and in words. An empty code removes it.
func (v *Verdict) Explain(code ReasonCode) { v.ReasonCode, v.Reason = code, code.Text() }
