//go:build long

package scripts

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/agent"
	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

func endsWithNoVerdict(t *testing.T, d diary) {
	var wrong error
	if !slices.ContainsFunc(d[len(d)-1], func(v verdict.Verdict) bool { return v.Open() }) {
		wrong = fmt.Errorf("no verdict is open at %d s", len(d)-1)
	}
	knownbug.Shows(t, "no verdict is open", wrong)
}

func TestKnownRenamingEverySiteEndsADeadLinksVerdict(t *testing.T) {
	t.Parallel()
	const renamed = 60
	l := newLife(170, between(35, forGood, loss("m1-n1", "m1", 1)))
	l.upset = func(run *lab.Virtual) {
		run.Restart = func(s float64, _ int, config *agent.Config) bool {
			config.Name, config.Site = "new-"+config.Name, "new-"+config.Site
			return s == renamed
		}
	}
	l.tell = func(s float64, cut *seam.Cut) {
		if s >= renamed {
			cut.Silent, cut.Retired = nil, func(site string) bool { return strings.HasPrefix(site, "site") }
		}
	}
	l.run(t, endsWithNoVerdict)
}

func TestKnownAFreshSolverForgetsAClosedVerdictsWitnesses(t *testing.T) {
	t.Parallel()
	l := newLife(230, between(35, forGood, delay("m1-n1", "m1", 15))).closeFirstAt(160)
	closes := l.tell
	l.tell = func(s float64, cut *seam.Cut) {
		if closes(s, cut); s >= 170 && s <= 173 {
			panic("planned")
		}
	}
	l.upset = func(run *lab.Virtual) {
		run.Paused, run.Survives = func(s float64) bool { return s > 140 && s < 190 }, func(error) bool { return true }
	}
	l.run(t, endsWithNoVerdict)
}
