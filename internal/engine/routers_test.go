package engine

import (
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/model/alias"
	"hopscope/internal/model/clock"
	"hopscope/internal/shard"
)

func chain(steps uint32) *alias.Packed {
	v := &alias.View{Sites: []string{"a"}}
	for i := range steps + 1 {
		v.Addrs = append(v.Addrs, alias.Address{Addr: netip.AddrFrom4([4]byte{100, 64, byte(i >> 8), byte(i)})})
		v.Steps = append(v.Steps, alias.Step{Near: i, Far: i + 1, Flows: 1, Sites: alias.SiteSet{1}})
	}
	v.Steps = v.Steps[:steps]
	return v.Pack()
}

func TestALargeMapFromFilesIsResolvedAgainOnceItHasChanged(t *testing.T) {
	h := NewHub(Config{}, new(shard.Lists))
	resolves := func(seen *alias.Packed, seconds int) (n int) {
		for range seconds {
			var d shard.Directive
			h.Now += clock.Time(time.Second)
			if err := h.reviewRouters([]*shard.Report{{Seen: seen}}, &d); err != nil {
				t.Fatal(err)
			} else if d.Resolved {
				n++
			}
		}
		return n
	}
	if still, grown := resolves(chain(2000), 50), resolves(chain(2400), 3); still != 3 || grown != 1 {
		t.Errorf("it was resolved %d times while it stood still, and %d times when it grew", still, grown)
	}
}
