package plan

import (
	"net/netip"
	"reflect"
	"testing"

	"hopscope/internal/model/evidence"
)

func TestPinsSurviveEncodingAndChangeTheVersion(t *testing.T) {
	plain, pinned := Update{Focus: &Focus{}}, Update{Focus: &Focus{Pins: []Pin{
		{Listed: true, Flow: evidence.Flow{Src: netip.MustParseAddr("198.18.0.1"), Dst: netip.MustParseAddr("10.0.0.1"), SrcPort: 61000, DstPort: 443, Proto: evidence.TCP, Class: 184, Size: 1500}},
		{Flow: evidence.Flow{Src: netip.MustParseAddr("2001:db8::1"), Dst: netip.MustParseAddr("2001:db8::2"), SrcPort: 61001, DstPort: 7, Proto: evidence.ICMP, Label: 99}},
	}}}
	if got, err := Decode(Append(nil, pinned)); err != nil || !reflect.DeepEqual(got, pinned) || Digest(pinned) == Digest(plain) {
		t.Errorf("it reads as %+v: %v", got.Focus, err)
	}
}
