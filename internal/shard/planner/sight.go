package planner

// SecondsToSee is the mean time in which so many probes a second across a link would show a 3% loss.
func SecondsToSee(rate float64) float64 { return pipelineSeconds + probesToSee/rate }
