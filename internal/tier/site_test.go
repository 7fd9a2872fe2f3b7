package tier

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
)

func TestImportedSitesAddNothingToAnIdleLog(t *testing.T) {
	s := newSim(t, 1, 1)
	idle := func() (bytes int) {
		s.runFor(10 * time.Second)
		from := len(s.log)
		s.runFor(4 * time.Second)
		for _, entry := range s.log[from:] {
			bytes += len(entry)
		}
		return bytes
	}
	before, b := idle(), &evidence.Batch{Recorded: true}
	for i := range evidence.Ref(2000) {
		flow := evidence.Flow{Src: netip.AddrFrom4([4]byte{100, 64, byte(i >> 8), byte(i)}), Dst: netip.MustParseAddr("192.0.2.1"), Proto: evidence.UDP}
		b.Flows = append(b.Flows, evidence.FlowDef{Ref: i, Agent: fmt.Sprint("atlas-", i), Site: fmt.Sprint("atlas-", i), Flow: flow, Loose: true})
		b.Probes = append(b.Probes, evidence.Probes{Flow: i, Time: s.now.Add(-time.Hour), Sent: 3})
	}
	if out := s.commit(state.ChunkEntry(0, &api.Chunk{IDs: []api.RecordID{{1}}, Batch: evidence.Append(nil, b)}, b, s.now)); !out.Took {
		t.Fatal(out.Err)
	}
	if after := idle(); after > before*5/4 {
		t.Errorf("the idle log grew by %d bytes, and after the import by %d", before, after)
	}
}

func TestACopyThatLacksWhatItOwesHasAllGoOnFromTheirCounts(t *testing.T) {
	s := newSim(t, 1, 1)
	s.runFor(time.Second)
	s.commit(state.CutEntry(s.now + 1))
	sound, lacking := s.anyCopy(2), s.anyCopy(3)
	lacking.Outbox, s.mayStray = nil, true
	sound.Expect(s.Book.Shards[2].Seq + 1)
	lacking.Expect(s.Book.Shards[3].Seq + 1)
	if sound.Unsound != nil || lacking.Unsound == nil {
		t.Fatalf("%v; %v", sound.Unsound, lacking.Unsound)
	}
	if s.runFor(2 * time.Second); s.now.Sub(s.State.Latest().Time) > time.Second {
		t.Errorf("the watermark is %v old", s.now.Sub(s.State.Latest().Time))
	}
}
