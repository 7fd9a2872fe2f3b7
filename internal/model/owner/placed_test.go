package owner

import (
	"fmt"
	"testing"

	"hopscope/internal/model/verdict"
)

func TestAPlacedFaultHasNetworksOnlyIfItSurelyLiesInOneOrTwo(t *testing.T) {
	list := testList()
	m := mapped(list, []string{"1.1 1.9 2.1 2.3 2.7 4.200", "4.100 4.9 1.200", "1.1 2.1 2.3 2.5 2.200"}, "2.7 4.9")
	link := func(near, far string, hidden int) verdict.Link {
		return verdict.Link{Near: addr(near), Far: addr(far), HiddenHops: hidden}
	}
	inside, border := link("2.1", "2.3", 0), link("2.3", "2.7", 0)
	for name, c := range map[string]struct {
		reason verdict.ReasonCode
		links  []verdict.Link
		want   string
	}{
		"one network":              {verdict.Placed, []verdict.Link{inside, link("2.3", "2.5", 2)}, "[2]"},
		"two":                      {verdict.Placed, []verdict.Link{inside, border}, "[2 4]"},
		"three":                    {verdict.Placed, []verdict.Link{link("1.9", "2.1", 0), inside, border}, "[]"},
		"a border that is unsure":  {verdict.Placed, []verdict.Link{link("1.9", "2.1", 0), inside}, "[]"},
		"holes across a border":    {verdict.Placed, []verdict.Link{inside, link("2.1", "4.1", 2)}, "[]"},
		"an address with no owner": {verdict.Placed, []verdict.Link{inside, link("2.3", "9.1", 0)}, "[]"},
		"only suspected":           {verdict.TooWide, []verdict.Link{inside}, "[]"},
	} {
		v := verdict.Verdict{State: verdict.Undetermined, ReasonCode: c.reason, Candidates: []verdict.Place{{Links: c.links}}}
		m.Name(&v, list)
		if got := fmt.Sprint(v.ASNs); got != c.want {
			t.Errorf("%s: the networks are %s, want %s", name, got, c.want)
		}
	}
}
