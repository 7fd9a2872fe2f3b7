package api

import (
	"net/netip"
	"testing"
)

func TestATraceMayAimOnlyBeyondTheAgentsLink(t *testing.T) {
	for text, valid := range map[string]bool{
		"198.19.0.1/32": true, "10.0.0.0/8": true, "2001:db8::/48": true, "0.0.0.0/0": false, "127.0.0.1/32": false, "126.0.0.0/7": false,
		"168.0.0.0/7": false, "224.0.0.1/32": false, "::1/128": false, "fe80::1/128": false, "::ffff:198.19.0.1/128": false,
	} {
		if err := (&TraceOrder{Target: netip.MustParsePrefix(text), Lasts: DefaultTraceTime}).Validate(); (err == nil) != valid {
			t.Errorf("%s: %v", text, err)
		}
	}
}
