// Package sample has tests that go wrong in each way, for the tests of package pooled to run.
package sample

import (
	"errors"
	"math/rand/v2"
	"os"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab/dice"
	"hopscope/internal/lab/pooled"
)

func TestMain(m *testing.M) { pooled.Main(m, "1\t3\t0\t0\t0\t0\t*\n") }

func usual() bool { return dice.Seed(1) == 1 }

func unlucky(t *testing.T) {
	t.Parallel()
	if usual() {
		t.Error("late")
	}
}

func TestUnlucky(t *testing.T) { t.Run("a (b)/c|d", unlucky) }

func TestAlways(t *testing.T) { t.Error("late", usual()) }

func TestParentOfAnUnluckyOne(t *testing.T) {
	t.Run("a", unlucky)
	t.Error("late", usual())
}

func TestInCompany(t *testing.T) {
	spoilt := false
	t.Run("a", func(*testing.T) { spoilt = true })
	t.Run("b", func(t *testing.T) {
		if usual() && spoilt {
			t.Error("late")
		}
	})
}

func TestNoDice(t *testing.T) { t.Error("wrong") }

func TestPromise(t *testing.T) {
	if usual() {
		t.Error(pooled.Broken)
	}
}

func breaksLater(t *testing.T) {
	if dice.Seed(1) == rand.NewPCG(1, 2).Uint64() {
		t.Error(pooled.Broken)
	}
}

func TestPromiseBelowAMiss(t *testing.T) {
	t.Run("a", breaksLater)
	if usual() {
		t.Error("late")
	}
}

func TestPromiseAboveAMiss(t *testing.T) {
	t.Run("a", unlucky)
	breaksLater(t)
}

func TestPanicAfterAMiss(t *testing.T) {
	if !usual() {
		panic("on further dice")
	}
	t.Error("late")
}

func TestExit(*testing.T) { os.Exit(1) }

func TestSkipsFurtherDice(t *testing.T) {
	if !usual() {
		t.Skip()
	}
	t.Error("late")
}

func TestBugHides(t *testing.T) {
	var wrong error
	if !usual() {
		wrong = errors.New("late")
	}
	knownbug.Shows(t, "late", wrong)
}

func TestBugIsGone(t *testing.T) {
	usual()
	knownbug.Shows(t, "late", nil)
}

func TestUnluckyBesideAKnownContradiction(t *testing.T) {
	knownbug.Shows(t, "CONTRADICTED", errors.New("CONTRADICTED v-1\n  CONTRADICTED again"))
	unlucky(t)
}
