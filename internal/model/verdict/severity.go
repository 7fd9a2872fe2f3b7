package verdict

import (
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

// Severity says how loudly a verdict calls for attention.
type Severity string

// The severities. Info is only shown, and raises no alert.
const (
	Info     Severity = "info"
	Warning  Severity = "warning"
	Critical Severity = "critical"
)

const (
	// namedShare is the least traffic for which a named place pages: the least for which a name is promised.
	namedShare = 1e-4
	// Harm with no name gives on-call less to act on, so it must be larger, and plain to users.
	unnamedShare, unnamedLoss, unnamedDelayMs = 0.01, 0.01, 20
	// Harm with no name waits this long after it began, and after it was shown. Most gets
	// a name by then, and only a named fault can be routed or silenced by its network.
	nameAfterOnset, nameAfterShown = 20 * time.Second, 3 * time.Second
	// A policer that only probes meet is mostly told within this.
	limitAfterOnset = time.Minute
	// Hosts are switched off all the time, whatever their prefixes carry. Only so many at once are an outage.
	manyHosts, manyHostsShare = 10, 0.05
)

// Rank is higher for the louder.
func (s Severity) Rank() int { return max(0, slices.Index([]Severity{Info, Warning, Critical}, s)) }

// Above reports whether s is the louder.
func (s Severity) Above(other Severity) bool { return s.Rank() > other.Rank() }

// Graded returns the verdict's severity. One stored before there were any is graded now.
func (v *Verdict) Graded() Severity {
	if v.Severity == "" {
		return v.deserves(v.Watermark)
	}
	return v.Severity
}

// deserves grades the harm as it stands, for a verdict that was first shown at the given time.
func (v *Verdict) deserves(shown clock.Time) Severity {
	hurt := v.Impact
	switch {
	case !v.Open(), hurt == nil && (v.State != Named || v.Scope == ScopeDestination):
		return Info
	case hurt == nil:
		return Critical
	case v.Scope == ScopeDestination:
		if hurt.isOutage() {
			return Critical
		}
	case v.State == Named && hurt.TrafficShare >= namedShare:
		return Critical
	case v.State == Named:
		return Warning
	case v.ReasonCode == MayBeEcho, v.ReasonCode == MayBeLimit && v.Watermark.Sub(v.Since) < limitAfterOnset:
	case hurt.Prefixes > 1 && hurt.TrafficShare >= unnamedShare && (v.Loss >= unnamedLoss || v.AddedDelayMs >= unnamedDelayMs) &&
		v.Watermark.Sub(v.Since) >= nameAfterOnset && v.Watermark.Sub(shown) >= nameAfterShown:
		return Critical
	}
	return Info
}
