package tier

import (
	"bufio"
	"encoding/gob"
	"errors"
	"io"
	"slices"

	"hopscope/internal/engine"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
	"hopscope/internal/shard/topo"
)

// siteCore counts some sites' batches, reports at each cut, and obeys the solver where its ruling lands in the log.
type siteCore struct {
	config shard.Config
	shard  *shard.Shard
}

func newSiteCore(id ID, lists *shard.Lists) *siteCore {
	config := shard.Config{Index: int(id), Series: true}
	return &siteCore{config: config, shard: shard.New(config, lists)}
}

func (s *siteCore) setLists(lists *shard.Lists) { s.shard.SetLists(lists) }

func (s *siteCore) take(it *Item) ([]Offer, error) {
	switch {
	case it.Batch != nil && it.Route.Has(s.config.Index):
		return nil, s.shard.AddPresumed(it.Batch, it.Offset, it.Presumed, it.Route)
	case it.Output != nil && it.Output.Shard == Solver:
		r := must(it.Output.asRuling())
		s.shard.Obey(&r.Directive)
	case it.Cut != nil:
		s.shard.Ration(it.Short.Has(ID(s.config.Index)))
		counted, series := s.shard.CutSeries(it.Cut.Time)
		r, o := &report{Report: *counted, Visitors: s.shard.Visitors(), Crowded: s.shard.Crowded()}, &Output{Cut: it.Cut.Time, SeriesBytes: len(series)}
		r.Report.Sites = s.lagging(it.Cut, r.Report.Sites)
		var crash error
		if r.Report.Crash != "" {
			// Its stack differs between copies.
			crash, r.Report.Crash = errors.New(r.Report.Crash), ""
		}
		o.Schema, o.Data = reports.encode(r)
		o.Data, o.Results, o.Probes, o.Unplaced = append(o.Data, series...), r.Report.Results, r.Report.Probes, r.Report.Unplaced
		return []Offer{{Output: o}}, crash
	}
	return nil, nil
}

// lagging picks the sites that the cut expects and that are late, and adds those that the shard has never heard of.
// Any other would only be logged at every cut.
func (s *siteCore) lagging(cut *state.Cut, known []topo.Site) []topo.Site {
	late := slices.DeleteFunc(known, func(site topo.Site) bool { return !cut.Lags(site.Name, site.Newest) })
	for _, site := range cut.Fleet {
		if s.shard.Lacks(site.Site) {
			late = append(late, topo.Site{Name: site.Site})
		}
	}
	return late
}

// overhear obeys too, since rulings bring the ways back whose replies it counts.
func (s *siteCore) overhear(it *Item) error {
	if it.Cut != nil {
		s.shard.Ration(it.Short.Has(ID(s.config.Index)))
		s.shard.CutSeries(it.Cut.Time)
		return nil
	}
	_, err := s.take(it)
	return err
}

func (s *siteCore) resume(*Birth) {
	s.shard.Resume()
}

func (s *siteCore) salvage() (core, error) {
	kept, err := s.shard.Salvage()
	return &siteCore{config: s.config, shard: kept}, err
}

// unusedLinks come first in a saved shard. Earlier releases listed those of inherited verdicts there.
type unusedLinks []verdict.Link

func (s *siteCore) snapshot() func(io.Writer) error {
	snapshot := s.shard.Snapshot()
	return func(w io.Writer) error {
		return errors.Join(gob.NewEncoder(w).Encode(unusedLinks{}), snapshot.Write(w))
	}
}

func (s *siteCore) restore(r *bufio.Reader, lists func() *shard.Lists) error {
	if err := gob.NewDecoder(r).Decode(new(unusedLinks)); err != nil {
		return err
	}
	saved, err := shard.Read(r)
	if err == nil {
		s.shard = saved.Start(s.config, lists())
	}
	return err
}

func (s *siteCore) plan(agent string, incarnation uint64, have plan.Versions) plan.Update {
	return s.shard.Plan(agent, incarnation, have)
}

func (s *siteCore) answer(q *shard.Question) *shard.Finding { return s.shard.Answer(q) }

func (s *siteCore) atlas() *engine.Atlas { return nil }

func (s *siteCore) full() bool { return s.shard.Full() }
