package state

import (
	"testing"

	"hopscope/internal/model/verdict"
)

func TestAVerdictThatIsGoneSaysSoAndKeepsItsWatermark(t *testing.T) {
	l := &timeline{State: New()}
	l.solve(1, verdict.Verdict{ID: "v-1", State: verdict.Undetermined, Watermark: at(1)})
	l.solve(2, verdict.Verdict{ID: "v-1", State: verdict.Undetermined, Watermark: at(2)})
	if v, _ := l.Record().Verdict("v-1"); l.Record().Dropped(&v) {
		t.Error("it is dropped while it is listed")
	}
	l.solve(3)
	l.Past = nil
	if v, ok := l.Record().Verdict("v-1"); !ok || v.Watermark < at(2) || !l.Record().Dropped(&v) {
		t.Errorf("%+v", v)
	}
}
