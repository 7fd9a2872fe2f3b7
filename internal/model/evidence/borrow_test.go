package evidence

import (
	"net/netip"
	"reflect"
	"testing"
)

func TestLoansSurviveEncodingExactlyAndAreNoResults(t *testing.T) {
	const now = 1_800_000_000_123_456_789
	want := Batch{
		ID:    BatchID{Agent: "a", Seq: 1},
		Hello: &Hello{Site: "s", Listens: true, Borrows: []netip.Prefix{netip.MustParsePrefix("2001:db8::/32")}},
		Loans: []LoanRecord{{ID: 9, Refused: true}, {ID: 1 << 50, From: now, Until: now + 5, Void: now - 1, Slotted: true, Packets: []LoanPacket{
			{At: now - 7, ID: 65534}, {At: now + 1, Router: netip.MustParseAddr("192.0.2.1"), ID: 1, TTL: 250, Flags: Tunnel},
		}}},
	}
	var got Batch
	data := Append(nil, &want)
	if err := Decode(data, &got); err != nil || !reflect.DeepEqual(got.Hello, want.Hello) || !reflect.DeepEqual(got.Loans, want.Loans) || got.Results() != 0 {
		t.Fatalf("got %+v, %v", got, err)
	}
	for n := range data {
		if Decode(data[:n], &got) == nil {
			t.Errorf("accepted %d of %d bytes", n, len(data))
		}
	}
	want.Loans[0].Packets = make([]LoanPacket, MaxLoanPackets+1)
	if Decode(Append(nil, &want), &got) == nil {
		t.Error("accepted too many packets")
	}
}
