package server

import (
	"context"
	"fmt"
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
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
	"hopscope/internal/tier/host"
)

const (
	// An open verdict is surveyed again after surveyEvery, since routes change and flows come and go.
	// A wide one waits surveyPerPrefix for each of its prefixes, up to surveyWideEvery.
	surveyEvery, surveyWideEvery = 10 * time.Second, 30 * time.Second
	surveyPerPrefix              = time.Millisecond
	// A record is no longer whole once its survey is overdue by lateAfter.
	lateAfter = 15 * time.Second
	// resurveyAfter spaces the surveys of a verdict whose suspects keep changing, and the tries of one that fails.
	resurveyAfter = time.Second
	surveyPoll    = 100 * time.Millisecond
	// surveyTimeout leaves room for the widest, which takes some seconds.
	surveyTimeout = 30 * time.Second
	// hostsPerEntry verdicts on hosts share an entry, since they ask no shard.
	hostsPerEntry = 200
)

// surveyed is when a verdict's survey was last tried, and since when one has been owed.
type surveyed struct {
	at, since time.Time
	// cut is that of the last one that was logged.
	cut clock.Time
	// guesses are unknown to a new leader, which keeps their rows unless the record is young.
	guesses affected.Guesses
	// open is the version to survey once more when the verdict ends, for the traffic that has come since.
	open *verdict.Verdict
	// final is set once that survey is logged.
	final bool
	// rest is how long after that try the verdict must wait while it has no name.
	rest time.Duration
}

// logged notes that the last try succeeded.
func (s surveyed) logged(v, hurting *verdict.Verdict, cut clock.Time) surveyed {
	next := surveyed{at: s.at, since: s.at, cut: cut, guesses: s.guesses.After(hurting, cut), final: v == s.open}
	if !next.final && affected.Grows(v) {
		next.open = new(*v)
	}
	return next
}

// surveyIncidents has the leader keep the log's records of what each incident hurts. It reads the shards as a look-up
// does, so inference does not depend on it. A new leader goes on from the records.
func (n *Node) surveyIncidents(ctx context.Context) {
	last, reviewed := map[string]surveyed{}, map[string]clock.Time{}
	for wait.Sleep(ctx, surveyPoll) {
		if !n.IsLeader() {
			clear(last)
			clear(reviewed)
			continue
		}
		for due := true; due && ctx.Err() == nil; {
			v := n.ownView()
			var cost time.Duration
			cost, due = n.surveyNext(ctx, &v.Solved, v.Changes, last, time.Now())
			if !due {
				cost, due = n.reviewNext(ctx, n.ownView(), reviewed)
			}
			wait.Sleep(ctx, n.classes.surveys.spend(cost, time.Now()))
		}
	}
}

// surveyNext marks the records that are final or late, and makes one survey if any is due. Its cost is what the caller has to rest for.
func (n *Node) surveyNext(ctx context.Context, latest *state.Solved, changes []verdict.Verdict, last map[string]surveyed, now time.Time) (cost time.Duration, due bool) {
	records := n.affectedRecords()
	marks := finalRecords(latest, changes, records, last, now)
	if marks = append(marks, lateRecords(latest.Verdicts, records, last, now)...); marks != nil {
		n.logAffected(ctx, marks, hostsPerEntry)
		records = n.affectedRecords() // An update applies only to the version that it was made for.
	}
	verdicts := dueForSurvey(latest.Verdicts, records, last, now)
	if len(verdicts) == 0 {
		return 0, false
	}
	cost, hurting := n.survey(ctx, latest, verdicts, records, last)
	// Suspects keep changing, and may be hundreds. They have an allowance of their own, so that no name's list waits for them.
	var rest time.Duration
	if verdicts[0].State == verdict.Undetermined && !affected.AtHosts(verdicts[0]) {
		rest = n.classes.suspects.spend(cost, now)
		cost = 0
	}
	for i, v := range verdicts {
		tried := last[v.ID]
		tried.at = now
		if hurting != nil {
			tried = tried.logged(v, hurting[i], latest.Time)
		}
		tried.rest = rest
		last[v.ID] = tried
	}
	return cost, true
}

func (n *Node) affectedRecords() (records map[string]*affected.Record) {
	n.inspect(func(s *state.State) { records = s.AffectedRecords() })
	return records
}

// surveyPeriod goes by a record's size. The time that a survey took is mostly that of waiting for the shards.
func surveyPeriod(r *affected.Record) time.Duration {
	return min(max(surveyEvery, time.Duration(r.Prefixes)*surveyPerPrefix), surveyWideEvery)
}

// finalRecords returns an update for each ended verdict that is owed no more surveys. A new leader learns here of those that are.
func finalRecords(latest *state.Solved, changes []verdict.Verdict, records map[string]*affected.Record, last map[string]surveyed, now time.Time) (final []affected.Update) {
	for i := range latest.Verdicts {
		v := &latest.Verdicts[i]
		tried, record := last[v.ID], records[v.ID]
		if v.Open() || record == nil || !record.Pending || tried.open != nil {
			continue
		}
		if tried.final {
			final = append(final, affected.Final(v.ID, record))
		} else if open, ended := lastOpen(changes, v); open != nil && open.OutOfSight() {
			final = append(final, affected.Final(v.ID, record))
		} else if open != nil {
			tried.open, tried.since = open, now.Add(-latest.Time.Sub(ended))
			last[v.ID] = tried
		}
	}
	return final
}

// lastOpen returns an ended verdict's last open version, or nil, and the watermark at which it ended.
func lastOpen(changes []verdict.Verdict, v *verdict.Verdict) (open *verdict.Verdict, ended clock.Time) {
	ended = v.Watermark
	for i := len(changes) - 1; i >= 0; i-- {
		if version := &changes[i]; version.ID == v.ID && version.Open() {
			open = new(*version)
			open.Evidence = v.Evidence
			return open, ended
		} else if version.ID == v.ID {
			ended = version.Watermark
		}
	}
	return nil, ended
}

// lateRecords returns an update for each whole record whose survey is long overdue.
func lateRecords(verdicts []verdict.Verdict, records map[string]*affected.Record, last map[string]surveyed, now time.Time) (late []affected.Update) {
	for i := range verdicts {
		v := &verdicts[i]
		switch tried, record := last[v.ID], records[v.ID]; {
		case tried.since.IsZero(), !v.Open() && tried.open == nil, v.OutOfSight(), !record.Whole():
			tried.since = now
			last[v.ID] = tried
		case now.Sub(tried.since) > surveyPeriod(record)+lateAfter && !affected.AtHosts(v):
			late = append(late, affected.Late(v.ID, record))
		}
	}
	return late
}

// dueForSurvey returns the verdict that has waited longest, those with a new place first, or else some on hosts. It forgets those that have gone.
func dueForSurvey(verdicts []verdict.Verdict, records map[string]*affected.Record, last map[string]surveyed, now time.Time) []*verdict.Verdict {
	var fresh, again, hosts []*verdict.Verdict
	listed := make(map[string]bool, len(verdicts))
	for i := range verdicts {
		v := &verdicts[i]
		listed[v.ID] = true
		// A suspect that gets its name keeps its place, but not the rows that stood in for a name.
		covered, waited := records[v.ID].Covers(v) && (records[v.ID].Named || v.State != verdict.Named), now.Sub(last[v.ID].at)
		tried := last[v.ID]
		if tried.open != nil && v.OutOfSight() {
			// Traffic that comes back, and clears it, has not been hurt.
			tried.open = nil
			last[v.ID] = tried
		}
		switch {
		case waited < resurveyAfter, waited < tried.rest && v.State != verdict.Named:
		case !v.Open() && tried.open != nil:
			fresh = append(fresh, tried.open)
		case !v.Open() && records[v.ID] != nil:
		case covered && (v.OutOfSight() || waited < surveyPeriod(records[v.ID]) && records[v.ID].Pending == affected.Grows(v)):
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

// survey logs what is new of the verdicts, and returns what it cost to find.
// It also returns them with only the links that gave rows, or nil if it failed. It is then due again.
func (n *Node) survey(ctx context.Context, latest *state.Solved, verdicts []*verdict.Verdict, records map[string]*affected.Record, last map[string]surveyed) (time.Duration, []*verdict.Verdict) {
	hurting := make([]*verdict.Verdict, len(verdicts))
	found, outdone := make([]*affected.Set, len(verdicts)), make([]*affected.Set, len(verdicts))
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	cost, err := n.host.Look(ctx, latest.Time, host.AtLeisure, func(e engine.Lookup) {
		for i, v := range verdicts {
			hurting[i] = e.Hurting(v, last[v.ID].guesses.Links(records[v.ID], v)...)
			if found[i] = e.Affected(hurting[i]); len(hurting[i].Links) < len(v.Links) {
				found[i].Links = hurting[i].Links
			}
			if cut := last[v.ID].cut; cut != 0 && min(found[i].Joined, found[i].Left) > cut {
				found[i].Partial = true // A route may have come and gone since the last survey.
			}
			if wider := last[v.ID].guesses.Outdone(hurting[i], latest.Time); wider != nil && records[v.ID] != nil && records[v.ID].Named {
				outdone[i] = e.Affected(wider)
			}
		}
	})
	if err != nil {
		n.log.Debug("could not survey what an incident hurts", "verdict", verdicts[0].ID, "cause", err)
		return cost, nil
	}
	var updates []affected.Update
	for i, v := range verdicts {
		updates = append(updates, last[v.ID].guesses.Updates(records[v.ID], v, found[i], outdone[i], latest.Time)...)
	}
	perEntry := 1
	if len(verdicts) > 1 {
		perEntry = hostsPerEntry
	}
	if !n.logAffected(ctx, updates, perEntry) {
		return cost, nil
	}
	return cost, hurting
}

// logAffected reports whether all the updates were committed.
func (n *Node) logAffected(ctx context.Context, updates []affected.Update, perEntry int) bool {
	for some := range slices.Chunk(updates, perEntry) {
		ticket := newTicket()
		entry, err := state.AffectedEntry(ticket, some)
		if err == nil {
			_, err = n.commit(ctx, evidencePatience, ticket, entry)
		}
		if err != nil {
			n.log.Debug("could not log what an incident hurts", "verdict", some[0].ID, "cause", err)
			return false
		}
	}
	return true
}

// Reach counts what an incident has hurt, or returns nil if no record of that is kept.
func (v *View) Reach(found *verdict.Verdict) *api.Reach {
	record := v.Affected[found.ID]
	if record == nil {
		return nil
	}
	current := v.isFinal(found.ID, nil)
	if found.Open() {
		// A silent site leaves it as old as an overdue survey does.
		current = record.Covers(found) && !affected.Untraceable(found) && (affected.AtHosts(found) || v.heardSince(v.Now.Add(-surveyEvery-lateAfter), nil))
	}
	reach := &api.Reach{Summary: record.Summary, Whole: record.Whole() && current}
	reach.Sites = append([]string{}, reach.Sites...)
	return reach
}

// AffectedBy returns a page of the rows that the query's site and prefix select. With no record it has the verdict's own sample.
func (v *View) AffectedBy(ctx context.Context, found *verdict.Verdict, q api.Query) (_ api.AffectedPage, err error) {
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
	var rows []affected.Row
	rows, page.Total = table.Page(q.Site, q.Prefix, q.Offset, q.Limit)
	if page.Total == 0 && q.Site != "" {
		page.Rows = affected.Unadvised(nil)
		return page, v.knowsSite(q.Site, v.LastVersions())
	}
	if next := q.Offset + q.Limit; next < page.Total {
		page.Next = next
	}
	page.Rows, err = v.advise(ctx, found, fmt.Sprint(q), rows)
	return page, err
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
	return v.AffectedBy(r.Context(), &found, q)
}
