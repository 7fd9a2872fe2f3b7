package alert

import (
	"testing"

	"hopscope/internal/model/verdict"
)

func window(id string) func(*verdict.Verdict) { return func(v *verdict.Verdict) { v.Maintenance = id } }

func TestAFaultPagesOnlyOutsideItsWindow(t *testing.T) {
	newStory(t).become(verdict.Named, window("m")).become(verdict.Cleared, window("m")).drop().expect("")
	h := newHook(newStory(t).become(verdict.Named, window("m")))
	h.shows("")
	h.become(verdict.Named, window(""))
	h.shows("firing critical")
	h.become(verdict.Named, window("n"))
	h.shows("resolved critical maintenance")
	h.become(verdict.Named, window(""))
	h.shows("firing critical")
}

func TestAFaultThatComesBackInAWindowIsNotSaidToBeOver(t *testing.T) {
	h := newHook(newStory(t).become(verdict.Named))
	h.shows("firing critical")
	h.become(verdict.Cleared)
	h.become(verdict.Named, window("m"))
	h.shows("resolved critical maintenance")
}
