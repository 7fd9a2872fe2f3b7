package alert

import (
	"testing"
	"time"

	"hopscope/internal/model/verdict"
)

// refute takes a named fault through a refutation, to where it gives up the name and hurts so much traffic.
func refute(h *hook, share float64) (disowned func(*verdict.Verdict)) {
	h.become(verdict.Named, func(v *verdict.Verdict) { v.ASNs = []uint32{64500} })
	named := h.last
	h.become(verdict.Undetermined, func(v *verdict.Verdict) {
		v.LastNamed = &verdict.LastNamed{Place: named.Place, ASNs: named.ASNs}
		v.Explain(verdict.Refuted)
	}).wait(45 * time.Second)
	h.shows("firing critical")
	at := h.Now
	disowned = func(v *verdict.Verdict) {
		v.RefutedAt, v.Loss, v.Impact = at, 0.1, &verdict.Impact{TrafficShare: share, Prefixes: 5}
		v.Explain(verdict.TooWeak)
	}
	h.become(verdict.Undetermined, disowned)
	return disowned
}

func TestARefutedNameStopsPaging(t *testing.T) {
	h := newHook(newStory(t))
	disowned := refute(h, 0.001)
	h.expect("Fault/v-1 ended refuted")
	h.shows("resolved critical refuted")
	h.wait(time.Minute).become(verdict.Undetermined, disowned).expect("Fault/v-1 ended refuted")
	h.become(verdict.Named, disowned)
	h.shows("firing critical")
}

func TestLargeHarmPagesOnWithoutItsRefutedNetwork(t *testing.T) {
	h := newHook(newStory(t))
	refute(h, 0.2)
	h.shows("firing critical")
	for _, a := range h.expect("Fault/v-1 ended replaced; Fault/v-1 firing") {
		if a.Ends == 0 && len(a.Labelled.ASNs) > 0 {
			t.Errorf("it still pages AS%d", a.Labelled.ASNs[0])
		}
	}
}
