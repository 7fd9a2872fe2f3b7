package api

import (
	"net/netip"
	"slices"
	"time"
)

// The paths of a trace on demand. Operators use the first, nodes the second and agents the third.
const (
	PathTraces       = "/v1/traces"
	PathTraceOrders  = PathTraces + "/orders"
	PathTraceResults = PathTraces + "/results/"
)

// HeaderTrace carries a TraceOrder, as JSON, beside an Ack.
const HeaderTrace = "Hopscope-Trace"

const (
	// DefaultTraceTime is as long as a person waits for a page.
	DefaultTraceTime = 30 * time.Second
	// MaxTraceTime is the default of a trace from the local host.
	MaxTraceTime = 5 * time.Minute
	// TraceGrace is the time for an order to reach its agent, and the result to come back.
	TraceGrace = 10 * time.Second
)

// TraceRequest asks for an agent at a site to map an address or prefix now.
type TraceRequest struct {
	Site   string `json:"site"`
	Target string `json:"target"`
	// After TimeoutS the agent gives what it has found.
	TimeoutS float64 `json:"timeout_s,omitempty"`
}

// TraceOrder is a request as its agent gets it.
type TraceOrder struct {
	ID     string        `json:"id"`
	Agent  string        `json:"agent,omitempty"`
	Target netip.Prefix  `json:"target"`
	Lasts  time.Duration `json:"lasts_ns"`
}

// local prefixes can lie within one that starts at an ordinary address.
var local = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("169.254.0.0/16")}

// Validate keeps a trace off an agent's own host and link, and within its time.
func (o *TraceOrder) Validate() error {
	if addr := o.Target.Masked().Addr(); !addr.IsGlobalUnicast() || addr.Is4In6() || slices.ContainsFunc(local, o.Target.Overlaps) {
		return Errorf(Invalid, "the target %s is not one that a router would forward to", o.Target)
	}
	if o.Lasts < time.Second || o.Lasts > MaxTraceTime {
		return Errorf(Invalid, "a trace from a site may take from 1 s to %v", MaxTraceTime)
	}
	return nil
}

// Trace is what an agent adds to the fields of `hopscope trace --json`.
type Trace struct {
	Site    string `json:"site"`
	Agent   string `json:"agent"`
	Picture string `json:"picture"`
}
