package api

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/url"
	"strconv"
	"strings"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/names"
	"hopscope/internal/model/series"
	"hopscope/internal/model/verdict"
)

// These answer with a Series, RouteChanges and a Report.
const (
	PathSeries       = "/v1/series"
	PathRouteChanges = "/v1/route-changes"
	PathReport       = "/v1/report"
)

// Period is the time from From up to To. Step may be 0, for whatever suits it.
type Period struct {
	From, To clock.Time
	Step     time.Duration
	// MayLag is for a reader who would rather lack the last seconds than wait for a slow disk.
	MayLag bool
}

// ParsePeriod reads the parameters from, to and step. By default it is so long, and ends now.
func ParsePeriod(values url.Values, now clock.Time, usual time.Duration) (p Period, err error) {
	if p.To, err = ParseTime(cmp.Or(values.Get("to"), "0s"), now); err != nil {
		return p, fmt.Errorf("the to parameter: %w", err)
	}
	if p.From = max(p.To.Add(-usual), 0); values.Get("from") != "" {
		if p.From, err = ParseTime(values.Get("from"), now); err != nil {
			return p, fmt.Errorf("the from parameter: %w", err)
		}
	}
	if text := values.Get("step"); text != "" {
		if p.Step = cmp.Or(parseSpan(text), parseSpan(text+"s")); p.Step <= 0 {
			return p, fmt.Errorf("the step parameter: %q is not a length of time, such as 60, 5m or 1d", text)
		}
	}
	if p.From >= p.To {
		return p, errors.New("from must be before to")
	}
	return p, nil
}

// parseSpan returns 0 for anything but a duration or a number of days, of up to ten years.
func parseSpan(text string) time.Duration {
	scale := time.Duration(1)
	if days, isDays := strings.CutSuffix(text, "d"); isDays {
		text, scale = days+"h", 24
	}
	if d, err := time.ParseDuration(text); err == nil && d > 0 && d <= 3660*24*time.Hour/scale {
		return d * scale
	}
	return 0
}

// ParseTime reads RFC 3339, a date or time in UTC, Unix seconds, or how long before now.
func ParseTime(text string, now clock.Time) (clock.Time, error) {
	const year2200 = 7258118400
	seconds := math.NaN()
	if ago := parseSpan(text); ago > 0 || text == "0s" {
		return max(now.Add(-ago), 0), nil
	} else if n, err := strconv.ParseFloat(text, 64); err == nil && (n < 1e3 || n >= 1e8) { // Four to eight digits are meant as a date.
		seconds = n
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly, "20060102"} {
		if t, err := time.Parse(layout, text); err == nil {
			seconds = float64(t.Unix()) + float64(t.Nanosecond())/1e9
		}
	}
	if seconds >= 0 && seconds <= year2200 {
		return clock.FromSeconds(seconds), nil
	}
	return 0, fmt.Errorf("%q is not a time from 1970 to 2200, such as 2027-01-05T03:10:00Z, 2027-01-05, or 6h for so long ago", text)
}

// Series is the probes of one link, prefix, site or network over time.
type Series struct {
	// From, To and StepS are those asked for, widened to what is stored.
	From  clock.Time `json:"from"`
	To    clock.Time `json:"to"`
	StepS int64      `json:"step_s"`
	// Points has none for a step in which nothing was sent.
	Points []Point `json:"points"`
}

// Point sums the probes of the step that starts at Time.
type Point struct {
	Time clock.Time `json:"time"`
	Sent uint64     `json:"sent"`
	Lost uint64     `json:"lost"`
	// RTTMs is the mean round trip, and AddedMs how far that was above the flows' usual. Both are null if nothing came back.
	RTTMs   *float64 `json:"rtt_ms"`
	AddedMs *float64 `json:"added_ms"`
	// LostAnywhere is set for a network, whose Lost and AddedMs hold only what verdicts have placed in it.
	LostAnywhere *uint64 `json:"lost_anywhere,omitempty"`
}

// RouteChanges is one page of them, newest first.
type RouteChanges struct {
	Changes []series.RouteChange `json:"changes"`
	Next    int                  `json:"next_offset,omitempty"`
}

// Report is the harm that was placed in one network in a period.
type Report struct {
	ASN     uint32     `json:"asn"`
	Network string     `json:"network,omitempty"`
	From    clock.Time `json:"from"`
	To      clock.Time `json:"to"`
	// WatchedMinutes is the time in which some probe across the network was answered, or it was seen to do harm.
	WatchedMinutes float64 `json:"watched_minutes"`
	// Minutes is the time in which any of the incidents did harm. The others count only some of them.
	Minutes float64 `json:"minutes"`
	// InsideMinutes leaves out those at a border, and UnplannedMinutes those in a maintenance window.
	InsideMinutes    float64    `json:"inside_minutes"`
	UnplannedMinutes float64    `json:"unplanned_minutes"`
	Incidents        []Incident `json:"incidents"`
	// Names has those of its addresses that the operator has listed.
	Names names.Table `json:"names,omitempty"`
}

// Incident is one spell of harm under a verdict, cut to a report's period.
type Incident struct {
	// Unplanned are its parts outside maintenance windows.
	Unplanned []verdict.Spell `json:"-"`
	verdict.Spell
	Minutes float64 `json:"minutes"`
	// End is repaired, ongoing, or unseen if the harm was last measured at To and no repair was.
	End string `json:"end"`
	// Verdict is the last version that named the network, with the last evidence.
	Verdict verdict.Verdict `json:"verdict"`
}
