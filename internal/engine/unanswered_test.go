package engine

import (
	"testing"

	"hopscope/internal/model/affected"
	"hopscope/internal/shard"
	"hopscope/internal/shard/topo"
)

func TestNoNeighbourSpeaksForAPrefixThatAnEgressNeverReached(t *testing.T) {
	const home = 7
	host, way := topo.IP{1}, shard.WayOut{Site: "s", Egress: "p"}
	well := &shard.Detour{Sent: 30, RTTMs: 8}
	for _, c := range []struct {
		own  []*shard.Detour
		want affected.Basis
	}{
		{nil, affected.Nearby},
		{[]*shard.Detour{{}}, affected.Nearby},
		{[]*shard.Detour{{Unanswered: true}, {}}, affected.Unknown},
		{[]*shard.Detour{{Unanswered: true, Ended: true}}, affected.Unknown},
		{[]*shard.Detour{{Unanswered: true}, well}, affected.Probed},
	} {
		d := detours{
			homes:  homes{host: {{Dest: host, Last: home}}},
			toHost: map[detourKey[topo.IP]][]*shard.Detour{{way.Site, way.Egress, host}: c.own},
			toHome: map[detourKey[shard.Node]][]*shard.Detour{{way.Site, way.Egress, home}: {well}},
		}
		if got := d.judge(way, []topo.IP{host}); got.Basis != c.want || (got.Loss == nil) != (c.want == affected.Unknown) {
			t.Errorf("want the basis %s, got %+v", c.want, got)
		}
	}
}
