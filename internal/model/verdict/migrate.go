package verdict

import "strings"

// earlierReasons holds how each sentence began that releases without codes stored.
var earlierReasons = map[string]ReasonCode{
	"the harm is":                              TooWeak,
	"replies suffer on":                        OnWayBack,
	"probes across the":                        NoDirection,
	"the same flows":                           TooWide,
	"the replies of":                           HopsDisagree,
	"paths near the":                           PathsUnsure,
	"the loss may":                             MayBeLimit,
	"the loss began":                           UnlikeALimit,
	"no probe tells":                           MayBeEnds,
	"the last router":                          SilentLast,
	"one target suffers,":                      LoneTarget,
	"all targets behind":                       LastRouter,
	"all probes from":                          WholeSite,
	"only one agent":                           OneAgent,
	"flows end at":                             DeadEnd,
	"no traffic crosses":                       Drained,
	"the agents that":                          Unwatched,
	"nothing probes the":                       Unprobed,
	"too few probes":                           Unproven,
	"the flows still":                          Refuted,
	"round trips rose":                         Rerouted,
	"it began with faults that are named, and": MayBeEcho,
	"it began with faults that are named, but": BesideFaults,
	"two copies of":                            Disputed,
	"inference was restarted,":                 Restarted,
}

// Migrate gives a verdict that an earlier release stored the code of its reason.
func (v *Verdict) Migrate() {
	if v.ReasonCode != "" || v.Reason == "" {
		return
	}
	for start, code := range earlierReasons {
		if strings.HasPrefix(v.Reason, start) {
			v.ReasonCode = code
		}
	}
}
