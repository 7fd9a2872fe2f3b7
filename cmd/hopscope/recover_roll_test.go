package main

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/ledger"
	"hopscope/internal/model/api"
)

// rollOf has a letter for each of the voters a, b and c: Log, Empty, Opening, Silent, or Unheard, which has a log.
func rollOf(states, listed string) (r roll) {
	for i, state := range states {
		var s ledger.Status
		s.Self = string("abc"[i])
		for j, other := range states {
			m := ledger.Member{Addr: string("abc"[j]), Voter: true, Reachable: i == j || other == 'L' || other == 'E'}
			if m.Reachable && other != 'E' {
				m.Last = 9
			}
			s.Members = append(s.Members, m)
		}
		err := map[rune]error{'O': api.Errorf(api.NoQuorum, api.StillOpening), 'S': client.ErrUnreachable}[state]
		r.note(s.Self, strings.Contains(listed, s.Self), &s, err)
	}
	return r
}

func TestRecoverWaitsForTheVotersWithLogs(t *testing.T) {
	const turn = 5 * time.Minute
	for name, c := range map[string]struct {
		// The voters go from first to then, at the turn.
		first, then, listed string
		turn, waits         time.Duration
		fails               bool
	}{
		"all are heard":                       {"LEE", "LEE", "abc", turn, 0, false},
		"the restored one is slow":            {"SEE", "LEE", "abc", 40 * time.Second, 40 * time.Second, false},
		"it has much to read":                 {"OEE", "LEE", "abc", turn, turn, false},
		"it is not listed, and is reading":    {"OEE", "LEE", "bc", turn, turn, false},
		"it is not listed, and is a bit slow": {"SEE", "LEE", "bc", 4 * time.Second, 4 * time.Second, false},
		"it never answers":                    {"SEE", "SEE", "abc", turn, onlyLogPatience, true},
		"the others cannot hear it":           {"UEE", "UEE", "abc", turn, onlyLogPatience, true},
		"it is lost, and left out":            {"SEE", "SEE", "bc", turn, silentPatience, false},
		"a better log may be slow":            {"SLE", "LLE", "abc", 4 * time.Second, 4 * time.Second, false},
		"a lost voter is listed":              {"SLL", "SLL", "abc", turn, silentPatience, false},
		"one whose disk hangs is left out":    {"OLL", "OLL", "bc", turn, silentPatience, false},
		"a lost voter is left out":            {"SLL", "SLL", "bc", turn, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			err := awaitLogs(t.Context(), func(context.Context) roll {
				if time.Since(began) < c.turn {
					return rollOf(c.first, c.listed)
				}
				return rollOf(c.then, c.listed)
			})
			if time.Since(began) != c.waits || (err != nil) != c.fails {
				t.Errorf("%s: after %v: %v", name, time.Since(began), err)
			}
		})
	}
}
