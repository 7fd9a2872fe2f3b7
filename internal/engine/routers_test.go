package engine

import (
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/model/alias"
	"hopscope/internal/model/clock"
	"hopscope/internal/shard"
	"hopscope/internal/shard/planner"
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

func TestAVeryLargeMapRestsLongerOnlyWhileItsRoutersAreSettled(t *testing.T) {
	// The view claims many steps, but a job reads none of an empty one.
	seen := &alias.Packed{Steps: stepsPerSecond}
	for name, c := range map[string]struct {
		change func(*Hub)
		want   time.Duration
	}{
		"as it was": {func(*Hub) {}, settledRest * time.Second},
		"grown":     {func(h *Hub) { h.Aliases.Steps = stepsPerSecond * 8 / 10 }, usualRest * time.Second},
		"listed":    {func(h *Hub) { h.SetLists(h.lists.WithAliases([][]netip.Addr{{netip.IPv6Loopback()}})) }, usualRest * time.Second},
	} {
		h := NewHub(Config{}, new(shard.Lists))
		h.centre.Muster(0, []*planner.Return{{Members: []planner.Member{{Name: "a"}}}})
		h.Aliases = aliasState{Steps: seen.Steps, Settled: true}
		c.change(h)
		for h.Aliases.Job == nil {
			h.Now += clock.Time(time.Second)
			if err := h.reviewRouters([]*shard.Report{{Seen: seen}}, new(shard.Directive)); err != nil {
				t.Fatal(err)
			}
		}
		if got := time.Duration(h.Now); got != c.want {
			t.Errorf("%s: it rested for %v, want %v", name, got, c.want)
		}
	}
}

func TestAMapWhoseRoutersChangeIsNotSettled(t *testing.T) {
	view := chain(40).Unpack()
	var router []netip.Addr
	for _, a := range view.Addrs[:4] {
		router = append(router, a.Addr)
	}
	h := NewHub(Config{}, new(shard.Lists).WithAliases([][]netip.Addr{router}))
	for job, want := range []bool{false, true} {
		var d shard.Directive
		for !d.Resolved {
			h.Now += clock.Time(time.Second)
			if err := h.reviewRouters([]*shard.Report{{Seen: view.Pack()}}, &d); err != nil {
				t.Fatal(err)
			}
		}
		if h.Aliases.Settled != want {
			t.Errorf("job %d changed %d addresses, and left it settled: %v", job, len(d.Aliases), !want)
		}
	}
}
