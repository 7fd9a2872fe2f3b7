package host

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"hopscope/internal/ledger"
	"hopscope/internal/ledger/state"
	"hopscope/internal/tier"
)

func TestAnOutputOfAnySizeEntersTheLogOnce(t *testing.T) {
	const size = ledger.MaxEntry + 9<<20
	s, book, logged := state.New(), new(tier.Book), 0
	var took *tier.Output
	commit := func(entry []byte) {
		out := s.Apply(entry)
		if it := book.Apply(1, s, &out); it.Output != nil {
			took = it.Output
		}
		logged += len(entry)
	}
	commit(state.CutEntry(1))
	data := bytes.Repeat([]byte("0123456"), size/7)
	var twins [2]*Host
	var offerings [2]offering
	for i := range twins {
		twins[i] = &Host{self: string(rune('a' + i)), book: book}
		twins[i].runners[0] = new(runner)
		twins[i].runners[0].outbox.Store(&[]tier.Offer{{Output: &tier.Output{Seq: 1, Cut: 1, Schema: []byte{1}, Data: data}}})
	}
	for round := 0; took == nil; round++ {
		var queue [][]byte
		for i, h := range twins {
			entries, _ := h.due(0, &offerings[i])
			// The log refuses proposals while too much is waiting.
			for waiting := 0; len(entries) > 0 && waiting < ledger.MaxEntry; entries = entries[1:] {
				if waiting += len(entries[0]); twins[0].Admit(1, entries[0]) {
					queue = append(queue, entries[0])
				}
			}
			offerings[i].sent = offerings[i].sent.Add(-time.Duration(round%2) * 2 * offerAgainAfter)
		}
		for _, entry := range queue {
			commit(entry)
		}
		if round > 20 {
			t.Fatalf("%d bytes were logged, and the output is not whole", logged)
		}
	}
	if !bytes.Equal(took.Data, data) || logged > size+size/100 {
		t.Errorf("%d bytes were logged for an output of %d", logged, len(took.Data))
	}
}

func TestOnABusyClusterTheQuickerTwinSpeaks(t *testing.T) {
	for cores, want := range map[float64]bool{0.1: false, 3: true} {
		synctest.Test(t, func(t *testing.T) {
			book := &tier.Book{Cuts: 1}
			book.Shards[0] = tier.Line{Hosts: []tier.Host{{Addr: "a"}, {Addr: "b"}}, Author: tier.AuthorOf("b"), Cores: cores}
			h := &Host{self: "a", book: book, offerTakes: 30 * time.Millisecond}
			h.runners[0] = new(runner)
			h.runners[0].outbox.Store(&[]tier.Offer{{Output: &tier.Output{Seq: 1, Cut: 1, Schema: []byte{1}, Data: []byte{1}}}})
			var o offering
			if entries, _ := h.due(0, &o); entries != nil {
				t.Error("it did not wait for the twin's offer, which may be on its way")
			}
			time.Sleep(40 * time.Millisecond)
			if entries, _ := h.due(0, &o); (entries != nil) != want {
				t.Errorf("with %v cores busy, it offered %d entries", cores, len(entries))
			}
		})
	}
}
