package plan

import (
	"net/netip"
	"reflect"
	"testing"

	"hopscope/internal/model/evidence"
)

func sample() Update {
	v4, v6 := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")
	return Update{
		Assignment: &Assignment{
			Version:   1,
			Targets:   []Target{{Prefix: netip.PrefixFrom(v4, 32), Addr: v4, Weight: 0.3}, {Prefix: netip.PrefixFrom(v6, 128)}},
			Peers:     []netip.AddrPort{netip.AddrPortFrom(v6, 862)},
			Fleet:     []netip.Addr{v4},
			Forbidden: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")},
		},
		Coverage: &Coverage{
			Version: 2, NewFlowRate: 1, HopRate: 50, SilentRate: 2, TargetRate: 0.01,
			Rates:  []FlowRate{{900, 1.5}, {3, Round(0.03)}},
			Leases: []Lease{{v6, 20}},
			Notes:  []Note{{Flow: 3, TTL: 4, Addr: v4, AnchorTTL: 2, Anchor: v6, Next: v4}, {TTL: 1, Kind: Verify, Addr: v6, Stamp: 1e18, Span: 2}},
		},
		Focus: &Focus{Version: 3, Restate: 77, Orders: []Order{{4, 16, 5, 1e18, 8}, {Flow: 7}}, Extra: []Lease{{v4, 16}}, Loans: []Loan{
			{ID: 1 << 50, Flow: evidence.Flow{Src: v6, Dst: v6, Label: 9}, Sends: true, Port: 8620, Rate: 40, Hops: 1<<32 | 2, Round: 3, Slotted: true, Epoch: 1e18},
			{Test: true},
		}},
	}
}

func TestRoundTrip(t *testing.T) {
	for _, want := range []Update{{}, sample(), {Focus: &Focus{Version: 9}}} {
		got, err := Decode(Append([]byte("head"), want)[4:])
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v; want %+v", got, err, want)
		}
	}
}

func TestEveryTruncationIsRefused(t *testing.T) {
	data := Append(nil, sample())
	for n := range data {
		if _, err := Decode(data[:n]); err == nil {
			t.Errorf("accepted %d of %d bytes", n, len(data))
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Append(nil, sample()))
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := Decode(data)
		if err != nil {
			return
		}
		if again, err := Decode(Append(nil, first)); err != nil || !reflect.DeepEqual(first, again) {
			t.Errorf("%+v came back as %+v, %v", first, again, err)
		}
	})
}
