package plan

import (
	"net/netip"
	"slices"
	"testing"
)

func TestTheFirstRoundOfASearchTriesTheUsualHosts(t *testing.T) {
	for text, last := range map[string]string{"10.1.0.0/24": "10.1.0.254", "10.1.0.0/23": "10.1.1.254", "10.1.0.0/16": "10.1.255.254"} {
		prefix := netip.MustParsePrefix(text)
		var tried []string
		for n := range HostsPerRound(prefix) {
			tried = append(tried, Candidate(prefix, n).String())
		}
		for _, host := range []string{"10.1.0.1", "10.1.0.2", "10.1.0.3", "10.1.0.5", "10.1.0.10", "10.1.0.100", "10.1.0.129", last} {
			if !slices.Contains(tried, host) {
				t.Errorf("%s: %s is not among %v", prefix, host, tried)
			}
		}
	}
}
