package solve

import "hopscope/internal/model/verdict"

// The reasons why a verdict is undetermined. Each has its advice in package report.
const (
	tooWeak      = verdict.TooWeak
	onWayBack    = verdict.OnWayBack
	noDirection  = verdict.NoDirection
	tooWide      = verdict.TooWide
	hopsDisagree = verdict.HopsDisagree
	pathsUnsure  = verdict.PathsUnsure
	mayBeLimit   = verdict.MayBeLimit
	mayBeEnds    = verdict.MayBeEnds
	silentLast   = verdict.SilentLast
	loneTarget   = verdict.LoneTarget
	lastRouter   = verdict.LastRouter
	wholeSite    = verdict.WholeSite
	oneAgent     = verdict.OneAgent
	deadEnd      = verdict.DeadEnd
	drained      = verdict.Drained
	unprobed     = verdict.Unprobed
	unproven     = verdict.Unproven
	refuted      = verdict.Refuted
)
