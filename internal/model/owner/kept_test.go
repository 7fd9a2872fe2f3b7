package owner

import (
	"fmt"
	"net/netip"
	"testing"

	"hopscope/internal/model/listfile"
	"hopscope/internal/model/verdict"
)

// Name gives a new verdict its networks.
func (m Map) Name(v *verdict.Verdict, list List) {
	all := []verdict.Verdict{*v}
	Kept{}.Name(all, m, nil, list)
	*v = all[0]
}

func TestAVerdictKeepsItsNetworksUntilMoreIsKnown(t *testing.T) {
	list, place := testList(), verdict.Place{Links: []verdict.Link{{Near: addr("2.3"), Far: addr("2.7")}}}
	named := verdict.Verdict{ID: "v-1", State: verdict.Named, Place: place}
	drained := verdict.Verdict{ID: "v-1", ReasonCode: verdict.Drained, LastNamed: &verdict.LastNamed{Place: place}}
	traced, first := Traced{addr("2.3"), addr("2.7")}, []verdict.Verdict{named}
	kept := Kept{}.Name(first, mapped(list, paths), traced, list)
	otherGuess := mapped(list, []string{"1.1 1.9 2.1 2.3 2.7 4.1 4.200"})
	for _, c := range []struct {
		name   string
		kept   Kept
		v      verdict.Verdict
		m      Map
		traced Traced
		list   List
		want   string
	}{
		{"a drain", kept, drained, nil, nil, list, "[2 5] 1"},
		{"a drain that it has yet to notice", kept, named, nil, nil, list, "[2 5] 1"},
		{"a drain past it", kept, named, otherGuess, traced, list, "[2 5] 1"},
		{"a drain and an upgrade", Kept{}.Inherit(first, list), drained, nil, nil, list, "[2 5] 1"},
		{"a drain and a new list", kept.Relisted(), drained, nil, nil, list, "[2 5] 1"},
		{"a new list for its neighbours", kept.Relisted(), named, otherGuess, traced, list, "[2 4] 1"},
		{"hosts on its router", kept, named, mapped(list, []string{"1.1 1.9 2.1 2.3 2.7 2.200"}), traced, list, "[2] 0"},
		{"the operator's word", kept.Relisted(), drained, nil, nil, testList(listfile.Network{Prefix: netip.PrefixFrom(addr("2.7"), 32), ASN: 3}), "[2 3] 1"},
		{"a first list after the drain", nil, drained, nil, nil, list, "[2] 2"},
	} {
		all := []verdict.Verdict{c.v}
		c.kept.Name(all, c.m, c.traced, c.list)
		if got := fmt.Sprint(all[0].ASNs, len(all[0].Doubts)); got != c.want {
			t.Errorf("after %s: the networks and the number of doubts are %s, want %s", c.name, got, c.want)
		}
	}
}
