//go:build long

package accuracy_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/archive"
	"hopscope/internal/tier"
)

var reportSeeds = flag.Uint64("report-seeds", 2, "how many days the providers' reports are checked on")

// loneNode is a cluster of one, to its archive.
type loneNode struct{ archive.Cluster }

func (loneNode) Now() (clock.Time, bool) { return 0, false }
func (loneNode) ShortOfDisk() bool       { return false }

// Whether a fault is named is the solver's part. A report must charge those that are, for their time, and nobody for anything else.
func TestProvidersReportsAgreeWithTheTrueFaults(t *testing.T) {
	t.Parallel()
	for seed := range *reportSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if short := reportOnADay(t, 3900+seed, false); short != nil {
				t.Error(short)
			}
		})
	}
}

// Any change to the solver's probing moves which seeds show it.
func TestKnownAFaultWhoseStartIsUnknownIsChargedUnderHalfItsTime(t *testing.T) {
	knownbug.MayShow(t, `AS\d+ is charged only from`, reportOnADay(t, 3902, false))
}

func TestAReportSaysWhichStartsAreUnknown(t *testing.T) {
	if short := reportOnADay(t, 3902, true); short != nil {
		t.Error(short)
	}
}

// reportOnADay fails on a charge that no fault bears out, and returns those for half of a fault's time or less.
// With excused, it leaves out those that say that their start is unknown.
func reportOnADay(t *testing.T, seed uint64, excused bool) (short error) {
	t.Parallel()
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	network, err := gen.Realistic.New("internet", "tiny", seed)
	check(err)
	check(gen.Schedule{Faults: 6, GapS: 100, HoldS: 60}.Stage(network, gen.Options{WarmS: 60}))
	past := archive.New(archive.Config{Path: filepath.Join(t.TempDir(), "HISTORY"), Cluster: loneNode{}, Log: slog.Default()})
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { past.Run(ctx) })
	defer running.Wait()
	defer stop()
	log, named := tier.Empty(), map[string]bool{}
	commit := func(entry []byte) *state.Cut {
		out := log.State.Apply(entry)
		if it := log.Book.Apply(0, log.State, &out); it.Addition != nil {
			past.Add(it.Addition)
		}
		return out.Work.Cut
	}
	_, err = lab.Virtual{Scenario: network.Scenario, Cores: 1, Answered: func(a verdict.Answer) {
		if cut := commit(state.CutEntry(a.Watermark)); cut != nil {
			entry, err := state.AnswerEntry(state.Solved{Cut: *cut, Verdicts: a.Verdicts}, log.State.Latest())
			check(err)
			commit(entry)
		}
		for _, v := range a.Verdicts {
			if v.State == verdict.Named || v.Closed != nil {
				named[v.ID] = v.Closed == nil && len(v.ASNs) > len(v.Bystanders)
			}
		}
	}}.Run(ctx)
	check(err)
	if err := past.Flush(ctx); err != nil {
		t.Fatal(err)
	}
	return checkReports(t, past, archive.Present{Verdicts: [][]verdict.Verdict{log.State.Latest().Verdicts}}, faultsByNetwork(network.Scenario), named, excused)
}

func checkReports(t *testing.T, past *archive.Archive, now archive.Present, faults map[uint32][]scenario.Event, named map[string]bool, excused bool) (short error) {
	for asn := range faults {
		r, err := past.Report(t.Context(), now, asn, api.Period{From: lab.VirtualStart, To: lab.VirtualStart.Add(time.Hour)})
		if err != nil {
			t.Fatal(err)
		}
		for _, in := range r.Incidents {
			const slackS = 10
			from, to := in.From.Sub(lab.VirtualStart).Seconds(), in.To.Sub(lab.VirtualStart).Seconds()
			within := func(e scenario.Event) bool { return from > e.AtS-slackS && to < e.UntilS+slackS }
			at := slices.IndexFunc(faults[asn], func(e scenario.Event) bool {
				return within(e) && (to-from > (e.UntilS-e.AtS)/2 || excused && in.Verdict.SinceUnknown)
			})
			switch delete(named, in.Verdict.ID); {
			case !slices.ContainsFunc(faults[asn], within):
				t.Errorf(pooled.FalseBlame+": AS%d is charged from %.0f s to %.0f s with %s at %v of %v, with the doubts %v",
					asn, from, to, in.Verdict.ID, in.Verdict.Links, in.Verdict.ASNs, in.Verdict.Doubts)
			case at < 0:
				short = errors.Join(short, fmt.Errorf("AS%d is charged only from %.0f s to %.0f s with %s", asn, from, to, in.Verdict.ID))
			default:
				t.Logf("charged %.1f s for %.0f s, under %s", to-from, faults[asn][at].UntilS-faults[asn][at].AtS, in.Verdict.ID)
			}
		}
	}
	for id, blames := range named {
		if blames {
			t.Errorf("%s is in no report", id)
		}
	}
	return short
}

// faultsByNetwork has an entry for every network. A link at a border is both sides'.
func faultsByNetwork(sc *scenario.Scenario) map[uint32][]scenario.Event {
	faults, links := map[uint32][]scenario.Event{}, sc.LinkIndex()
	for _, router := range sc.Routers {
		own := faults[router.ASN]
		for _, e := range sc.Events {
			if link := sc.Links[links[e.Link]]; e.Kind == scenario.LinkLoss && (link.A == router.ID || link.B == router.ID) {
				own = append(own, e)
			}
		}
		faults[router.ASN] = own
	}
	return faults
}
