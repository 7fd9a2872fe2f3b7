package server

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/engine"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

const (
	// An open verdict is surveyed again after surveyEvery, since routes change and flows come and go.
	// A wide one waits for surveyShare times as long as its last survey took, if that is longer.
	surveyEvery = 10 * time.Second
	surveyShare = 200
	// resurveyAfter spaces the surveys of a verdict whose suspects keep changing, and the tries of one that fails.
	resurveyAfter = time.Second
	surveyPoll    = 100 * time.Millisecond
	// surveyTimeout leaves room for the widest, which takes some seconds.
	surveyTimeout = 30 * time.Second
	// hostsPerEntry verdicts on hosts share an entry, since they ask no shard.
	hostsPerEntry = 200
)

// surveyed is when a verdict was last surveyed, and how long that took.
type surveyed struct {
	at   time.Time
	took time.Duration
}

// surveyIncidents has the leader keep the log's records of what each incident hurts. It reads the shards as a look-up
// does, so inference neither waits for it nor depends on it. A new leader goes on from the records.
func (n *Node) surveyIncidents(ctx context.Context) {
	last := map[string]surveyed{}
	for wait.Sleep(ctx, surveyPoll) {
		if !n.IsLeader() {
			continue
		}
		for due := true; due && ctx.Err() == nil; {
			var latest state.Solved
			var records map[string]*affected.Record
			n.inspect(func(s *state.State) { latest, records = s.Latest(), s.AffectedRecords() })
			verdicts := dueForSurvey(latest.Verdicts, records, last, time.Now())
			if due = len(verdicts) > 0; due {
				began := time.Now()
				took := n.survey(ctx, &latest, verdicts, records)
				for _, v := range verdicts {
					last[v.ID] = surveyed{began, took}
				}
				wait.Sleep(ctx, min(took, maxRest))
			}
		}
	}
}

// dueForSurvey returns the verdict that has waited longest, those with a new place first, or else some on hosts. It forgets those that have gone.
func dueForSurvey(verdicts []verdict.Verdict, records map[string]*affected.Record, last map[string]surveyed, now time.Time) []*verdict.Verdict {
	var fresh, again, hosts []*verdict.Verdict
	listed := make(map[string]bool, len(verdicts))
	for i := range verdicts {
		v := &verdicts[i]
		listed[v.ID] = true
		covered, waited := records[v.ID].Covers(v), now.Sub(last[v.ID].at)
		switch {
		case waited < resurveyAfter, !v.Open() && records[v.ID] != nil:
		case covered && (v.OutOfSight() || waited < max(surveyEvery, surveyShare*last[v.ID].took)):
		case affected.AtHosts(v):
			hosts = append(hosts, v)
		case covered:
			again = append(again, v)
		default:
			fresh = append(fresh, v)
		}
	}
	maps.DeleteFunc(last, func(id string, _ surveyed) bool { return !listed[id] })
	longest := func(a, b *verdict.Verdict) int { return last[a.ID].at.Compare(last[b.ID].at) }
	switch {
	case fresh != nil:
		return []*verdict.Verdict{slices.MinFunc(fresh, longest)}
	case hosts != nil:
		return hosts[:min(len(hosts), hostsPerEntry)]
	case again != nil:
		return []*verdict.Verdict{slices.MinFunc(again, longest)}
	}
	return nil
}

// survey logs what is new of the verdicts, and returns how long it took to find. One that fails is due again.
func (n *Node) survey(ctx context.Context, latest *state.Solved, verdicts []*verdict.Verdict, records map[string]*affected.Record) time.Duration {
	began, found := time.Now(), make([]*affected.Set, len(verdicts))
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	err := n.host.Look(ctx, latest.Time, true, func(e engine.Lookup) {
		for i, v := range verdicts {
			found[i] = e.Affected(v)
		}
	})
	if err != nil {
		n.log.Debug("could not survey what an incident hurts", "verdict", verdicts[0].ID, "cause", err)
		return 0
	}
	var updates []affected.Update
	for i, v := range verdicts {
		updates = append(updates, affected.Updates(records[v.ID], v, found[i], latest.Time)...)
	}
	took, perEntry := time.Since(began), 1
	if len(verdicts) > 1 {
		perEntry = hostsPerEntry
	}
	for some := range slices.Chunk(updates, perEntry) {
		ticket := newTicket()
		entry, err := state.AffectedEntry(ticket, some)
		if err == nil {
			_, err = n.commit(ctx, evidencePatience, ticket, entry)
		}
		if err != nil {
			n.log.Debug("could not log what an incident hurts", "verdict", some[0].ID, "cause", err)
			break
		}
	}
	return took
}

// Reach counts what an incident has hurt, or returns nil if no record of that is kept.
func (v *View) Reach(found *verdict.Verdict) *api.Reach {
	record := v.Affected[found.ID]
	if record == nil {
		return nil
	}
	reach := &api.Reach{Summary: record.Summary, Whole: record.Whole() && (!found.Open() || record.Covers(found) && !affected.Untraceable(found))}
	reach.Sites = append([]string{}, reach.Sites...)
	return reach
}

// AffectedBy returns a page of the rows that the query's site and prefix select. With no record it has the verdict's own sample.
func (v *View) AffectedBy(found *verdict.Verdict, q api.Query) api.AffectedPage {
	page := api.AffectedPage{Watermark: v.Time}
	var table *affected.Table
	if reach := v.Reach(found); reach != nil {
		page.Reach, table = *reach, v.node.glances.paged.of(v.Affected[found.ID])
	} else {
		var sample affected.Set
		if e := found.Evidence; e != nil {
			sample.AddListed(e.Sites, e.Prefixes)
		}
		page.Summary, table = sample.Summary(), sample.Table()
	}
	page.Rows, page.Total = table.Page(q.Site, q.Prefix, q.Offset, q.Limit)
	if next := q.Offset + q.Limit; next < page.Total {
		page.Next = next
	}
	return page
}

// pagedRecord is the record that was last paged through, decoded.
type pagedRecord struct {
	// mu is held while one is decoded, so that readers cannot fill the memory with wide ones.
	mu     sync.Mutex
	record *affected.Record
	table  *affected.Table
}

func (p *pagedRecord) of(record *affected.Record) *affected.Table {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.record != record {
		p.record, p.table = record, record.Set().Table()
	}
	return p.table
}

func (n *Node) getAffected(r *http.Request, v *View) (any, error) {
	q, err := parseFilter(r, "site", "prefix", "offset", "limit")
	if err != nil {
		return nil, err
	}
	found, err := v.FreshVerdict(r.PathValue("id"))
	if err != nil {
		return nil, err
	}
	return v.AffectedBy(&found, q), nil
}
