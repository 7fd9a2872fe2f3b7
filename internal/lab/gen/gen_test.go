package gen

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
)

func network(t *testing.T, family, size string, seed uint64) *Network {
	t.Helper()
	net, err := Classic.New(family, size, seed)
	if err != nil {
		t.Fatal(err)
	}
	return net
}

// reread checks a scenario as a user's file would be.
func reread(t *testing.T, sc *scenario.Scenario) {
	t.Helper()
	var text bytes.Buffer
	if err := sc.Write(&text); err != nil {
		t.Fatal(err)
	}
	if _, err := scenario.Parse(sc.Name, text.Bytes()); err != nil {
		t.Fatal(err)
	}
}

func TestFamiliesAreRepeatableAndConnected(t *testing.T) {
	for _, family := range FamilyNames() {
		net := network(t, family, "small", 1)
		reread(t, net.Scenario)
		if !reflect.DeepEqual(net, network(t, family, "small", 1)) || reflect.DeepEqual(net.Links, network(t, family, "small", 2).Links) {
			t.Errorf("%s: the seed does not decide the network", family)
		}
		if n := len(net.Agents()); n != 48 {
			t.Errorf("%s has %d agents", family, n)
		}
		view := survey.NewMap(net.Scenario)
		for _, site := range net.Sites {
			for _, p := range net.Prefixes {
				if f := view.Walk(site.Agents[0], p.Target, 0, 0); len(f.Forward) == 0 || len(f.Return) == 0 {
					t.Fatalf("%s: no round trip from %s to %v", family, site.ID, p.Prefix)
				}
			}
		}
	}
}

// stageSomewhere stages a class on the first network that has a place for it.
func stageSomewhere(t *testing.T, class Class) *Network {
	t.Helper()
	for seed := range uint64(20) {
		net := network(t, Families[seed%5].Name, "tiny", seed)
		if err := class.Stage(net, Options{WarmS: 60, Decoys: 3}); !errors.Is(err, ErrNoFit) {
			return net
		}
	}
	t.Fatal("no network fits")
	return nil
}

func TestClassesHurtWhatTheySay(t *testing.T) {
	for _, class := range Classes {
		t.Run(class.Name, func(t *testing.T) {
			net := stageSomewhere(t, class)
			reread(t, net.Scenario)
			faults := slices.DeleteFunc(slices.Clone(net.Events), func(e scenario.Event) bool { return !survey.IsFault(&e) })
			if (len(faults) == 0) != (class.Goal == 0) {
				t.Fatalf("%d faults with a goal of %v", len(faults), class.Goal)
			}
			if len(faults) == 0 || faults[0].Link == "" {
				return
			}
			view := survey.NewMap(net.Scenario).Survey(faults[0].AtS + 11)
			use := view.Use(view.Affected(&faults[0])[0])
			var fits bool
			switch class.Name {
			case "thin":
				fits = use.Traced && use.Traffic < 1.5*plainTraffic
			case "return-seen", "return-unseen":
				fits = !use.Traced && use.Replies > 0 && (use.BetweenSites > 0) == (class.Name == "return-seen")
			case "lone-uplink", "both-ways", "edge-link", "return-delay":
				fits = use.Traced || use.Replies > 0
			default:
				fits = use.Traffic > plainTraffic/2
			}
			if !fits {
				t.Errorf("the faulty link has traffic %v, replies %v and mirrored flows %v", use.Traffic, use.Replies, use.BetweenSites)
			}
		})
	}
}

func TestScheduleKeepsFaultsApart(t *testing.T) {
	net := network(t, "internet", "small", 3)
	if err := (Schedule{Faults: 60, GapS: 0.5, HoldS: 30}).Stage(net, Options{WarmS: 60}); err != nil {
		t.Fatal(err)
	}
	reread(t, net.Scenario)
	if len(net.Events) != 60 {
		t.Fatalf("%d events", len(net.Events))
	}
	view, concurrent := survey.NewMap(net.Scenario).Survey(0), 0
	for i, e := range net.Events {
		overlap := 0.0
		for j, other := range net.Events {
			if i != j && other.AtS < e.UntilS-0.02 && e.AtS < other.UntilS-0.02 {
				overlap += view.Overlap(view.Affected(&e)[0], view.Affected(&other)[0])
				concurrent++
			}
		}
		if overlap > maxOverlap || e.UntilS > net.DurationS {
			t.Errorf("%+v shares %.2f of its flows with other faults", e, overlap)
		}
	}
	if concurrent < 60 {
		t.Errorf("only %d pairs of faults run together", concurrent/2)
	}
}

func TestDemoBreaksOneBranchOf16(t *testing.T) {
	for seed := range uint64(5) {
		sc := Demo(seed, 30)
		reread(t, sc)
		view := survey.NewMap(sc).Survey(0)
		use := view.Use(view.Affected(&sc.Events[0])[0])
		if use.Probes < 0.05 || use.Probes > 0.075 || use.Replies != 0 || len(sc.Sites) < 8 {
			t.Errorf("seed %d: the faulty link carries %.3f of probes and %.3f of replies", seed, use.Probes, use.Replies)
		}
	}
}

func TestScheduleEndsInTime(t *testing.T) {
	net := network(t, "internet", "small", 3)
	plan := Schedule{Faults: 60, GapS: 0.5, HoldS: 30, UntilS: 170}
	if err := plan.Stage(net, Options{WarmS: 60}); err != nil || net.DurationS > 170 || len(net.Events) < 2 || len(net.Events) == 60 {
		t.Errorf("%d events in %g s: %v", len(net.Events), net.DurationS, err)
	}
	plan.UntilS = 100
	if plan.Stage(net, Options{WarmS: 60}) == nil {
		t.Error("a schedule with no room for a fault passed")
	}
}

func TestEverySizeHasAllItsAgentsAndNoEmptySite(t *testing.T) {
	for _, size := range Sizes {
		var each []int
		all := 0
		for site := range size.Sites {
			each, all = append(each, size.agentsAt(site)), all+size.agentsAt(site)
		}
		if least, most := slices.Min(each), slices.Max(each); all != size.Agents || least < 1 || size.Uneven != (most > 50*least) {
			t.Errorf("%s has %d agents, from %d to %d at a site", size.Name, all, least, most)
		}
	}
}
