package state

import (
	"testing"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
)

func TestWhatAnotherLogAcknowledgedIsAlwaysCounted(t *testing.T) {
	s := New()
	entry := func(seq uint64, site string, second float64) []byte {
		b := agentBatch("ams", seq, 5, at(second))
		r := NewReceipt(b, api.Sender{Clock: at(second)}, at(second))
		r.Site, r.Credential, r.Growth = site, "id", Growth{Flows: 10}
		return BatchEntry(1, r, evidence.Append(nil, b))
	}
	s.Apply(entry(1, "ams", 5000))

	old := appendText(appendText([]byte{version1, byte(kindBatch), entryHeaderSize - 1: 0}, "ams-1"), "ams")
	old = evidence.Append(appendNumbers(old, 0, 7, 4, 5, int64(epoch), 0, 0), agentBatch("ams", 4, 5, epoch))
	b := recorded("ams", 1, epoch)
	oldChunk := ChunkEntry(1, &api.Chunk{IDs: []api.RecordID{{1}}, Batch: evidence.Append(nil, b)}, b, epoch)
	oldChunk[0] = version1

	for name, stray := range map[string][]byte{
		"before its allowance was spent": entry(2, "ams", 0),
		"under another site":             entry(3, "fra", 5000),
		"a batch of version 1":           old,
		"a chunk of version 1":           oldChunk,
	} {
		if s.Holds(EvidenceEntry(9, stray)) {
			t.Errorf("%s is held before it is counted", name)
		}
		if out := s.Apply(EvidenceEntry(9, stray)); !out.Took || out.Ticket != 9 {
			t.Errorf("%s: %+v", name, out)
		}
		if out := s.Apply(EvidenceEntry(9, stray)); out.Took || out.Err != nil || !s.Holds(EvidenceEntry(9, stray)) {
			t.Errorf("%s, again: %+v", name, out)
		}
	}
}

func TestAChunkLosesOnlyTheRecordsThatAreKnown(t *testing.T) {
	b := recorded("ams", 1, epoch)
	hops := []evidence.Hop{{TTL: 1}, {TTL: 2}}
	// In order, these are worth 1, 2, 4 and 8 results.
	b.Traces = []evidence.Trace{{Time: at(2), Hops: hops}}
	b.Probes = []evidence.Probes{{Time: at(1), Sent: 1}, {Time: at(2), Sent: 4}, {Time: at(3), Sent: 8}}
	ids := []api.RecordID{{1}, {2}, {3}, {4}}
	entry := ChunkEntry(1, &api.Chunk{IDs: ids, Batch: evidence.Append(nil, b)}, b, epoch)
	for known := uint64(1); known < 16; known++ {
		s := New()
		for i, id := range ids {
			if known>>i&1 == 1 {
				s.Imports.add(id)
			}
		}
		rest, err := ChunkWithout(2, entry, s.Apply(entry).Known, epoch)
		if rest != nil {
			s.Apply(rest)
		}
		if got := s.Totals.Results; err != nil || got != 15-known || len(s.Apply(entry).Known) != len(ids) {
			t.Errorf("with %04b known, %d more results were counted: %v", known, got, err)
		}
	}
}

func TestTheListThatWasGivenLastWinsInWhateverOrderHistoriesMeet(t *testing.T) {
	set := func(s *State, c Command, text string) {
		c.Subject = ListSubject(api.Forbidden)
		s.Apply(c.Entry(NewUpload(uint64(c.Given), api.Forbidden, []byte(text)).Entry(Ticket(c.Given), 0)))
	}
	histories := []*State{New(), New(), New()}
	for try, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {2, 0, 1}, {0, 2, 1}} {
		texts := []string{"192.0.2.1", "192.0.2.2", "192.0.2.3"}
		if try == 3 {
			texts[2] = texts[0]
		}
		for i := range histories {
			histories[i] = New()
			histories[i].Apply(CutEntry(at(float64(-i)))) // The later it was given, the staler its cut.
			set(histories[i], Command{Given: at(float64(1 + i))}, texts[i])
		}
		own := histories[order[0]]
		own.Apply(CutEntry(at(100)))
		for _, i := range order[1:] {
			if c, _ := own.StrayList(histories[i], api.Forbidden, ""); c != nil {
				set(own, *c, texts[i])
			}
		}
		if got := string(must(own.Setting(api.Forbidden).Text())); got != texts[2] {
			t.Errorf("in the order %v, the list is %s", order, got)
		}
	}
}

func TestAFastClockCountsAgainstAStrayListOnlyIfItSetThatHistorysTime(t *testing.T) {
	history := func(text string, given float64, offset time.Duration) *State {
		s, c := New(), Command{Subject: ListSubject(api.Forbidden), Given: at(given)}
		s.Apply(c.Entry(NewUpload(1, api.Forbidden, []byte(text)).Entry(1, 0)))
		s.ClockOffsets["fast"] = offset
		return s
	}
	own := history("192.0.2.1", 10, time.Hour)
	if c, err := own.StrayList(history("192.0.2.2", 20, time.Hour), api.Forbidden, "fast"); c == nil {
		t.Errorf("a later list, by the median's time, was refused: %v", err)
	}
	if c, _ := own.StrayList(history("192.0.2.2", 3605, 0), api.Forbidden, "fast"); c != nil {
		t.Error("an earlier list, by the fast clock's time, was taken")
	}
}
