package solve_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/even"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/recount"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/lab/survey"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve"
)

var (
	seeds = flag.Uint64("seeds", 1, "run each script with so many seeds")
	looks = flag.Bool("looks", false, "log each look at a trial")
)

// scriptsPerFile is how many of each file's scripts are run. The tag long lifts it.
var scriptsPerFile = 1

// TestScripts runs the scripts in testdata, whose README.md describes them.
func TestScripts(t *testing.T) {
	files, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(files) == 0 {
		t.Fatal("no scripts", err)
	}
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		parts := strings.Split("\n"+string(text), "\n== ")[1:]
		for _, part := range parts[:min(scriptsPerFile, len(parts))] {
			title, body, _ := strings.Cut(part, "\n")
			t.Run(strings.TrimSuffix(filepath.Base(file), ".txt")+"/"+title, func(t *testing.T) {
				t.Parallel()
				s := parse(t, body)
				for seed := range *seeds {
					s.check(t, s.network.scenario(t, s.seed+seed, s.seconds))
				}
			})
		}
	}
}

type script struct {
	network network
	// recorded plays an even recording in place of agents. unjoined keeps from the solver which addresses are one router's.
	recorded, unjoined bool
	wants              []want
	seconds            float64
	// seed is the first to run.
	seed uint64
	// worries allows undetermined verdicts that no want is about, and names named ones. With allNamed no fault may be missed.
	worries, names, allNamed bool
	// unsolved is the kind of known bug that it shows, if any.
	unsolved string
	// shows is the pattern of a known bug's problems.
	shows string
	// contradicted marks a known claim that is right, but lists a link that the raw evidence clears.
	contradicted bool
}

// A want is a state that a verdict must have reached by a time, or must be in at that time.
type want struct {
	line, label, state string
	seconds            float64
	exactly            bool
}

func parse(t *testing.T, body string) *script {
	s := &script{seed: 1}
	for line := range strings.Lines(body) {
		words := strings.Fields(line)
		if len(words) == 0 || words[0] == "#" {
			continue
		}
		switch words[0] {
		case "probes":
			s.recorded = words[1] == "recorded"
		case "seed":
			s.seed = uint64(number(t, words[1]))
		case "aliases":
			s.unjoined = words[1] == "none"
		case "unsolved":
			s.unsolved = cmp.Or(strings.Join(words[1:], " "), "miss")
		case "shows":
			s.shows = strings.Join(words[1:], " ")
		case "contradicted":
			s.contradicted = true
		case "allow":
			s.worries, s.names = true, words[1] == "right"
		case "all":
			s.worries, s.names, s.allNamed = true, true, true
		case "until":
			s.seconds = max(s.seconds, number(t, words[1]))
		case "by", "at":
			w := want{strings.TrimSpace(line), words[2], strings.Join(words[3:], " "), number(t, words[1]), words[0] == "at"}
			s.wants, s.seconds = append(s.wants, w), max(s.seconds, w.seconds)
		default:
			s.network.read(t, words)
		}
	}
	return s
}

func number(t *testing.T, word string) float64 {
	n, err := strconv.ParseFloat(word, 64)
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func (s *script) play(t *testing.T, sc *scenario.Scenario) []verdict.Line {
	if s.recorded {
		var history verdict.History
		var answer verdict.Answer
		e := engine.New(engine.Config{Shards: 1})
		for now, batch := range even.Record(sc, even.Options{LinkRate: 60}) {
			e.Add(batch, 0)
			answer = e.Cut(now)
			history.Observe(answer, now.Sub(even.Start).Seconds())
		}
		history.End(answer, sc.DurationS, nil)
		return history.Lines
	}
	newSolver := func() engine.Solver {
		solver := solve.New(solve.Defaults())
		if *looks {
			solver.Log = func(line string) { t.Log(line) }
		}
		if s.unjoined {
			return unjoined{solver}
		}
		return solver
	}
	checker := recount.New(survey.NewGraph(sc).Alias)
	tap := func(b *evidence.Batch) error { checker.Add(b); return nil }
	result, err := lab.Virtual{Scenario: sc, Cores: 1, Solver: newSolver, Tap: tap, Answered: checker.Watch}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	contradicted := joined(checker.CheckHistory(result.History.Lines))
	switch {
	case s.contradicted && sc.Seed == s.seed:
		knownbug.Shows(t, s.shows, contradicted)
	case s.contradicted:
		knownbug.MayShow(t, s.shows, contradicted)
	case contradicted != nil:
		t.Error(pooled.Broken, "the raw evidence contradicts", contradicted)
	}
	return result.History.Lines
}

// unjoined is a solver that is told nothing of routers.
type unjoined struct{ *solve.Solver }

func (u unjoined) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	bare, globals := *cut, *cut.Globals
	globals.Routers, bare.Globals = nil, &globals
	return u.Solver.Step(&bare)
}

// A change is one verdict's new state, in a script's words.
type change struct {
	seconds   float64
	id, state string
}

// linkName matches a link as the scorer names it. Only parallel links need their ids.
var linkName = regexp.MustCompile(`\b\w+-\w+\((.*?)\)`)

func changes(judge *score.Judge, history []verdict.Line) (all []change) {
	last := map[string]string{}
	for _, line := range history {
		for _, v := range line.Verdicts {
			state := fmt.Sprint(v.State, " ", v.Symptom)
			switch v.State {
			case verdict.Named:
				state += " " + linkName.ReplaceAllString(judge.Names(&v.Place), "$1")
			case verdict.Undetermined:
				state += " " + v.Reason
			}
			if last[v.ID] != state {
				all, last[v.ID] = append(all, change{line.AtS, v.ID, state}), state
			}
		}
	}
	return all
}

func (s *script) check(t *testing.T, sc *scenario.Scenario) {
	history, judge := s.play(t, sc), score.NewJudge(sc)
	all, report := changes(judge, history), judge.Score(history)
	var blames []string
	misses := s.unmet(all)
	for _, f := range report.Faults {
		if s.allNamed && !f.Found {
			misses = append(misses, "missed: "+f.What)
		}
	}
	for _, c := range report.Claims {
		if c.Outcome != score.Right {
			blames = append(blames, fmt.Sprintf("%s: %s %s: %s", c.Outcome, c.Verdict.ID, c.Names, c.Why))
		}
	}
	if len(blames)+len(misses) > 0 || testing.Verbose() {
		var told strings.Builder
		for _, c := range all {
			fmt.Fprintf(&told, "\n%6.1f %s %s", c.seconds, c.id, c.state)
		}
		t.Logf("seed %d:%s", sc.Seed, told.String())
	}
	expect := knownbug.Shows
	if sc.Seed > s.seed || s.unsolved == "sometimes" {
		expect = knownbug.MayShow
	}
	switch s.unsolved {
	case "":
		blames = append(blames, misses...)
	case "blame":
		expect(t, s.shows, joined(blames))
		return
	default:
		expect(t, s.shows, joined(misses))
	}
	if err := joined(blames); err != nil {
		t.Error(err)
		logAllClears(t, report)
	}
}

// logAllClears has a script that failed count as a false all-clear, if it had one.
func logAllClears(t *testing.T, report score.Report) {
	for _, f := range report.Faults {
		if f.FalseAllClear != "" {
			t.Log(pooled.FalseAllClear, f.What, f.FalseAllClear)
		}
	}
}

func joined(problems []string) error {
	if len(problems) == 0 {
		return nil
	}
	return errors.New(strings.Join(problems, "\n"))
}

// unmet returns the wants that were not met in their order, and the verdicts that were not wanted.
func (s *script) unmet(all []change) (problems []string) {
	labels, reached := map[string]string{}, map[string]int{}
	for _, w := range s.wants {
		first, bound := reached[w.label]
		i := first
		for ; i < len(all) && all[i].seconds <= w.seconds; i++ {
			c := all[i]
			later := func(o change) bool { return o.id == c.id && o.seconds <= w.seconds }
			if (labels[c.id] == w.label || !bound && labels[c.id] == "") && w.fits(c.state) && (!w.exactly || !slices.ContainsFunc(all[i+1:], later)) {
				break
			}
		}
		if i == len(all) || all[i].seconds > w.seconds {
			problems = append(problems, "not met: "+w.line)
			continue
		}
		labels[all[i].id], reached[w.label] = w.label, i
	}
	for _, c := range all {
		if labels[c.id] == "" && (!s.worries || !s.names && strings.HasPrefix(c.state, "named")) {
			problems, labels[c.id] = append(problems, "not wanted: "+c.id), "?"
		}
	}
	return problems
}

// fits compares whole states, unless the want ends in dots.
func (w want) fits(state string) bool {
	start, open := strings.CutSuffix(w.state, "...")
	return state == w.state || open && strings.HasPrefix(state+" ", start)
}
