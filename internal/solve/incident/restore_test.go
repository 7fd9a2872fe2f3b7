package incident

import (
	"bytes"
	"encoding/gob"
	"testing"

	"hopscope/internal/model/verdict"
)

// A twin that is restored between two readings must take on the same witnesses, or its pins differ.
func TestARestoredBookTakesNoEchoForANewHarm(t *testing.T) {
	const heavy, light = 0.3, 0.03
	b := newBench(1, heavy, 0, func(float64, int) float64 { return heavy })
	panel := func(id uint32, placed bool, rate float64) *Panel {
		p := &Panel{ID: id, Placed: placed, Baseline: 0.003, Rate: rate, Share: 1}
		for _, w := range b.Incidents[0].Groups[0].Members {
			flow := *w.Flow
			flow.Tuple.Dst = flow.Tuple.Dst.Next()
			p.Flows = append(p.Flows, Candidate{Flow: &flow, From: 1, To: 2, Suffered: true})
			b.flows[flow.Key()] = &flow
		}
		return p
	}
	other := b.Open(verdict.Loss, "")
	other.Describe(&Finding{Place: link, Seen: start, Loss: heavy, Evidence: new(verdict.Evidence)}, start)
	other.Watch(panel(1, true, heavy), start)
	b.until(2)

	var saved bytes.Buffer
	var restored Book
	if err := gob.NewEncoder(&saved).Encode(&b.Book); err != nil {
		t.Fatal(err)
	}
	if err := gob.NewDecoder(&saved).Decode(&restored); err != nil {
		t.Fatal(err)
	}
	for name, book := range map[string]*Book{"running": &b.Book, "restored": &restored} {
		in := book.Incidents[0]
		in.Watch(panel(2, false, light), book.Now)
		if in.Has(2) {
			t.Errorf("the %s book watches what may be the other fault's echo", name)
		}
	}
}
