package report

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/verdict"
)

func TestAnIPv6FlowIsGivenWithItsLabel(t *testing.T) {
	f := verdict.FlowEvidence{Proto: "tcp", Src: netip.MustParseAddrPort("[2001:db8::1]:40000"), Dst: netip.MustParseAddrPort("[2001:db8::2]:443"), Label: 0xabcde}
	if got := Flow(f); got != "tcp [2001:db8::1]:40000 -> [2001:db8::2]:443 flow label 0xabcde" {
		t.Error(got)
	}
}
