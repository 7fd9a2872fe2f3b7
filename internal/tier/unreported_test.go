package tier

import (
	"net/netip"
	"testing"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard"
)

func TestWhatALostShardHadNotReportedIsCountedAsUnplaced(t *testing.T) {
	t.Parallel()
	s, lost := simWithLinks(t), ID(shard.Everywhere.First())
	reported := s.Book.Shards[lost].Probes
	flow := evidence.Flow{Src: netip.MustParseAddr("100.64.0.1"), Dst: netip.MustParseAddr("192.0.2.1"), Proto: evidence.UDP}
	b := &evidence.Batch{Recorded: true, Flows: []evidence.FlowDef{{Agent: "a", Site: "a", Flow: flow}}, Probes: []evidence.Probes{{Time: s.now, Sent: 37}}}
	if out := s.commit(state.ChunkEntry(0, &api.Chunk{IDs: []api.RecordID{{1}}, Batch: evidence.Append(nil, b)}, b, s.now)); !out.Took {
		t.Fatal(out.Err)
	}
	s.crash(lost)
	if got := s.Book.Describe()[lost].Unplaced; got != reported+37 {
		t.Errorf("%d are unplaced, of %d that were reported and 37 that were not", got, reported)
	}
}
