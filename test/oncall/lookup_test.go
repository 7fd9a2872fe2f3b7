//go:build long

package oncall_test

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/lab/gen"
	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

// meets reports whether a flow surely runs into a place, and whether it may: a link's near router has other addresses.
func meets(f *api.MapFlow, p verdict.Place) (sure, may bool) {
	if len(p.Links)+len(p.Routers) == 0 {
		sure = len(p.Prefixes)+len(p.Sites) > 0 && (p.Prefixes == nil || slices.Contains(p.Prefixes, f.Prefix)) && (p.Sites == nil || slices.Contains(p.Sites, f.Site))
		return sure, sure
	}
	answered := slices.DeleteFunc(slices.Clone(f.Path), func(a netip.Addr) bool { return !a.IsValid() })
	for i, addr := range answered {
		sure = sure || slices.Contains(p.Routers, addr)
		for _, l := range p.Links {
			may, sure = may || l.Far == addr, sure || l.Far == addr && i > 0 && l.Near == answered[i-1]
		}
	}
	return sure, sure || may
}

// agrees compares the incidents of a look-up that shows one flow with all of the prefix's flows.
func (r *rig) agrees(prefix netip.Prefix, open []verdict.Verdict) (listed int, ok bool) {
	var one, all api.Paths
	query := fmt.Sprint(api.PathPaths, "?prefix=", prefix, "&limit=")
	if r.reader.Do(r.Context(), http.MethodGet, query+"1", nil, &one) != nil || r.reader.Do(r.Context(), http.MethodGet, query+"500", nil, &all) != nil || all.Next != 0 {
		return 0, false
	}
	for _, v := range open {
		var sure, may bool
		for i := range all.Flows {
			for _, p := range v.Whereabouts() {
				s, m := meets(&all.Flows[i], p)
				sure, may = sure || s, may || m
			}
		}
		shown := slices.ContainsFunc(one.Incidents, func(o verdict.Verdict) bool { return o.ID == v.ID })
		// Those on another branch are checked against the true routes in TestEveryPrefixThatMayCrossAFaultShowsIt.
		if traced := shown && !slices.Contains(one.Untraced, v.ID); sure && !traced || traced && !may {
			return 0, false
		}
	}
	return len(one.Incidents), true
}

func (r *rig) named() []verdict.Verdict {
	var answer verdict.Answer
	_ = r.reader.Do(r.Context(), http.MethodGet, api.PathVerdicts, nil, &answer) // The caller asks again.
	return slices.DeleteFunc(answer.Verdicts, func(v verdict.Verdict) bool { return v.State != verdict.Named || v.Scope == verdict.ScopeReturnPath })
}

func TestLookUpAgreesWithThePathsOfEveryPrefix(t *testing.T) {
	r := newRig(t)
	r.startCluster(1)
	net := must(gen.Classic.New("internet", "small", 1))
	if err := (gen.Schedule{Faults: 24, GapS: 0.5, HoldS: 500}).Stage(net, gen.Options{WarmS: 30}); err != nil {
		t.Fatal(err)
	}
	sc := net.Scenario
	for i := 0; i < len(sc.Prefixes); i += 20 {
		sc.Events = append(sc.Events, hostOff(30, sc.Prefixes[i].Prefix.String()))
	}
	r.probe(sc)
	r.await(verdict.Named)
	r.eventually("dozens of faults", func() bool { return len(r.named()) >= 24 })
	touched := 0
	for _, p := range sc.Prefixes {
		// Verdicts narrow and paths fill in meanwhile, so two reads may differ for a moment.
		r.eventually(fmt.Sprint("the look-up of ", p.Prefix, " to agree"), func() bool {
			listed, ok := r.agrees(p.Prefix, r.named())
			touched += one(ok && listed > 0)
			return ok
		})
	}
	if t.Logf("%d faults are named, and %d of %d prefixes have incidents", len(r.named()), touched, len(sc.Prefixes)); touched < 24 {
		t.Fail()
	}
}
