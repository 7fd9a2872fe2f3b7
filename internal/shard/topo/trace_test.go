package topo_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

func addr(name byte) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, name}) }

// trace reads a letter for each hop, * for a silent one, - for a withdrawn one, and D for
// the destination. With a leading = no hop was probed.
func trace(hops string) *evidence.Trace {
	hops, amends := strings.CutPrefix(hops, "=")
	t := &evidence.Trace{Reached: strings.HasSuffix(hops, "D")}
	for i, name := range []byte(hops) {
		hop := evidence.Hop{TTL: uint8(i + 1)}
		if name != '*' && name != '-' {
			hop.Addr, hop.ReplyTTL = addr(name), 60
		}
		if amends || name == '-' {
			hop.Flags = evidence.Inferred
		}
		t.Hops = append(t.Hops, hop)
	}
	return t
}

func spell(m *topo.Map, id topo.FlowID) string {
	var text strings.Builder
	for _, a := range m.Hops(&m.Flows[id].Path) {
		if a.IsValid() {
			text.WriteByte(a.As4()[3])
		} else {
			text.WriteByte('*')
		}
	}
	if m.Flows[id].Path.Reached {
		text.WriteByte('D')
	}
	return text.String()
}

func define(m *topo.Map, site string, port uint16) topo.FlowID {
	flow := evidence.Flow{Src: addr(1), Dst: addr('D'), SrcPort: port}
	return m.DefineRecorded(&evidence.FlowDef{Agent: site, Site: site, Flow: flow})
}

func TestRetraces(t *testing.T) {
	for _, c := range []struct {
		name, traces, path string
		last               topo.Change
	}{
		{"a missed reply keeps the path", "abcD a*cD", "abcD", topo.Kept},
		{"a later reply fills a gap", "a*cD abcD", "abcD", topo.Kept},
		{"a black hole keeps the path", "abcD ab***", "abcD", topo.Kept},
		{"a lost last reply is no new hop", "abcD abc*D", "abcD", topo.Kept},
		{"another address is a new path", "abcD axcD", "axcD", topo.Moved},
		{"another length is a new path", "abD abcD", "abcD", topo.Moved},
		{"a new path borrows no old hop", "abcD a*xD", "a*xD", topo.Moved},
		{"a reroute and its undoing hide nothing", "abcD axcD abcD axcD", "axcD", topo.Moved},
		{"a hop that keeps changing is sprayed", "abcD axcD abcD aycD abcD", "a*cD", topo.Kept},
		{"a withdrawn guess leaves a hole", "=abcD =a-cD", "a*cD", topo.Kept},
		{"a withdrawn answer may have been a move", "abcD =a-cD", "a*cD", topo.Moved},
		{"a repeated address makes no self-link", "abbcD", "ab*cD", topo.Moved},
	} {
		t.Run(c.name, func(t *testing.T) {
			m := topo.New()
			id := define(m, "s", 1)
			var change topo.Change
			for i, hops := range strings.Fields(c.traces) {
				change = m.Trace(id, trace(hops), clock.Time(i+1))
			}
			if got := spell(m, id); got != c.path || change != c.last {
				t.Errorf("path %s after change %d, want %s after %d", got, change, c.path, c.last)
			}
		})
	}
}

func TestAnAnswerToALastTryAtTTL255Arrives(t *testing.T) {
	for hops, want := range map[string]string{"ab*****D": "ab*****D", "abD": "ab*D", "D": "*D"} {
		m, tried := topo.New(), trace(hops)
		tried.Hops[len(hops)-1].TTL = 255
		id := define(m, "s", 1)
		if m.Trace(id, tried, 1); spell(m, id) != want {
			t.Errorf("%s gives %s, want %s", hops, spell(m, id), want)
		}
	}
}

func TestALateTraceChangesNothing(t *testing.T) {
	m := topo.New()
	id := define(m, "s", 1)
	m.Trace(id, trace("abD"), 2)
	if change := m.Trace(id, trace("axD"), 1); change != topo.Ignored || spell(m, id) != "abD" {
		t.Errorf("path %s after change %d", spell(m, id), change)
	}
}

func TestAnAmendmentDoesNotMakeAPathFresh(t *testing.T) {
	m := topo.New()
	id := define(m, "s", 1)
	m.Trace(id, trace("a*cD"), 1)
	if m.Trace(id, trace("=abcD"), 2); spell(m, id) != "abcD" || m.Flows[id].Traced != 1 {
		t.Errorf("path %s, traced at %d", spell(m, id), m.Flows[id].Traced)
	}
}

func TestOnlyTheAddressThatFlowsTurnOffAtIsStirred(t *testing.T) {
	m := topo.New()
	for port := range uint16(8) {
		id, start := define(m, "s", port), clock.FromSeconds(1000)
		m.Trace(id, trace("abceD"), start)
		m.Trace(id, trace([]string{"axyeD", "a*yeD"}[min(port/2, 1)]), start+1)
	}
	upset := func(name byte) topo.Upset { return m.Addrs[m.FindAddr(addr(name))].Upset }
	if b, c := upset('b'), upset('c'); b.Stirred == 0 || b.Span != 1 || c.Stirred != 0 || c.Wake != b.Stirred || c.Behind != 1 {
		t.Errorf("b is %+v and c is %+v", b, c)
	}
	if upset('a') != upset('e') || upset('a') != (topo.Upset{}) {
		t.Errorf("a is %+v and e is %+v", upset('a'), upset('e'))
	}
}

func TestIndexesFollowFlows(t *testing.T) {
	m := topo.New()
	first, second := define(m, "s", 1), define(m, "s", 2)
	m.Trace(first, trace("abD"), 1)
	m.Trace(second, trace("abD"), 1)
	m.Trace(first, trace("axD"), 2)
	m.Remove(second)
	for _, m := range []*topo.Map{m, topo.Restore(m.Clone())} {
		through := func(name byte) []uint32 { return m.AddrFlows(m.FindAddr(addr(name))).ToArray() }
		if got := fmt.Sprint(through('a'), through('b'), through('x')); got != "[1] [] [1]" {
			t.Errorf("flows through a, b and x: %s", got)
		}
		if b, x := m.Addrs[m.FindAddr(addr('b'))], m.Addrs[m.FindAddr(addr('x'))]; b.Home != x.Home {
			t.Error("two last hops to one destination are not one router")
		}
	}
}

func TestSitesMayShareAPrivateGatewayAddress(t *testing.T) {
	m := topo.New()
	gateway := func(site string) topo.LinkID {
		id, t := define(m, site, 1), trace("abD")
		t.Hops[0].Addr = netip.MustParseAddr("192.168.1.1")
		m.Trace(id, t, 1)
		return m.Flows[id].Path.Link[0]
	}
	if gateway("one") == gateway("two") {
		t.Error("the two gateways became one router")
	}
}
