package evidence

import (
	"fmt"
	"strings"
)

// A vantage is an agent and one of its ways out. Each egress reports as an agent of its own in the same site,
// named as in "ams-1 via transit-b". The agent's own name stands for the way that traffic takes.

const (
	via Joiner = " via "
	// Origin names a site's traffic by one egress. A site's name may hold any word, but no control character.
	Origin Joiner = "\x1f"
)

// MaxEgresses is the most that one agent may probe by.
const MaxEgresses = 8

// A Joiner puts an egress after the name of an agent or a site, which may not hold the Joiner itself.
type Joiner string

// Join leaves the name alone if there is no egress.
func (j Joiner) Join(name, egress string) string {
	if egress == "" {
		return name
	}
	return name + string(j) + egress
}

// Split undoes Join.
func (j Joiner) Split(joined string) (name, egress string) {
	name, egress, _ = strings.Cut(joined, string(j))
	return name, egress
}

// Vantage returns the name under which an agent reports its probes by an egress.
func Vantage(agent, egress string) string { return via.Join(agent, egress) }

// SplitVantage undoes Vantage.
func SplitVantage(name string) (agent, egress string) { return via.Split(name) }

// IsEgress reports whether a vantage's probes are bound to an egress. They then stand for no traffic.
func IsEgress(name string) bool {
	_, egress := SplitVantage(name)
	return egress != ""
}

// ValidateVantage checks that SplitVantage would give both names back.
func ValidateVantage(agent, egress string) error {
	name := Vantage(agent, egress)
	if a, _ := SplitVantage(name); a != agent {
		return fmt.Errorf("an agent's name may not hold the word %q, which marks an egress: %q", strings.TrimSpace(string(via)), agent)
	}
	return ValidateName("the name of the agent and its egress", name)
}
