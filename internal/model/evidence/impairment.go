package evidence

import "strings"

// Impairment is the set of reasons why an agent cannot measure what it was asked to.
// Its results are still true, but their silence about a fault shows nothing.
type Impairment uint8

// The reasons.
const (
	// Stalled agents do not get to run for most of the time.
	Stalled Impairment = 1 << iota
	// Overrun agents leave many probes out, because their host drops packets before they are read.
	Overrun
	// CannotSend means that the host refuses many probes.
	CannotSend
	// NoIPv4Route and NoIPv6Route mean that the host has lost its route to targets of that version.
	NoIPv4Route
	NoIPv6Route
)

var impairmentTexts = [...]string{
	"the agent is stalled for most of the time",
	"the host drops packets before the agent reads them",
	"the host refuses to send probes",
	"the host has lost its IPv4 route",
	"the host has lost its IPv6 route",
}

// String gives the reasons as a clause, or "" if there are none.
func (i Impairment) String() string {
	var texts []string
	for bit, text := range impairmentTexts {
		if i>>bit&1 != 0 {
			texts = append(texts, text)
		}
	}
	if i>>len(impairmentTexts) != 0 {
		texts = append(texts, "the agent gives a reason that this release does not know")
	}
	return strings.Join(texts, ", and ")
}
