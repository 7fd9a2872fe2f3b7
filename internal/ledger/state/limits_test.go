package state

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
)

// offer gives the code with which a batch is refused, both before the log and in it.
func offer(t *testing.T, s *State, r Receipt) (code api.Code) {
	t.Helper()
	r.ID.Agent, r.Results, r.Newest = "ams-1", 1, r.Received
	before := s.Check(&r)
	out := s.Apply(BatchEntry(1, r, nil))
	if refusal, refused := errors.AsType[*api.Error](out.Err); refused {
		code = refusal.Code
	}
	if (before == nil) != out.Took {
		t.Errorf("before the log: %v, but in it: %+v", before, out)
	}
	return code
}

func TestGrowthIsLimitedAndTheAllowanceComesBack(t *testing.T) {
	s := New()
	for i, step := range []struct {
		now    float64
		growth Growth
		want   api.Code
	}{
		{0, Growth{Flows: 100_000}, ""},
		{0, Growth{Flows: 1}, api.Throttled},
		{0, Growth{}, ""},
		{0, Growth{Links: 100_001}, api.TooLarge},
		{0, Growth{Links: 100_000}, ""},
		{10, Growth{Flows: 1001}, api.Throttled},
		{10, Growth{Links: 251}, api.Throttled},
		{10, Growth{Flows: 1000, Links: 250}, ""},
	} {
		s = restored(s)
		id := evidence.BatchID{Incarnation: uint64(i), Seq: 1}
		if got := offer(t, s, Receipt{ID: id, Received: at(step.now), Growth: step.growth}); got != step.want {
			t.Errorf("%+v: %q", step, got)
		}
	}
}

func TestASalvagedBatchFromTheFutureUsesNoAllowance(t *testing.T) {
	s := New()
	offer(t, s, Receipt{ID: evidence.BatchID{Incarnation: 1, Seq: 1}, Received: at(48 * 3600), Backlog: true, Salvaged: true})
	if code := offer(t, s, Receipt{ID: evidence.BatchID{Incarnation: 1, Seq: 2}, Received: at(1), Growth: Growth{Flows: 1}}); code != "" {
		t.Errorf("its agent's next flow is %s", code)
	}
}

func TestGapsAreLimitedButCanBeFilled(t *testing.T) {
	s := New()
	send := func(incarnation, seq uint64) api.Code {
		return offer(t, s, Receipt{ID: evidence.BatchID{Incarnation: incarnation, Seq: seq}, Received: epoch})
	}
	for run := range uint64(maxRuns) {
		send(1, 2*run+1)
	}
	got := [...]api.Code{send(1, 1<<40), send(2, 1), send(1, 2), send(2, 1)}
	if got != [...]api.Code{api.Throttled, api.Throttled, "", ""} {
		t.Errorf("got %q", got)
	}
}

func TestACredentialKeepsToItsFirstSite(t *testing.T) {
	s := New()
	for i, step := range []struct {
		Receipt
		want api.Code
		site string
	}{
		{Receipt{Credential: "old", Site: "ams"}, "", "ams"},
		{Receipt{Credential: "old", Site: "fra"}, api.Denied, "ams"},
		{Receipt{Credential: "old", Site: "fra", Backlog: true}, api.Denied, "ams"},
		{Receipt{Credential: "new", Site: "ams", Backlog: true}, "", "ams"},
		{Receipt{Credential: "new", Site: "fra"}, "", "fra"},
		{Receipt{Credential: "old"}, "", "ams"},
	} {
		s = restored(s)
		step.ID, step.Received = evidence.BatchID{Seq: uint64(i + 1)}, epoch
		if got := offer(t, s, step.Receipt); got != step.want || len(s.Sites) != 1 || s.Sites[step.site] == nil {
			t.Errorf("step %d: %q, with sites %v", i, got, s.Sites)
		}
	}
}

func TestAgentsNamesAreLimitedAndNoneIsForgotten(t *testing.T) {
	s := New()
	report := func(agent int, seq uint64, salvaged bool) Outcome {
		return s.Apply(BatchEntry(1, Receipt{ID: evidence.BatchID{Agent: fmt.Sprint(agent), Seq: seq}, Salvaged: salvaged}, nil))
	}
	for agent := range maxAgents {
		if out := report(agent, 1, false); !out.Took {
			t.Fatalf("agent %d: %v", agent, out.Err)
		}
	}
	if report(maxAgents, 1, false).Err == nil {
		t.Error("a name past the limit was taken")
	}
	if report(0, 1, false).Took || !report(0, 2, false).Took || !report(maxAgents, 1, true).Took {
		t.Error("at the limit, a repeat counts, or a known agent or salvage is refused")
	}
}

// The names are those that take the most room, and all sites then fall silent.
func TestAnAnswerFitsInAnEntryHoweverManySitesLag(t *testing.T) {
	const most, entryLimit = 24_000, 32 << 20
	s := New()
	name := func(kind string, n int) string { return fmt.Sprint(strings.Repeat("&", 240), kind, n) }
	imported := 0
	for ; imported < most; imported += 500 {
		b := &evidence.Batch{Recorded: true}
		for i := range 500 {
			b.Flows = append(b.Flows, evidence.FlowDef{Ref: evidence.Ref(i), Site: name("file", imported+i)})
			b.Probes = append(b.Probes, evidence.Probes{Flow: evidence.Ref(i), Time: epoch, Sent: 1})
		}
		if s.RoomForSitesOf(b, epoch) != nil {
			break
		}
		s.Apply(ChunkEntry(1, &api.Chunk{IDs: []api.RecordID{{byte(imported / 500)}}, Batch: []byte{0}}, b, epoch))
	}
	report := func(agent int, seq uint64) bool {
		id := evidence.BatchID{Agent: fmt.Sprint(agent), Seq: seq}
		return s.Apply(BatchEntry(1, Receipt{ID: id, Site: name("live", agent), Results: 1, Received: epoch, Newest: epoch}, nil)).Took
	}
	live := 0
	for live < most && report(live, 1) {
		live++
	}
	if imported < 2000 || live < 2000 || len(s.Sites) != imported+live || !report(0, 2) {
		t.Fatalf("of %d imported and %d live sites, %d are active, or one of them is refused", imported, live, len(s.Sites))
	}
	cut := s.Apply(CutEntry(at(30))).Work.Cut
	if size := len(must(AnswerEntry(Solved{Cut: *cut}, Solved{}))); len(cut.Lagging) != len(s.Sites) || size > entryLimit/2 {
		t.Errorf("an answer with %d sites takes %d bytes", len(cut.Lagging), size)
	}
	s.Apply(must(ChangeEntry(1, Change{RetireSite: name("live", 1000)})))
	if !report(live, 1) {
		t.Error("a retired site made no room")
	}
}
