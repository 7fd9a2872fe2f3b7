package gen

import "testing"

func TestAStormHurtsDozensOfLinksAtOnce(t *testing.T) {
	t.Parallel()
	net, err := Realistic.New("internet", "small", 1)
	if err != nil {
		t.Fatal(err)
	}
	class, err := ClassNamed("storm")
	if err != nil {
		t.Fatal(err)
	}
	if err := class.Stage(net, Options{WarmS: 80}); err != nil {
		t.Fatal(err)
	}
	links, together, unrelated := map[string]bool{}, net.Events[:len(net.Events)-1], net.Events[len(net.Events)-1]
	for _, e := range together {
		if links[e.Link] = true; max(e.AtS-net.Events[0].AtS, net.Events[0].AtS-e.AtS) > 2 {
			t.Errorf("%+v starts apart from %+v", e, net.Events[0])
		}
	}
	if links[unrelated.Link] || unrelated.AtS < together[0].AtS+28 {
		t.Errorf("%+v is part of the storm", unrelated)
	}
	if len(links) != len(together) || len(links) < 30 || len(links) > 60 || net.Validate() != nil {
		t.Errorf("%d events on %d links: %v", len(net.Events), len(links), net.Validate())
	}
}
