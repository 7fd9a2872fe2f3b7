//go:build long

package engine_test

import (
	"bufio"
	"bytes"
	"encoding/gob"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
	"hopscope/internal/tier"
)

var (
	twinSeed = flag.Uint64("twins.seed", 1, "the first seed, or 0 for a fresh one")
	twinRuns = flag.Uint64("twins.runs", 1, "how many seeds")
	twinFor  = flag.Duration("twins.for", time.Hour, "start no seed after this long")
)

// twins are two copies of every shard on one log. The first is never restored nor read, and the second often is.
type twins struct {
	*testing.T
	*tier.Saved
	*rand.Rand
	scenario *scenario.Scenario
	shops    [2]*tier.Shop
	copies   [tier.Count][2]*tier.Copy
	// A snapshot may be packed long after it was taken, and the copy then takes the items since.
	packs [tier.Count]func(io.Writer) error
	since [tier.Count][]*tier.Item
	index uint64
	now   clock.Time
	// A busy shard is restored at one cut in every, and the solver's rulings lag by up to lag cuts.
	every, lag int
	busy       tier.Set
	answer     verdict.Answer
	senders    map[string]*sender
	verdicts   int
}

// sender is how an agent's batches are bent on their way.
type sender struct {
	hello           *evidence.Hello
	starts, skipped uint64
	held            [][]byte
	silentUntil     clock.Time
}

func (w *twins) check(err error) {
	if err != nil {
		w.Helper()
		w.Fatalf("at %v: %v", w.now.Sub(lab.VirtualStart), err)
	}
}

func (w *twins) commit(entry []byte) {
	w.index++
	out := w.State.Apply(entry)
	it := w.Book.Apply(w.index, w.State, &out)
	if it.Batch != nil {
		w.busy |= it.For
	}
	for _, id := range tier.All() {
		if !it.For.Has(id) {
			continue
		}
		w.check(w.copies[id][0].Take(&it))
		if w.give(id, &it); w.packs[id] != nil {
			w.since[id] = append(w.since[id], &it)
		}
	}
}

// speak logs a shard's outputs, but for the last few. The other copy checks them.
func (w *twins) speak(id tier.ID, but int) {
	for c := w.copies[id][0]; len(c.Outbox) > but; {
		offer := c.Outbox[0]
		entries, _ := w.Book.Entries(offer.Output, 1, 0, len(offer.Output.Data))
		for _, entry := range entries {
			w.commit(entry)
		}
		if offer.Answer != nil {
			entry, err := state.AnswerEntry(*offer.Answer, w.State.Latest())
			w.check(err)
			w.commit(entry)
		}
	}
}

// send may lose the batch, hold it back, or pass it off as that of a new start. The engine that drives the agents sees the same.
func (w *twins) send(b *evidence.Batch) error {
	s := w.senders[b.ID.Agent]
	if s == nil {
		s = &sender{hello: b.Hello}
		w.senders[b.ID.Agent] = s
	}
	switch w.IntN(1500) {
	case 0:
		s.starts, b.Hello = s.starts+1, s.hello
	case 1:
		s.silentUntil = w.now.Add(time.Duration(w.IntN(40)) * time.Second)
	case 2, 3, 4, 5, 6:
		s.skipped++
		*b = evidence.Batch{ID: b.ID, Hello: b.Hello}
	}
	b.ID.Incarnation, b.ID.Seq = b.ID.Incarnation+s.starts, b.ID.Seq+s.skipped
	entry := state.BatchEntry(0, state.NewReceipt(b, api.Sender{Clock: w.now}, w.now), evidence.Append(nil, b))
	if w.now < s.silentUntil {
		s.held = append(s.held, entry)
		return nil
	}
	w.commit(entry)
	for i := 0; i < 4 && len(s.held) > 0; i, s.held = i+1, s.held[1:] {
		w.commit(s.held[0])
	}
	return nil
}

func (w *twins) set(setting api.Setting, file []byte) {
	w.commit(state.NewUpload(w.index+1, setting, file).Entry(0, 0))
}

// setTargets leaves out a share of them.
func (w *twins) setTargets(less float64) (list []plan.Target) {
	var file []byte
	for _, t := range w.scenario.Targets() {
		if w.Float64() >= less && !slices.ContainsFunc(list, func(o plan.Target) bool { return o.Prefix == t.Prefix }) {
			file, list = fmt.Appendln(file, t.Prefix, t.Addr, t.Weight), append(list, t)
		}
	}
	w.set(api.Targets, file)
	return list
}

func (w *twins) cut(now clock.Time, driver *engine.Engine) {
	w.now = now
	w.commit(state.CutEntry(now))
	for _, id := range tier.Askable() {
		w.speak(id, 0)
	}
	w.compareAnswers()
	w.speak(tier.Solver, w.IntN(w.lag+1))
	switch w.IntN(600) {
	case 0, 1:
		driver.SetTargets(w.setTargets(w.Float64() / 2))
	case 2:
		w.commit(tier.Command{Handover: w.Book.Generation + 1}.Entry(0))
	case 3:
		w.set(api.Forbidden, fmt.Appendln(nil, w.scenario.Prefixes[w.IntN(len(w.scenario.Prefixes))].Prefix))
	}
	if w.IntN(16) == 0 {
		w.read()
	}
	for _, id := range tier.All() {
		if id == tier.Solver && w.IntN(w.every) == 0 || w.busy.Has(id) && w.IntN(4*w.every) == 0 {
			w.restore(id)
		}
	}
}

func (w *twins) compareAnswers() {
	var said [2][]byte
	for i, c := range w.copies[tier.Solver] {
		if len(c.Outbox) == 0 || c.Outbox[len(c.Outbox)-1].Answer == nil {
			return
		}
		answer := c.Outbox[len(c.Outbox)-1].Answer
		text, err := json.Marshal(answer)
		w.check(err)
		said[i], w.answer.Verdicts, w.verdicts = text, answer.Verdicts, max(w.verdicts, len(answer.Verdicts))
	}
	if !bytes.Equal(said[0], said[1]) {
		w.compare(tier.Solver)
		w.check(fmt.Errorf("the answers differ:\n%s\n%s", said[0], said[1]))
	}
}

// read looks things up in one copy only, as users do.
func (w *twins) read() {
	l := engine.Lookup{Atlas: w.copies[tier.Solver][1].Atlas(), Ask: func(q *shard.Question) (findings []*shard.Finding) {
		for _, id := range tier.Askable() {
			findings = append(findings, w.copies[id][1].Answer(q))
		}
		return findings
	}}
	l.Survey()
	l.Uplinks()
	l.Replies()
	l.Paths(api.Query{})
	for _, v := range w.answer.Verdicts {
		if v.Evidence != nil {
			l.Around(v.Evidence.Flows)
		}
	}
}

func (w *twins) restore(id tier.ID) {
	if w.IntN(max(1, 32/w.every)) == 0 {
		w.compare(id)
	}
	if w.packs[id] == nil || w.IntN(2) == 0 {
		w.snapshot(id)
	}
	var packed bytes.Buffer
	w.check(w.packs[id](&packed))
	restored, err := tier.ReadCopy(id, w.shops[1], &packed)
	w.check(err)
	w.copies[id][1] = restored
	for _, it := range w.since[id] {
		w.give(id, it)
	}
	w.snapshot(id)
}

func (w *twins) snapshot(id tier.ID) {
	w.packs[id], w.since[id] = w.copies[id][w.IntN(2)].Snapshot(w.index), nil
}

func (w *twins) give(id tier.ID, it *tier.Item) {
	err := w.copies[id][1].Take(it)
	if errors.Is(err, tier.ErrDiffers) && it.Index == w.index {
		w.compare(id)
	}
	w.check(err)
}

// compare finds a difference in what the copies would save, which may take long to show in their outputs.
func (w *twins) compare(id tier.ID) {
	if where := difference(w.saved(id, 0), w.saved(id, 1)); where != "" {
		w.check(fmt.Errorf("the copies of %v differ in %s", id, where))
	}
}

func (w *twins) saved(id tier.ID, twin int) any {
	var packed bytes.Buffer
	w.check(w.copies[id][twin].Snapshot(w.index)(&packed))
	r := bufio.NewReader(s2.NewReader(&packed))
	// The copy's position, and what the tier keeps beside the core.
	w.check(errors.Join(gob.NewDecoder(r).DecodeValue(reflect.Value{}), gob.NewDecoder(r).DecodeValue(reflect.Value{})))
	if id == tier.Solver {
		lists, err := w.shops[0].Lists(w.State.Settings)
		w.check(err)
		hub, err := engine.RestoreHub(r, engine.Config{}, func() *shard.Lists { return lists })
		w.check(err)
		return hub
	}
	saved, err := shard.Read(r)
	w.check(err)
	return saved
}

// troubled is a tiny network on which troubles of several classes overlap and end.
func troubled(t *testing.T, random *rand.Rand, seed uint64) *scenario.Scenario {
	quirks := []gen.Quirks{gen.Classic, gen.Realistic}[random.IntN(2)]
	net, err := quirks.New(gen.Families[random.IntN(len(gen.Families))].Name, "tiny", seed)
	if err != nil {
		t.Fatal(err)
	}
	var events []scenario.Event
	var names []string
	for len(names) < 3 {
		class := gen.Classes[random.IntN(len(gen.Classes))]
		// Each class is staged as if the network had another seed, or all would choose alike.
		net.Seed++
		if class.Stage(net, gen.Options{WarmS: float64(25 + 25*len(names)), Decoys: 2}) != nil {
			continue
		}
		for _, e := range net.Events {
			if random.IntN(2) == 0 {
				e.UntilS = e.AtS + float64(5+random.IntN(60))
			}
			events = append(events, e)
		}
		names = append(names, class.Name)
	}
	net.Events, net.DurationS = events, float64(150+random.IntN(4)/3*random.IntN(300))
	t.Log(net.Name, strings.Join(names, " "), net.DurationS)
	return net.Scenario
}

// eachSeed gives run a troubled network, and wants to know how many verdicts it had.
func eachSeed(t *testing.T, run func(*testing.T, *rand.Rand, *scenario.Scenario) int) {
	t.Parallel()
	first, began, verdicts := *twinSeed, time.Now(), 0
	if first == 0 {
		first = rand.Uint64N(1e12)
	}
	for seed := first; seed < first+*twinRuns && time.Since(began) < *twinFor; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			verdicts += run(t, random, troubled(t, random, seed))
		})
	}
	if verdicts == 0 {
		t.Error("no run had a verdict, so the solver was not put to the test")
	}
}

func TestARestoredCopyComputesWhatItsTwinDoes(t *testing.T) {
	eachSeed(t, func(t *testing.T, random *rand.Rand, sc *scenario.Scenario) int {
		w := &twins{T: t, Saved: tier.Empty(), Rand: random, scenario: sc, now: lab.VirtualStart, senders: map[string]*sender{}}
		w.every, w.lag = 4<<w.IntN(4), w.IntN(2)*w.IntN(4)
		for i := range w.shops {
			w.shops[i] = &tier.Shop{Engine: engine.Config{Shards: 1 + i}}
			for _, id := range tier.All() {
				w.copies[id][i] = tier.NewCopy(id, w.shops[i])
			}
		}
		var networks []byte
		for _, n := range sc.Networks() {
			networks = fmt.Appendln(networks, n.Prefix, n.ASN)
		}
		w.set(api.Networks, networks)
		w.setTargets(0)
		_, err := lab.Virtual{Scenario: sc, Cores: 1, Tap: w.send, Inspect: w.cut}.Run(t.Context())
		w.check(err)
		return w.verdicts
	})
}
