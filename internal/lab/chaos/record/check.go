package record

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// Promise names what a finding breaks.
type Promise string

// The promises. Only Deadline depends on how fast the machine is.
const (
	ExactlyOnce     Promise = "exactly once"
	Linearizable    Promise = "linearizable reads"
	Watermark       Promise = "watermark"
	NoFalseBlame    Promise = "no false blame"
	NoFalseAllClear Promise = "no false all-clear"
	NeverStale      Promise = "never stale"
	Recovers        Promise = "recovery"
	Bounded         Promise = "bounded under overload"
	Deadline        Promise = "deadline"
)

// clockError is how far the cluster's time may be from the clients'.
const clockError = time.Second

// Finding is one broken promise.
type Finding struct {
	Promise Promise
	// At is 0 for what only the final accounts show.
	At   clock.Time
	Text string
}

// Report is the result of a check.
type Report struct {
	// Findings has the first few of each kind.
	Findings                                 []Finding
	Batches, Retried, Files                  int
	Results                                  uint64
	LinksChecked, Moves                      int
	Reads                                    map[Outcome]int
	LinkFaults, LinkFaultsNamed              int
	AckGap, WatermarkGap, Refusal, FreshWait time.Duration
	// Waits has one entry for each round.
	Waits []Waits
	// Unrepaired counts the files that were left with a flipped bit.
	Unrepaired int
}

// Waits are a round's longest. Only Fresh is measured if more than a minority was lost.
type Waits struct {
	Fault                 string
	EveryCopy             bool
	Ack, Watermark, Fresh time.Duration
}

type checker struct {
	*Record
	report Report
	kinds  map[string]int
	// served has the reads that were answered, in the order of their return.
	served []*Read
}

// Check judges the record of a run of the scenario.
func (r *Record) Check(sc *scenario.Scenario) Report {
	c := checker{Record: r, kinds: map[string]int{}}
	c.report = Report{Findings: slices.Clone(r.Mishaps), Reads: map[Outcome]int{}, Moves: r.Moves}
	for i := range r.Reads {
		read := &r.Reads[i]
		if c.report.Reads[read.Outcome]++; read.Outcome == Served {
			c.served = append(c.served, read)
		}
	}
	slices.SortFunc(c.served, func(a, b *Read) int { return cmp.Compare(a.Return, b.Return) })
	c.checkWrites()
	c.checkAccounts()
	c.checkOrder()
	c.checkAgreement()
	c.checkCounts()
	c.checkFreshness()
	c.checkRefusals()
	c.checkRounds()
	judge := score.NewJudge(sc)
	c.checkBlame(judge)
	c.checkEndings(judge)
	return c.report
}

func (c *checker) find(promise Promise, at clock.Time, format string, args ...any) {
	const examples = 3
	if c.kinds[format]++; c.kinds[format] <= examples {
		c.report.Findings = append(c.report.Findings, Finding{promise, at, fmt.Sprintf(format, args...)})
	}
}

// Describe places a finding in the run.
func (r *Record) Describe(f Finding) string {
	text := fmt.Sprintf("%s: %s", f.Promise, f.Text)
	if f.At == 0 {
		return text
	}
	text += fmt.Sprintf(" (at %s", showTime(f.At))
	if i := sort.Search(len(r.Rounds), func(i int) bool { return r.Rounds[i].From > f.At }); i > 0 {
		round := r.Rounds[i-1]
		text += fmt.Sprintf(", %.1f s into round %d, %s %s", f.At.Sub(round.From).Seconds(), i, round.Fault, round.Detail)
	}
	return text + ")"
}

func showTime(t clock.Time) string { return t.Std().Format("15:04:05.000") }

func (c *checker) checkBlame(judge *score.Judge) {
	var history verdict.History
	var last *Read
	for _, read := range c.served {
		if !read.Status {
			// The scorer takes a claim to stand until the next line, but in an outage no one reads it.
			if last != nil && read.Return.Sub(last.Return) > advanceWithin {
				none, atS := verdict.Answer{Watermark: last.Watermark}, last.Return.Sub(c.Start).Seconds()
				history.Observe(none, atS)
				history.End(none, atS, nil) // Observe adds no line for a verdict that only vanishes.
			}
			last = read
			history.Observe(read.Answer, read.Return.Sub(c.Start).Seconds())
		}
	}
	if last == nil {
		return
	}
	endS := last.Return.Sub(c.Start).Seconds()
	history.End(last.Answer, endS, nil)
	scored := judge.Score(history.Lines)
	for _, claim := range scored.Claims {
		if claim.Outcome == score.FalseBlame {
			c.find(NoFalseBlame, c.Start.Add(scenario.Seconds(claim.AtS)), "%s names %s: %s", claim.Verdict.ID, claim.Names, claim.Why)
		}
	}
	for _, fault := range scored.Faults {
		if fault.Found {
			c.report.LinkFaultsNamed++
		}
		if fault.Found || fault.Event.UntilS < endS {
			c.report.LinkFaults++
		}
	}
}

// curve is a quantity that only grows.
type curve []point

type point struct {
	at    clock.Time
	value uint64
}

// accumulate turns separate points into a curve, each joined with all before it.
func (c curve) accumulate(join func(a, b uint64) uint64) curve {
	slices.SortFunc(c, func(a, b point) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(c); i++ {
		c[i].value = join(c[i-1].value, c[i].value)
	}
	return c
}

func sum(a, b uint64) uint64     { return a + b }
func greater(a, b uint64) uint64 { return max(a, b) }

// before is the value just before the given time.
func (c curve) before(at clock.Time) uint64 {
	if i := sort.Search(len(c), func(i int) bool { return c[i].at >= at }); i > 0 {
		return c[i-1].value
	}
	return 0
}
