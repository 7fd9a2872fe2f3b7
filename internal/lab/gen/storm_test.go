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
	links := map[string]bool{}
	for _, e := range net.Events {
		if links[e.Link] = true; max(e.AtS-net.Events[0].AtS, net.Events[0].AtS-e.AtS) > 2 {
			t.Errorf("%+v starts apart from %+v", e, net.Events[0])
		}
	}
	if len(links) != len(net.Events) || len(links) < 30 || len(links) > 60 || net.Validate() != nil {
		t.Errorf("%d events on %d links: %v", len(net.Events), len(links), net.Validate())
	}
}
