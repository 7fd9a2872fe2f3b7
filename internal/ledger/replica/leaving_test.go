package replica

import (
	"testing"

	"hopscope/internal/ledger/store"
)

func TestAVoterWithNoRoomIsNoSecondCopy(t *testing.T) {
	for name, c := range map[string]struct {
		one, other Hello
		last       bool
	}{
		"one has no room, and one is fetching": {Hello{First: 50, Cramped: true}, Hello{First: 80, Filling: true}, true},
		"one has no room, but all the entries": {Hello{First: 1, Cramped: true}, Hello{First: 80, Filling: true}, false},
		"one has all that is to be retained":   {Hello{First: 50}, Hello{First: 80, Filling: true}, false},
		"one has all, but is drained":          {Hello{First: 1, Leaving: true}, Hello{First: 80, Filling: true}, true},
		"neither can ever fetch them":          {Hello{First: 50, Cramped: true}, Hello{First: 80, Cramped: true}, false},
	} {
		core := Core{addr: "worker", known: Membership{Voters: []string{"holder", "one", "other"}}}
		c.one.Last, c.other.Last = store.Position{Index: 100}, store.Position{Index: 100}
		core.peer("holder").hello, core.peer("one").hello, core.peer("other").hello = &Hello{First: 1, Checkpoint: 90}, &c.one, &c.other
		if got := core.HoldsLastCopy("holder"); got != c.last {
			t.Errorf("%s: %v", name, got)
		}
	}
}
