package solve

import (
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// A host that limits its replies loses more as soon as a trial probes it, and the fault beside it stays as it was.
func TestARiseThatIsNotTheHarmsOwnDoesNotDateIt(t *testing.T) {
	s := New(Defaults())
	s.atlas, s.Now = newAtlas(&seam.Globals{}), clock.FromSeconds(140)
	m := &member{Flow: new(seam.Flow)}
	for second := 40.; second < 140; second++ {
		m.Past = append(m.Past, bygone{clock.FromSeconds(second), count{100, 3*oneIf(second >= 70) + 6*oneIf(second >= 130)}})
	}
	v := &view{court: s.court(), trial: &trial{Live: true}, odds: newOdds(0.002), p: 0.025}
	v.listed = 1
	if began := v.date([]*witness{{member: m}}); began.At != clock.FromSeconds(70) {
		t.Errorf("it began %v", began)
	}
}

func TestAFirstMapsCorrectionsAreNoReroute(t *testing.T) {
	for at, want := range map[int]bool{10: false, 30: true} {
		s := New(Defaults())
		for second := 1; second <= 70; second++ {
			s.Now = clock.Time(time.Duration(second) * time.Second)
			s.noteMoves(&seam.Cut{Reports: []seam.Report{{Moves: 13 * int(oneIf(second == at))}}})
		}
		if s.stirredBefore(s.Now) != want {
			t.Errorf("moves at %d s: stirred is not %v", at, want)
		}
	}
}
