package solve

import (
	"testing"
	"time"

	"hopscope/internal/model/seam"
)

// Traces of new flows can take all the replies of a host that limits them, for a few seconds.
func TestAHostThatAnswersAgainIsNotProvedDeadByItsSilence(t *testing.T) {
	const first, lostFor, lasts = 100, 6, int64(20 * time.Second / slotLength)
	for _, answers := range []bool{false, true} {
		host := place{Kind: target, Far: hopAddr('t')}
		probes := new(arm)
		for at := range int64(lostFor) {
			probes.Slots = append(probes.Slots, slot{At: first + at, Both: count{10, 10}})
		}
		probes.Slots = append(probes.Slots, slot{At: first + lasts, Both: count{2, 2 * oneIf(!answers)}})
		v, _ := viewOf(nil)
		w := &witness{member: &member{Flow: new(seam.Flow), Arms: []*arm{probes}}, crosses: true}
		v.Live, v.Suspect, v.odds = true, host, newOdds(leastBase)
		v.panel, v.byID = []*witness{w}, map[seam.FlowID]*witness{1: w}
		v.sumAll()
		w.path = v.path(w.Flow)
		if proved := v.provedBySilence(&rival{place: host, on: []crossing{{witness: w}}}); proved == answers {
			t.Errorf("it answers again: %v; it is proved dead: %v", answers, proved)
		}
	}
}
