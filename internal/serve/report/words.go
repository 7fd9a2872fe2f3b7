package report

import (
	"fmt"
	"math"
	"slices"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

// Meaning says what a verdict does and does not claim.
func Meaning(v *verdict.Verdict) string {
	switch {
	case StageOf(v) == Closed:
		return "This is no longer followed, and no repair was seen: " + Reason(v) + "."
	case v.KeepsPlace() && v.State == verdict.Undetermined:
		return "The fault was named here until " + Time(v.LastNamed.At) + ". No repair has been seen: " + v.Reason + "."
	case StageOf(v) == Unseen:
		return "The harm had no name, and no repair has been seen: " + v.Reason + "."
	case v.State == verdict.Undetermined:
		return "Something is wrong, but the evidence names no culprit: " + v.Reason + "."
	case v.State == verdict.Cleared:
		return "Fresh probes show that this fault is over."
	case v.Scope == verdict.ScopeReturnPath:
		return "Replies suffer on a way back that no agent can trace, so no link is named."
	case v.Scope == verdict.ScopeDestination:
		return "The fault lies beyond the last router, so no transit link is to blame."
	case bothWays(v.Links):
		return "The fault is on this link, in one direction or in both."
	case v.Scope == verdict.ScopeSegment:
		return "The fault is on at least one of these links, and no probe can tell them apart."
	case v.Scope == verdict.ScopeRouter:
		return "Traffic that this router forwards suffers on several of its links."
	case len(v.ASNs) > 1:
		return "The link is a border, so either network may hold the fault. The arrow is the direction that suffers."
	}
	return "The arrow is the direction that suffers."
}

// OldAfter is the age beyond which a verdict's loss or delay is no longer given as current.
const OldAfter = 30 * time.Second

// Impact says how much traffic a verdict concerns, or returns "" if that is not known.
func Impact(v *verdict.Verdict) string {
	if v.Impact == nil {
		return ""
	}
	text := fmt.Sprintf("%s of traffic, from %s to %s", Hurt(v.Impact),
		Plural(v.Impact.Sites, "site", "sites"), Plural(v.Impact.Prefixes, "prefix", "prefixes"))
	if v.Impact.Sample {
		text += " (a sample: there may be far more)"
	}
	return text
}

// Hurt gives the share of traffic that a fault hurts. It is 0 where no flow that stands for traffic is traced across the place, which does not show that none crosses.
func Hurt(impact *verdict.Impact) string {
	if impact.TrafficShare == 0 {
		return "an unknown share"
	}
	return Traffic(impact.TrafficShare)
}

// Reach counts all that an incident has hurt.
func Reach(r *api.Reach) string {
	text := fmt.Sprintf("traffic from %s to %s", Plural(len(r.Sites), "site", "sites"), Plural(r.Prefixes, "prefix", "prefixes"))
	if r.Measured < r.Prefixes {
		text += ", of which " + Count(r.Prefixes-r.Measured) + " by the map alone"
	}
	if r.Sample {
		text += "; that is a sample of what probes met, and there may be far more"
	} else if !r.Whole {
		text += "; there may be more that no trace shows"
	}
	return text
}

// Began gives the time at which a verdict's fault began.
func Began(v *verdict.Verdict) string {
	if v.SinceUnknown && v.Began() == v.Since {
		return "about " + Time(v.Since) + " or earlier"
	}
	return Time(v.Began())
}

// Lasted says how long a cleared verdict's fault went on, or returns "".
func Lasted(v *verdict.Verdict) string {
	if v.State != verdict.Cleared || v.Ended == 0 {
		return ""
	}
	return Duration(v.Ended.Sub(v.Began()))
}

// Spell gives one stretch of a recurring fault.
func Spell(s verdict.Spell) string {
	if s.To == 0 {
		return Time(s.From) + ", and going on"
	}
	return Time(s.From) + ", for " + Duration(s.To.Sub(s.From))
}

// Bounds gives the range in which the loss or delay lies. It is measured on round trips, which may pass a router twice.
func Bounds(v *verdict.Verdict) string {
	passes := 1.0
	if Kept(v).Scope == verdict.ScopeRouter {
		passes = 2
	}
	if v.Symptom == verdict.Delay {
		return fmt.Sprintf("%.1f to %.1f ms", v.Evidence.Low/passes, v.Evidence.High)
	}
	return fmt.Sprintf("%.1f%% to %.1f%%", 100*(1-math.Pow(1-v.Evidence.Low, 1/passes)), 100*v.Evidence.High)
}

// Harm is what befalls a bad probe.
func Harm(s verdict.Symptom) string {
	if s == verdict.Delay {
		return "slow"
	}
	return "lost"
}

// Rival names an explanation that lost.
func Rival(r verdict.Rival) string {
	if r.Scope == "" {
		return r.What
	}
	return "a fault " + Place(r.Place)
}

// Rivals returns the explanations that lost, less those that would read the same as the verdict or an earlier one.
// The solver tells apart places, such as one link by way of different routers, that have one name here.
func Rivals(v *verdict.Verdict) []verdict.Rival {
	said := map[string]bool{Rival(verdict.Rival{Place: v.Place}): true}
	return slices.DeleteFunc(slices.Clone(v.Evidence.Rivals), func(r verdict.Rival) bool {
		again := said[Rival(r)]
		said[Rival(r)] = true
		return again
	})
}
