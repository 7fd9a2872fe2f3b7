package verdict

// The reasons why a verdict is undetermined. Each is a clause, to follow a colon.
const (
	TooWeak      = "the harm is too slight or too brief to place yet"
	OnWayBack    = "replies suffer on a way back that no trace shows"
	NoDirection  = "probes across the suspect suffer, but the fault may be on their way back"
	TooWide      = "the same flows cross all the suspects, whose routers answer too little to tell them apart"
	HopsDisagree = "the replies of the suspect's own routers do not bear it out yet"
	PathsUnsure  = "paths near the suspect have changed or have missing hops, and are being traced again"
	MayBeLimit   = "the loss may be a limit on probes, which ordinary traffic does not meet"
	UnlikeALimit = "the loss began on flows that were well and has not followed their load, so it is unlikely to be a limit on probes"
	MayBeEnds    = "no probe tells the suspected links from the hosts at the ends of their paths"
	SilentLast   = "the last router before the targets does not answer, so nothing tells its link from them"
	LoneTarget   = "one target suffers, and no other flow shows whether the way to it is well"
	LastRouter   = "all targets behind one router suffer, and a fault in it would look the same as a fault in them"
	WholeSite    = "all probes from one site suffer, even those to its own gateway"
	OneAgent     = "only one agent sees the harm, though others probe the same place"
	Drained      = "no traffic crosses the place any more, so nothing shows whether it has been repaired"
	Unwatched    = "the agents that watched the place have stopped reporting, so nothing shows whether it has been repaired"
	Unprobed     = "nothing probes the place any more, so nothing shows whether it has been repaired"
	Unproven     = "too few probes have crossed the place lately to show whether it has been repaired"
	Refuted      = "the flows still suffer, but the place that was named no longer explains it"
	Rerouted     = "round trips rose as routes changed, so this may only be a longer way"
	MayBeEcho    = "it began with faults that are named, and may be only the replies that cross them"
	BesideFaults = "it began with faults that are named, but may well be one more, and not just the replies that cross them"
	Disputed     = "two copies of inference have differed, so what either found is in doubt"
	Restarted    = "inference was restarted, and has yet to measure this fault again"
)
