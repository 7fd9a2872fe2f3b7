package lab

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

func twoProviders(t *testing.T, events string) *scenario.Scenario {
	t.Helper()
	text := "duration_s: 150\nprobes_per_agent_per_s: 400\nevents: [" + events + "]\n" + gen.TwoProviders("", "egresses: [s#-a, s#-b]") + "prefixes:\n"
	for i := range 16 {
		text += fmt.Sprintf("- {prefix: 198.19.%d.0/24, router: d%d}\n", i, i/4)
	}
	sc, err := scenario.Parse("providers.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return sc
}

// sighting is the one verdict at some second, with its rows for prefixes.
type sighting struct {
	verdict.Verdict
	rows     []affected.Advice
	exposure *api.Exposure
	// ifNamed has the rows that its first place would have as a name.
	ifNamed []affected.Row
}

// sightings runs up to the last of the seconds. It also checks the agents' rate, and that no egress is taken to stray.
func sightings(t *testing.T, sc *scenario.Scenario, seconds ...float64) (seen []sighting, result *Result) {
	t.Helper()
	var answer verdict.Answer
	sc.DurationS = seconds[len(seconds)-1]
	result, err := Virtual{Scenario: sc, Answered: func(a verdict.Answer) { answer = a }, Inspect: func(now clock.Time, e *engine.Engine) {
		if now != VirtualStart.Add(scenario.Seconds(seconds[len(seen)])) {
			return
		}
		if len(answer.Verdicts) != 1 || e.StrayEgresses() != nil {
			t.Fatalf("at %v s: %+v, and %v astray", seconds[len(seen)], answer.Verdicts, e.StrayEgresses())
		}
		v := answer.Verdicts[0]
		rowsOf := func(v *verdict.Verdict) []affected.Row {
			rows, _ := e.Affected(v).Table().Page("", netip.MustParsePrefix("198.19.0.0/16"), 0, 100)
			return rows
		}
		named := v
		if places := affected.Places(&v); len(places) > 0 {
			named.State, named.Place, named.Candidates = verdict.Named, places[0], nil
		}
		seen = append(seen, sighting{v, e.Alternatives(&v, rowsOf(&v)), e.Exposure(api.Query{Site: "s0"}, []verdict.Place{v.Place}), rowsOf(&named)})
	}}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if most := 3 * sc.ProbesPerAgentPerS * sc.DurationS; float64(result.Fleet.Sent) > most {
		t.Errorf("%d probes are more than the agents' %v", result.Fleet.Sent, most)
	}
	return seen, result
}

func TestAFaultOnAStandbyWayIsNamedButHurtsNoTraffic(t *testing.T) {
	t.Parallel()
	seen, _ := sightings(t, twoProviders(t, "{at_s: 40, kind: link_loss, link: b-b2, from: b, loss: 0.1}"), 70)
	if v := seen[0]; v.State != verdict.Named || v.Graded() != verdict.Warning || len(v.rows) > 0 || v.exposure.Flows[0] > 0 {
		t.Errorf("got %+v, with %+v", v, v.Impact)
	}
}

func TestALinkThatTrafficHasLeftClearsOnlyOnceItIsRepaired(t *testing.T) {
	t.Parallel()
	const repairS = 130
	seen, result := sightings(t, twoProviders(t, fmt.Sprintf("{at_s: 40, until_s: %d, kind: link_loss, link: s0-a, from: s0, loss: 0.05}, "+
		"{at_s: 61, kind: link_cost, link: s0-a, cost_ab: 50}", repairS)), 60, repairS-1, repairS+30)
	hurt, left, repaired := seen[0], seen[1], seen[2]
	// The site has a third of the traffic, however many egresses probe its targets too.
	if share := hurt.Impact.TrafficShare; hurt.Graded() != verdict.Critical || len(hurt.rows) != 16 || share < 0.3 || share > 0.37 {
		t.Errorf("under traffic: %+v, with %+v", hurt, hurt.Impact)
	}
	for _, r := range hurt.rows {
		if best := r.Best(); r.Site != "s0" || r.Egress != "s0-a" || len(r.Alternatives) != 1 || best == nil || best.Egress != "s0-b" || *best.Loss > 0 || best.InUse {
			t.Errorf("got %+v", r)
		}
	}
	if left.State != verdict.Named || len(left.rows) > 0 || repaired.State != verdict.Cleared || repaired.ID != hurt.ID {
		t.Errorf("without traffic: %+v\nonce repaired: %+v", left, repaired)
	}
	for _, line := range result.History.Lines {
		if line.AtS < repairS && len(line.Verdicts) > 0 && !line.Verdicts[0].Open() {
			t.Errorf("it ends at %v s", line.AtS)
		}
	}
}

func TestNoWayOutIsClearOfAFaultThatAllCross(t *testing.T) {
	t.Parallel()
	sc := twoProviders(t, "{at_s: 40, kind: link_loss, link: w0-out, from: w0, loss: 0.1}")
	sc.Links[11].B, sc.Links[11].ID = "a", "b2-a" // Provider b buys from a.
	seen, _ := sightings(t, sc, 60)
	for _, r := range seen[0].rows {
		if len(r.Alternatives) != 1 || r.Alternatives[0].CrossesFault == nil || r.Alternatives[0].Clear() || r.Alternatives[0].Basis != affected.Probed {
			t.Errorf("got %+v", r)
		}
	}
	if len(seen[0].rows) != 3*16 {
		t.Errorf("%d rows", len(seen[0].rows))
	}
}

// An egress has pins for the heavier half of 40 last routers, and watches no prefix behind the lightest.
func TestAVerdictHasEgressesTraceTheLightTrafficThatItHurts(t *testing.T) {
	t.Parallel()
	sc := twoProviders(t, "")
	sc.Prefixes, sc.Links[8].CostAB = nil, 5 // Other traffic leaves w0.
	for i := range byte(40) {
		id, home := fmt.Sprint("e", i), []string{"out"}
		if i >= 37 {
			home = []string{"w0", "w1", "b"}
		}
		sc.Routers = append(sc.Routers, scenario.NewRouter(id))
		sc.Routers[len(sc.Routers)-1].Transit = false
		for n, from := range home {
			link := scenario.NewLink(from+"-"+id, from, id, netip.AddrFrom4([4]byte{100, 65, i, byte(2 * n)}), netip.AddrFrom4([4]byte{100, 65, i, byte(2*n + 1)}))
			if from == "b" {
				link.CostAB = 3
			}
			sc.Links = append(sc.Links, link)
		}
		for n := range byte(3) {
			host := netip.AddrFrom4([4]byte{198, 19, 3*i + n, 1})
			prefix := scenario.NewPrefix(netip.PrefixFrom(host, 24).Masked(), id, host)
			prefix.Weight = float64(40 - i)
			sc.Prefixes = append(sc.Prefixes, prefix)
		}
	}
	sc.Events = []scenario.Event{{AtS: 50, Kind: scenario.LinkLoss, Link: "a-w0", From: "a", Loss: 0.2}}
	seen, _ := sightings(t, sc, 100)
	for _, r := range seen[0].rows {
		if best := r.Best(); best == nil || best.Egress != r.Site+"-b" {
			t.Errorf("got %+v", r)
		}
	}
	if len(seen[0].rows) != 3*9 || seen[0].State != verdict.Named {
		t.Errorf("%d rows of %+v", len(seen[0].rows), seen[0].Verdict)
	}
}

func TestAPrefixThatNeverAnswersIsListedWithItsNeighbours(t *testing.T) {
	t.Parallel()
	sc := twoProviders(t, "{at_s: 40, kind: link_loss, link: out-d0, from: out, loss: 0.1}")
	sc.Prefixes[1].Responds, sc.Prefixes[5].Responds = false, false
	seen, _ := sightings(t, sc, 70)
	// The verdict has no name, so it lists only the pairs that were measured.
	if rows := seen[0].rows; len(rows) != 3*3 || slices.ContainsFunc(rows, func(r affected.Advice) bool { return !r.Measured }) {
		t.Errorf("as a sample, got %+v", rows)
	}
	if rows := seen[0].ifNamed; len(rows) != 3*4 || rows[3].Prefix != sc.Prefixes[1].Prefix || rows[3].Measured {
		t.Errorf("got %+v", rows)
	}
}

func TestTwoLinksIntoOneRouterAreNotAstray(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*scenario.Router){
		"silent":      func(r *scenario.Router) { r.Silent = true },
		"one address": func(r *scenario.Router) { r.ReplyAddr = netip.MustParseAddr("100.127.0.1") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := twoProviders(t, "{at_s: 30, kind: link_loss, link: out-d0, from: out, loss: 0.1}")
			sc.Links[1].B, sc.Links[1].DelayMs = "a", 1.2
			change(&sc.Routers[sc.RouterIndex()["a"]])
			sightings(t, sc, 50)
		})
	}
}

func TestAnEgressThatFiltersTCPIsNotSaidToLose(t *testing.T) {
	t.Parallel()
	seen, _ := sightings(t, twoProviders(t, "{at_s: 0, kind: link_loss, link: s0-b, from: s0, loss: 1, proto: tcp}, "+
		"{at_s: 40, kind: link_loss, link: s0-a, from: s0, loss: 0.1}"), 65)
	for _, r := range seen[0].rows {
		if best := r.Best(); best == nil || *best.Loss > 0 || len(seen[0].rows) != 16 {
			t.Errorf("got %+v", r)
		}
	}
}
