package names

import (
	"net/netip"
	"testing"
)

func TestOnlyAWholeAddressGetsItsName(t *testing.T) {
	addr := netip.MustParseAddr
	table := Table{addr("192.0.2.1"): {"r1", "et-0/0/1"}, addr("2001:db8::1"): {Router: "192.0.2.1"}, addr("2001:db8::"): {Router: "r0"}}
	for text, want := range map[string]string{
		"on 192.0.2.1 -> 192.0.2.10, or 192.0.2.1.": "on 192.0.2.1 (r1 et-0/0/1) -> 192.0.2.10, or 192.0.2.1 (r1 et-0/0/1).",
		"2001:db8:: -> 2001:db8::1: lossy":          "2001:db8:: (r0) -> 2001:db8::1 (192.0.2.1): lossy",
	} {
		if got := table.In([]byte(text)).Annotate(text); got != want {
			t.Errorf("got %q", got)
		}
	}
	const others = "192.0.2.1/32 192.0.2.1:443 [2001:db8::1]:443 2001:db8::/32 host-192.0.2.1 1192.0.2.1"
	if got := table.Annotate(others); got != others {
		t.Errorf("got %q", got)
	}
}
