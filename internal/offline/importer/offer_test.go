package importer

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/offline/recording"
)

// A node that salvages a chunk has only the batch's rounded times to tell which id is whose.
func TestIDsFollowTheTimesThatTheBatchHolds(t *testing.T) {
	var o offer
	addr := netip.MustParseAddr("192.0.2.1")
	def := evidence.FlowDef{Agent: "ams-1", Site: "ams", Flow: evidence.Flow{Src: addr, Dst: addr.Next(), Proto: evidence.UDP}}
	at := func(d time.Duration) clock.Time { return clock.Time(time.Hour + d) }
	o.add(api.RecordID{1}, recording.Pack(nil, &recording.Record{Def: def, Probes: evidence.Probes{Time: at(time.Microsecond), Sent: 1}}))
	o.add(api.RecordID{2}, recording.Pack(nil, &recording.Record{Def: def, IsTrace: true, Trace: evidence.Trace{Time: at(2 * time.Microsecond), Hops: []evidence.Hop{{TTL: 1}}}}))
	body, _, err := o.encode()
	if err != nil {
		t.Fatal(err)
	}
	if chunk, err := api.ParseChunk(body); err != nil || !slices.Equal(chunk.IDs, []api.RecordID{{2}, {1}}) {
		t.Errorf("the ids are %v: %v", chunk.IDs, err)
	}
}
