package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// The headers that carry a Sender. An Ack comes with HeaderClock too, which is then cluster time.
const (
	HeaderClock     = "Hopscope-Clock"
	HeaderPlan      = "Hopscope-Plan"
	HeaderBacklog   = "Hopscope-Backlog"
	HeaderNotBefore = "Hopscope-Not-Before"
	HeaderVersion   = "Hopscope-Version"
)

// plainVersion takes an odd version for none, since to refuse the batch would lose evidence.
func plainVersion(text string) string {
	const longest, allowed = 64, "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz_.+~:-"
	if len(text) > longest || strings.TrimLeft(text, allowed) != "" {
		return ""
	}
	return text
}

// NotYetHeard is the NotBefore of an agent that has had no answer yet.
const NotYetHeard clock.Time = 1

// Sender is what an agent says about itself with each attempt to send a batch.
type Sender struct {
	// Clock is the agent's clock as the request leaves.
	Clock clock.Time
	// NotBefore, unless it is 0, is the cluster time of the last Ack plus the time since it came.
	// No delay can make it too late, so with it no evidence is taken for newer than it is.
	NotBefore clock.Time
	// Have is the plan that the agent holds. If nil, the Ack carries no plan.
	// Leave it nil for a batch from an earlier incarnation.
	Have *plan.Versions
	// Backlog marks a batch that newer ones have overtaken. It is throttled first.
	Backlog bool
	// Version is that of the agent's program.
	Version string
}

// SetHeaders writes s into a request's headers.
func (s Sender) SetHeaders(h http.Header) {
	SetTime(h, HeaderClock, s.Clock)
	if s.NotBefore != 0 {
		SetTime(h, HeaderNotBefore, s.NotBefore)
	}
	if s.Have != nil {
		h.Set(HeaderPlan, fmt.Sprintf("%d,%d,%d", s.Have.Assignment, s.Have.Coverage, s.Have.Focus))
	}
	if s.Backlog {
		h.Set(HeaderBacklog, "1")
	}
	if s.Version != "" {
		h.Set(HeaderVersion, s.Version)
	}
}

// SetTime writes a header that holds a time.
func SetTime(h http.Header, name string, t clock.Time) { h.Set(name, strconv.FormatInt(int64(t), 10)) }

// TimeOf reads what SetTime wrote, or 0 if the header is absent.
func TimeOf(h http.Header, name string) (clock.Time, error) {
	nanos, err := strconv.ParseInt(cmp.Or(h.Get(name), "0"), 10, 64)
	if err != nil || nanos < 0 || clock.Time(nanos) >= evidence.MaxTime {
		return 0, Errorf(Invalid, "%s must be nanoseconds since 1970", name)
	}
	return clock.Time(nanos), nil
}

// ParseSender reads what SetHeaders wrote. Every header is optional.
func ParseSender(h http.Header) (s Sender, err error) {
	s.Backlog, s.Version = h.Get(HeaderBacklog) != "", plainVersion(h.Get(HeaderVersion))
	if s.Clock, err = TimeOf(h, HeaderClock); err != nil {
		return s, err
	}
	if s.NotBefore, err = TimeOf(h, HeaderNotBefore); err != nil {
		return s, err
	}
	text := h.Get(HeaderPlan)
	if text == "" {
		return s, nil
	}
	s.Have = new(plan.Versions)
	for _, version := range []*uint64{&s.Have.Assignment, &s.Have.Coverage, &s.Have.Focus} {
		var field string
		field, text, _ = strings.Cut(text, ",")
		if *version, err = strconv.ParseUint(field, 10, 64); err != nil {
			return s, Errorf(Invalid, "%s must be three numbers with commas between", HeaderPlan)
		}
	}
	return s, nil
}

// HeaderHome may come with an Ack. It has the address of another node, which holds the agent's plan and so serves it for less.
const HeaderHome = "Hopscope-Home"

// HeaderThin comes with an Ack from an overloaded node. It holds the share of its steady probes that the agent should leave unsent.
const HeaderThin = "Hopscope-Thin"

// MaxThin leaves enough probes to see a fault on a busy link.
const MaxThin = 0.9

// SetThin writes HeaderThin, unless the share is 0.
func SetThin(h http.Header, share float64) {
	if share > 0 {
		h.Set(HeaderThin, strconv.FormatFloat(share, 'f', 3, 64))
	}
}

// ThinOf reads what SetThin wrote. Anything else is 0.
func ThinOf(h http.Header) float64 {
	if share, err := strconv.ParseFloat(cmp.Or(h.Get(HeaderThin), "0"), 64); err == nil && share > 0 {
		return min(share, MaxThin)
	}
	return 0
}

// Ack says that a batch is on a majority of disks and is counted once.
type Ack struct {
	// Duplicate means that an earlier attempt had already saved it.
	Duplicate bool
	Plan      plan.Update
}

const (
	ackSaved byte = iota + 1
	ackDuplicate
)

// Append encodes the ack onto dst: a byte, then the plan in its own encoding.
func (a Ack) Append(dst []byte) []byte {
	kind := ackSaved
	if a.Duplicate {
		kind = ackDuplicate
	}
	return plan.Append(append(dst, kind), a.Plan)
}

// UnmarshalBinary reads what Append wrote.
func (a *Ack) UnmarshalBinary(data []byte) (err error) {
	if len(data) == 0 || data[0] != ackSaved && data[0] != ackDuplicate {
		return errors.New("not an acknowledgement")
	}
	a.Duplicate = data[0] == ackDuplicate
	a.Plan, err = plan.Decode(data[1:])
	return err
}
