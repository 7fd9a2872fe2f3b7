package state

import (
	"errors"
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
