package knownbug

import (
	"errors"
	"testing"
)

type spy struct {
	testing.TB
	failed bool
}

func (s *spy) Error(...any)          { s.failed = true }
func (s *spy) Errorf(string, ...any) { s.failed = true }

func TestOnlyTheKnownErrorIsExpected(t *testing.T) {
	late, blamed := errors.New("v-1 is late:\n 61.0 v-1 named"), errors.New("v-2 is false")
	for name, c := range map[string]struct {
		pattern                  string
		wrong                    error
		showsFails, mayShowFails bool
	}{
		"the known bug":           {`v-1 is late`, late, false, false},
		"twice":                   {`v-1 is late`, errors.Join(late, late), false, false},
		"by its details":          {`v-1 is late.*named`, late, false, false},
		"nothing":                 {`v-1 is late`, nil, true, false},
		"another":                 {`v-1 is late`, blamed, true, true},
		"another after it":        {`v-1 is late.*`, errors.Join(late, blamed), true, true},
		"another that quotes it":  {`none|is late`, late, true, true},
		"an error with no words":  {`v-1 is late`, errors.New(""), true, true},
		"a pattern that fits all": {``, late, true, true},
	} {
		shows, mayShow := &spy{TB: t}, &spy{TB: t}
		Shows(shows, c.pattern, c.wrong)
		MayShow(mayShow, c.pattern, c.wrong)
		if shows.failed != c.showsFails || mayShow.failed != c.mayShowFails {
			t.Errorf("%s: Shows fails: %v, and MayShow: %v", name, shows.failed, mayShow.failed)
		}
	}
}
