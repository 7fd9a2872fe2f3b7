package record

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

func at(seconds float64) clock.Time { return clock.FromSeconds(1.8e9 + seconds) }

const seconds = 100

var marked = LinkCount{Link: verdict.Link{Near: netip.MustParseAddr("192.0.2.1"), Far: netip.MustParseAddr("192.0.2.2")}, Sent: 5}

// sound is the record of a perfect cluster. Each second it takes a batch of 10
// results from each of two sites, and then answers one status and one verdicts read.
func sound() *Record {
	r := &Record{Start: at(0), Links: []LinkCount{marked}, Made: map[string]uint64{"a": 10 * seconds}}
	for i := range seconds {
		s := float64(i)
		for _, site := range []string{"a", "b"} {
			r.Writes = append(r.Writes, &Write{
				ID: evidence.BatchID{Agent: site, Seq: uint64(i + 1)}, Site: site, Results: 10,
				Newest: at(s), Sent: at(s), Acked: at(s + 0.1), Attempts: 1, Saves: 1,
			})
		}
		answer := verdict.Answer{Watermark: at(s + 0.2), ResultsCounted: uint64(20 * (i + 1))}
		r.Reads = append(r.Reads,
			Read{Node: "n", Status: true, Call: at(s + 0.3), Return: at(s + 0.4), Outcome: Served, Answer: answer, Acknowledged: answer.ResultsCounted},
			Read{Node: "n", Call: at(s + 0.5), Return: at(s + 0.6), Outcome: Served, Answer: answer})
	}
	r.Rounds = []Round{{Fault: "kill", From: at(10), Until: at(20), Recovered: at(21), Minority: true}}
	for range 2 {
		r.Final = append(r.Final, Account{
			Node: "n", Status: api.Status{ResultsCounted: 20 * seconds}, Audit: api.Audit{Inherited: 20, Recounted: 20 * (seconds - 1)},
			Agents: []api.Agent{{Name: "a", Batches: seconds, Results: 10 * seconds}, {Name: "b", Batches: seconds, Results: 10 * seconds}},
			Links:  []LinkCount{marked, {Sent: 9}},
		})
	}
	return r
}

func (r *Record) status(second int) *Read   { return &r.Reads[2*second] }
func (r *Record) verdicts(second int) *Read { return &r.Reads[2*second+1] }

// age makes the sites' evidence stop getting newer at second 10.
func (r *Record) age(sites ...string) {
	for _, w := range r.Writes {
		if slices.Contains(sites, w.Site) {
			w.Newest = min(w.Newest, at(10))
		}
	}
}

func (r *Record) refuse(from, until int, outcome Outcome) {
	for i := 2 * from; i < 2*until; i++ {
		r.Reads[i].Outcome = outcome
	}
}

// A claim is judged whenever it is served, however long its watermark stands still, and at no other time.
func TestBlameIsJudgedWhenItIsRead(t *testing.T) {
	sc := gen.Demo(1, 1000)
	link := sc.Links[0]
	sc.Events = []scenario.Event{{AtS: 1, UntilS: 10, Kind: scenario.LinkLoss, Link: link.ID, From: link.A, Loss: 0.03}}
	place := verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Near: link.AAddr, Far: link.BAddr}}}
	for outcome, want := range map[Outcome]bool{Served: true, api.NoQuorum: false} {
		r := sound()
		r.verdicts(50).Verdicts = []verdict.Verdict{{ID: "v", State: verdict.Named, Symptom: verdict.Loss, Place: place}}
		for second := 51; second < 80; second++ {
			r.verdicts(second).Answer = r.verdicts(50).Answer
		}
		r.refuse(51, 80, outcome)
		if got := slices.ContainsFunc(r.Check(sc).Findings, func(f Finding) bool { return f.Promise == NoFalseBlame }); got != want {
			t.Errorf("with later reads %s, false blame is %v", outcome, got)
		}
	}
}

func TestAVerdictThatEndsBeforeItsFaultIsFound(t *testing.T) {
	sc := gen.Demo(1, 1000)
	link := sc.Links[0]
	sc.Events = []scenario.Event{{AtS: 1, UntilS: 80, Kind: scenario.LinkLoss, Link: link.ID, From: link.A, Loss: 0.03}}
	place := verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Near: link.AAddr, Far: link.BAddr}}}
	named, cleared := verdict.Verdict{ID: "v", State: verdict.Named, Symptom: verdict.Loss, Place: place}, verdict.Verdict{ID: "v", State: verdict.Cleared}
	for name, c := range map[string]struct {
		end   int
		then  []verdict.Verdict
		wrong bool
	}{"cleared early": {70, []verdict.Verdict{cleared}, true}, "gone early": {70, nil, true}, "cleared after the repair": {85, []verdict.Verdict{cleared}, false}} {
		r := sound()
		for second := 5; second < seconds; second++ {
			if r.verdicts(second).Verdicts = c.then; second < c.end {
				r.verdicts(second).Verdicts = []verdict.Verdict{named}
			}
		}
		r.refuse(30, 60, api.NoQuorum)
		if got := slices.ContainsFunc(r.Check(sc).Findings, func(f Finding) bool { return f.Promise == NoFalseAllClear }); got != c.wrong {
			t.Errorf("%s: a false all-clear is %v", name, got)
		}
	}
}

func TestAnAnswerThatIsOvertakenIsJudgedInItsPlace(t *testing.T) {
	sc := gen.Demo(1, 1000)
	link := sc.Links[0]
	sc.Events = []scenario.Event{{AtS: 1, UntilS: 50.7, Kind: scenario.LinkLoss, Link: link.ID, From: link.A, Loss: 0.03}}
	place := verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Near: link.AAddr, Far: link.BAddr}}}
	// The verdict is in every answer from second 30 on, except that of the slow read.
	for name, c := range map[string]struct {
		slow  int
		wrong bool
	}{"from before the verdict": {29, false}, "without the verdict": {40, true}, "without it, and returned after the repair": {49, true}} {
		r := sound()
		for second := 30; second < 55; second++ {
			r.verdicts(second).Verdicts = []verdict.Verdict{{ID: "v", State: verdict.Named, Symptom: verdict.Loss, Place: place}}
		}
		r.verdicts(c.slow).Verdicts, r.verdicts(c.slow).Return = nil, at(float64(c.slow)+1.8)
		if got := slices.ContainsFunc(r.Check(sc).Findings, func(f Finding) bool { return f.Promise == NoFalseAllClear }); got != c.wrong {
			t.Errorf("an answer %s: a false all-clear is %v", name, got)
		}
	}
}

func TestEachBreachIsFound(t *testing.T) {
	sc := gen.Demo(1, 1000)
	link := verdict.Link{Near: sc.Links[0].AAddr, Far: sc.Links[0].BAddr}
	name := func(read *Read, watermark clock.Time) {
		place := verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{link}}
		read.Verdicts = []verdict.Verdict{{ID: "v", State: verdict.Named, Symptom: verdict.Loss, Place: place, Watermark: watermark}}
	}
	if found := sound().Check(sc).Findings; len(found) > 0 {
		t.Fatalf("a sound record has %v", found)
	}
	for want, breach := range map[string]func(*Record){
		"saved as new 2 times":  func(r *Record) { r.Writes[3].Saves = 2 },
		"never acknowledged":    func(r *Record) { r.Writes[3].Acked = 0 },
		"rejected as invalid":   func(r *Record) { r.Writes[3].Acked, r.Writes[3].Rejected = 0, api.Invalid },
		"two different batches": func(r *Record) { r.Writes[2].ID = r.Writes[0].ID },
		"spooled 1001 results":  func(r *Record) { r.Made["a"]++ },
		"counts 1999 results":   func(r *Record) { r.Final[1].Status.ResultsCounted-- },
		"the audit of n":        func(r *Record) { r.Final[1].Audit.Problems = []string{"differs"} },
		"damaged its own disk":  func(r *Record) { r.Rotted, r.Final[1].Audit.Repaired = []string{"n/1.log"}, []string{"n/2.log"} },
		"has not repaired": func(r *Record) {
			r.Rotted, r.Final[1].Node, r.Final[1].Audit.Damage = []string{"m/1.log"}, "m", []api.Damage{{From: 7, Text: "m/1.log"}}
		},
		"for agent b":               func(r *Record) { r.Final[1].Agents[1].Batches++ },
		"counts 10 probes":          func(r *Record) { r.Final[1].Links[0].Sent *= 2 },
		"and n has":                 func(r *Record) { r.Final[1].Links[1].Lost++ },
		"went back by":              func(r *Record) { r.verdicts(5).Watermark-- },
		"fewer results":             func(r *Record) { r.verdicts(5).ResultsCounted-- },
		"went back for a link":      func(r *Record) { name(r.verdicts(5), at(5)); name(r.verdicts(6), at(4)) },
		"gives v the watermark":     func(r *Record) { name(r.verdicts(5), 0) },
		"differ at one watermark":   func(r *Record) { r.status(5).Status = false; name(r.status(5), at(5)) },
		"only 120 had been sent":    func(r *Record) { r.status(5).Acknowledged++ },
		"120 had been acknowledged": func(r *Record) { r.status(5).Acknowledged-- },
		"had been imported":         func(r *Record) { r.Writes[0].ID, r.status(0).ResultsCounted = evidence.BatchID{}, 0 },
		"before its watermark":      func(r *Record) { r.verdicts(99).ResultsCounted -= 41 },
		"in the future":             func(r *Record) { r.verdicts(99).Watermark = at(200) },
		"v names":                   func(r *Record) { name(r.verdicts(5), at(5)) },
		"served with a watermark":   func(r *Record) { r.verdicts(99).Call, r.verdicts(99).Return = at(161), at(162) },
		"does not list site b":      func(r *Record) { r.age("b") },
		"2 sites behind":            func(r *Record) { r.age("a", "b") },
		"without a majority":        func(r *Record) { r.CutOff = []Span{{"n", at(12), at(13)}} },
		"no_quorum after 2.1s":      func(r *Record) { r.refuse(5, 6, api.NoQuorum); r.status(5).Return = at(7.4) },
		"refused as stale while":    func(r *Record) { r.verdicts(12).Outcome = api.Stale },
		"stood still for 6s":        func(r *Record) { r.refuse(11, 16, api.NoQuorum) },
		"stood still for 31s": func(r *Record) {
			r.Rounds[0].EveryCopy, r.Rounds[0].Until, r.Rounds[0].Recovered = true, at(50), at(51)
			r.refuse(11, 41, api.NoQuorum)
		},
		"to be fresh again": func(r *Record) { r.refuse(20, 36, api.NoQuorum) },
		"acknowledged for 4s": func(r *Record) {
			for _, w := range r.Writes[22:28] {
				w.Acked = at(14.1)
			}
		},
	} {
		r := sound()
		breach(r)
		if found := r.Check(sc).Findings; !slices.ContainsFunc(found, func(f Finding) bool { return strings.Contains(f.Text, want) }) {
			t.Errorf("want %q, got %v", want, found)
		}
	}
}
