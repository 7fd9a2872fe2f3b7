package tier

import (
	"bufio"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"hopscope/internal/base/parallel"
	"hopscope/internal/engine"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
	"hopscope/internal/shard/topo"
)

// A solver that resumes after a longGap takes its findings for unwatched. It says nothing for settleFor, while their counts start to come.
const longGap, settleFor = 10 * time.Second, 3 * time.Second

// solverCore steps the hub once the log holds every site shard's report of a cut.
// So the watermark never passes a shard that is lost.
type solverCore struct {
	config engine.Config
	hub    *engine.Hub
	solverState
}

type solverState struct {
	Heir heir
	// Resuming is set from a handover until the first step.
	Resuming bool
	// Cuts and each shard's Reports wait for the slowest shard.
	Cuts    []*state.Cut
	Reports [shard.Count][]*Output
}

// heir is what a generation has from the last, beside its verdicts.
type heir struct {
	// Results is how many were counted before it.
	Results    uint64
	BlindUntil clock.Time
}

// rule makes the solver's output. found is nil while it gets over a crash.
func (h *heir) rule(cut *state.Cut, found *verdict.Answer, r *ruling) Offer {
	offer := Offer{Output: &Output{Cut: cut.Time}}
	if found != nil && h.Results+found.ResultsCounted != cut.Results {
		panic(fmt.Sprintf("the shards have counted %d results, but the log holds %d", h.Results+found.ResultsCounted, cut.Results))
	}
	if found != nil && cut.Time >= h.BlindUntil {
		offer.Answer = &state.Solved{Cut: *cut, Verdicts: found.Verdicts}
		// The evidence is left out, as it is from most answers in the log.
		r.Answer = xxhash.Sum64(must(json.Marshal(state.Solved{Cut: *cut, Verdicts: offer.Answer.Answer(cut.Time).Brief().Verdicts})))
	}
	offer.Output.Schema, offer.Output.Data = rulings.encode(r)
	return offer
}

func newSolverCore(config engine.Config, birth *Birth, lists *shard.Lists) *solverCore {
	s := &solverCore{config: config, hub: engine.NewHub(config, lists), solverState: solverState{Heir: heir{birth.Results, birth.BlindUntil}}}
	s.hub.Inherit(birth.Generation, birth.Verdicts)
	return s
}

func (s *solverCore) setLists(lists *shard.Lists) { s.hub.SetLists(lists) }

func (s *solverCore) take(it *Item) ([]Offer, error) {
	if it.Cut != nil {
		s.Cuts = append(s.Cuts, it.Cut)
	}
	if it.Output == nil {
		return nil, nil
	}
	s.Reports[it.Output.Shard] = append(s.Reports[it.Output.Shard], it.Output)
	if slices.ContainsFunc(s.Reports[:], func(waiting []*Output) bool { return len(waiting) == 0 }) {
		return nil, nil
	}
	cut, all, plain := s.Cuts[0], make([]*report, shard.Count), make([]*shard.Report, shard.Count)
	s.Cuts = slices.Clone(s.Cuts[1:])
	parallel.Each(s.config.Shards, shard.Count, func(_, i int) {
		o := s.Reports[i][0]
		if o.Cut != cut.Time {
			panic(fmt.Sprintf("%v reported the cut at %v in place of that at %v", o.Shard, o.Cut.Std(), cut.Time.Std()))
		}
		all[i], s.Reports[i] = must(o.asReport()), slices.Clone(s.Reports[i][1:])
		plain[i] = new(all[i].Report) // The output is shared, and lateSites edits this.
	})
	// Voters that were all restored from a backup see only an outage, so any may hide a history that has given out ids.
	gap := cut.Time.Sub(s.hub.Now) > longGap
	if s.hub.Tell(cut.Closed, cut.Retired); cut.Forked || gap && s.hub.Now != 0 {
		s.hub.Fork(cut.Time)
	}
	step := s.hub.Step
	if s.Resuming {
		step, s.Resuming = s.hub.Resume, false
		if gap {
			s.Heir.BlindUntil = max(s.Heir.BlindUntil, cut.Time.Add(settleFor))
		}
	}
	watched := cut.AsWatched(lateSites(cut, all, plain))
	watched.Crowded = crowdedSites(all)
	found, directive, crash := step(plain)
	offer := s.Heir.rule(&watched, found, &ruling{Directive: *directive})
	if offer.Answer != nil {
		offer.Answer.Unlisted = s.hub.Unlisted
	}
	return []Offer{offer}, crash
}

// lateSites returns when the shards last placed a result of each site that lags.
// It takes those that another shard keeps fresh out of the plain reports.
func lateSites(cut *state.Cut, reports []*report, plain []*shard.Report) map[string]clock.Time {
	late, visiting := map[string]clock.Time{}, map[string]clock.Time{}
	for _, r := range reports {
		for _, site := range r.Visitors {
			visiting[site.Name] = max(visiting[site.Name], site.Newest)
		}
	}
	for _, r := range plain {
		var lagging []topo.Site
		for _, site := range r.Sites {
			site.Newest = max(site.Newest, visiting[site.Name])
			if cut.Lags(site.Name, site.Newest) {
				late[site.Name], lagging = site.Newest, append(lagging, site)
			}
		}
		r.Sites = lagging
	}
	return late
}

func crowdedSites(reports []*report) (sites []string) {
	for _, r := range reports {
		sites = append(sites, r.Crowded...)
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// overhear skips all. The reports answer orders that this solver has not given.
func (s *solverCore) overhear(*Item) error { return nil }

func (s *solverCore) resume(b *Birth) {
	s.hub.Inherit(b.Generation, b.Verdicts)
	s.solverState = solverState{Heir: heir{b.Results, s.Heir.BlindUntil}, Resuming: true}
}

// salvage keeps nothing, since the hub has already outlived what it can.
func (s *solverCore) salvage() (core, error) { return nil, errors.ErrUnsupported }

func (s *solverCore) snapshot() func(io.Writer) error {
	saved, hub := s.solverState, s.hub.Snapshot()
	return func(w io.Writer) error { return errors.Join(gob.NewEncoder(w).Encode(&saved), hub.Write(w)) }
}

func (s *solverCore) restore(r *bufio.Reader, lists func() *shard.Lists) (err error) {
	if err = gob.NewDecoder(r).Decode(&s.solverState); err == nil {
		s.hub, err = engine.RestoreHub(r, s.config, lists)
	}
	return err
}

func (s *solverCore) plan(string, uint64, plan.Versions) plan.Update { return plan.Update{} }

func (s *solverCore) answer(*shard.Question) *shard.Finding { return new(shard.Finding) }

func (s *solverCore) atlas() *engine.Atlas { return s.hub.Atlas() }

func (s *solverCore) full() bool { return false }
