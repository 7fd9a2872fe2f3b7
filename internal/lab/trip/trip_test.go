package trip

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/timing"
	"hopscope/internal/tier"
)

const (
	ms    = time.Millisecond
	start = clock.Time(1e18)
)

// twoNodes is ten cuts, a second apart, that each reach both nodes after 10 ms. Node a has every site shard, and
// works 20 ms on each. Node b has them too, and is twice as slow. The solver rules on every second cut.
// odd may change how a copy does.
func twoNodes(t *testing.T, odd func(node string, id tier.ID, turn *timing.Spell) (runs bool)) string {
	var file bytes.Buffer
	for second := range 10 {
		cut := start.Add(time.Duration(second) * time.Second)
		for i, node := range []string{"a", "b"} {
			events := []timing.Event{{Stage: timing.Arrived, Cut: cut, Took: 10 * ms}}
			for _, id := range tier.All() {
				turn, took := timing.Spell{Work: time.Duration(i+1) * 20 * ms}, 10*ms
				if id == tier.Solver {
					took = 500 * ms
				}
				if id == tier.Solver && second%2 == 0 || !odd(node, id, &turn) {
					continue
				}
				done := timing.Event{Stage: timing.Done, Shard: id.String(), Cut: cut, Took: took + turn.Wait + turn.Work, Turn: turn, Total: turn}
				events = append(events, done, timing.Event{Stage: timing.Logged, Shard: done.Shard, Cut: cut, Took: done.Took + 10*ms})
			}
			n := uint64(second)
			reading := &timing.Reading{
				Events: events, Leads: i == 0, Results: 2e6 * n, Batches: 100 * n,
				Process: timing.Process{CPUSeconds: 1.5 * float64(n), QueuedSeconds: 0.25 * float64(n), Wakeups: 200 * n, LongWaits: 3 * n, Paused: time.Duration(n) * 4 * ms},
				Acks:    []timing.Bucket{{Within: 10 * ms, Count: 60 * n}, {Within: 100 * ms, Count: 98 * n}},
				Machine: timing.Machine{Stolen: float64(i * second), Links: map[string]timing.Link{"eth0": {In: 5e6 * n}, "lo": {In: n}}},
			}
			if err := json.NewEncoder(&file).Encode(Sample{Source: node, At: cut.Add(900 * ms), Node: reading}); err != nil {
				t.Fatal(err)
			}
		}
	}
	return file.String()
}

func wantInTable(t *testing.T, samples string, want ...string) {
	t.Helper()
	var run Run
	var table strings.Builder
	if err := run.Read(strings.NewReader(samples)); err != nil {
		t.Fatal(err)
	}
	if err := run.Write(&table, start, start.Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	for _, text := range want {
		if !strings.Contains(table.String(), text) {
			t.Errorf("%q is not in:\n%s", text, table.String())
		}
	}
}

func TestTheQuickerCopyCountsAndARulingCoversEarlierCuts(t *testing.T) {
	samples := twoNodes(t, func(_ string, id tier.ID, turn *timing.Spell) bool {
		if id == 3 {
			turn.Work *= 5
		}
		return true
	})
	wantInTable(t, samples,
		"2.000M results/s in 200 batches/s, on 3.0 cores: 1.5 CPU-s per million", "10 cuts. The samples follow 10 of",
		"| cut to 90% of them | 0.030 |", "| cut to the last | 0.110 |", "| cut to all reports in the log | 0.120 |",
		"| cut to ruling | 0.520 | 1.520 |", "| its last turn | 0.020 | 0.100 |",
		"| shard | sites-03 100% |", "| why | had more work 100% |",
		"| a | 0.25 | 1.5% | 4.0 |", "| a | 100% | 1.50 | 0.0 | 0.50 |", "| 100 | 10ms | over 100ms | 0 |", "| b | 0.00 | 0.00 | 0.00 | 0.00 | 1.00 | 5.0 |")
}

func TestWhyTheLastWasLast(t *testing.T) {
	onlyOnB := twoNodes(t, func(node string, id tier.ID, _ *timing.Spell) bool { return id != 3 || node == "b" })
	wantInTable(t, onlyOnB, "| node | b 100% |", "| why | ran on a slower machine 100% |")
	queued := twoNodes(t, func(_ string, id tier.ID, turn *timing.Spell) bool {
		if id == 3 {
			turn.Wait = 50 * ms
		}
		return true
	})
	wantInTable(t, queued, "| waiting for a core | 0.000 | 0.050 |", "| why | waited for a core 100% |")
}

func TestCutsThatALostShardNeverAnsweredAreCounted(t *testing.T) {
	samples := twoNodes(t, func(_ string, id tier.ID, _ *timing.Spell) bool { return id != 3 })
	wantInTable(t, samples, "10 cuts. The samples follow 0 of")
}

func TestFilesThatAreCutShortOrForeign(t *testing.T) {
	samples := twoNodes(t, func(string, tier.ID, *timing.Spell) bool { return true })
	wantInTable(t, samples[:len(samples)-20], "The samples follow 10 of")
	for text, want := range map[string]string{`{"at_s": 1}`: "line 1 is not from", samples + "words": "line 21"} {
		if err := new(Run).Read(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if err := new(Run).Write(new(strings.Builder), 0, start); err == nil {
		t.Error("no samples made a table")
	}
}
