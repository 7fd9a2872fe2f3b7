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

func TestNothingWaitsForAFetchThatAFullDiskRulesOut(t *testing.T) {
	at := func(index uint64) store.Position { return store.Position{Index: index} }
	sound := Hello{First: 1, Checkpoint: 90, Committed: at(100), Last: at(100)}
	full := Hello{First: 1, Checkpoint: 30, Committed: at(40), Last: at(40), Cramped: true, Refusing: NoSpace}
	behind := Hello{First: 1, Checkpoint: 30, Committed: at(40), Last: at(40)}
	trimmed := func(first uint64) Hello { return Hello{First: first, Last: at(100), Cramped: true} }
	filling := func(first uint64) Hello { return Hello{First: first, Last: at(100), Filling: true} }
	for name, c := range map[string]struct {
		holder, one, other Hello
		last               bool
	}{
		"no node has the entries after the holder's": {full, trimmed(42), filling(42), false},
		"nor has another that is full":               {full, full, filling(42), false},
		"one has them":                               {full, trimmed(41), filling(80), true},
		"the one that is fetching has got to them":   {full, trimmed(80), filling(41), true},
		"the holder has room to catch up":            {behind, trimmed(80), filling(80), true},
		"the one that is behind is full":             {sound, trimmed(80), full, false},
		"the one that is behind has room":            {sound, trimmed(80), behind, true},
	} {
		core := Core{addr: "worker", known: Membership{Voters: []string{"holder", "one", "other"}}}
		core.peer("holder").hello, core.peer("one").hello, core.peer("other").hello = &c.holder, &c.one, &c.other
		if got := core.HoldsLastCopy("holder"); got != c.last {
			t.Errorf("%s: %v", name, got)
		}
	}
}
