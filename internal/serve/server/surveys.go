package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/engine"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/affected"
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
	// A survey mostly waits for the shards, so surveysAtOnce go together.
	surveysAtOnce = 6
	// One that has been due for passedOverFor goes along with the new names, so that they starve nobody.
	passedOverFor = 5 * time.Second
	// New names may overdraw the allowance by this much, which the other surveys then wait out.
	namesOverdraft = 20 * time.Second
)

// surveyed is when a verdict's survey was last tried, and since when one has been owed.
type surveyed struct {
	at, since time.Time
	// due is when it began to wait for its turn.
	due time.Time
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
			n.glances.directory.drop()
			continue
		}
		for due := true; due && ctx.Err() == nil; {
			v := n.ownView()
			var cost time.Duration
			cost, due = n.surveyNext(ctx, &v.Solved, v.Changes, last, time.Now())
			// Surveys may always be due, so a review has its turn after each round of them.
			if n.classes.surveys.spend(cost, time.Now()) == 0 || due {
				cost, reviewDue := n.reviewNext(ctx, n.ownView(), reviewed)
				n.classes.surveys.spend(cost, time.Now())
				due = due || reviewDue
			}
		}
	}
}

// surveyNext marks the records that are final or late, and makes the surveys whose turn it is. Their cost is for the caller to pay.
func (n *Node) surveyNext(ctx context.Context, latest *state.Solved, changes []verdict.Verdict, last map[string]surveyed, now time.Time) (cost time.Duration, due bool) {
	records := n.affectedRecords()
	marks := finalRecords(latest, changes, records, last, now)
	if marks = append(marks, lateRecords(latest.Verdicts, records, last, now)...); marks != nil {
		n.logAffected(ctx, marks, hostsPerEntry)
		records = n.affectedRecords() // An update applies only to the version that it was made for.
	}
	verdicts := dueForSurvey(latest.Verdicts, records, last, now)
	debt := n.classes.surveys.spend(0, now)
	if len(verdicts) == 0 || debt > namesOverdraft || debt > 0 && !awaitsList(verdicts[0], records, last) {
		return 0, false
	}
	groups := groupsOf(verdicts)
	costs, hurting := make([]time.Duration, len(groups)), make([][]*verdict.Verdict, len(groups))
	var surveying sync.WaitGroup
	for i, group := range groups {
		surveying.Go(func() { costs[i], hurting[i] = n.survey(ctx, latest, group, records, last) })
	}
	surveying.Wait()
	for i, group := range groups {
		// Suspects keep changing, and may be hundreds. They have an allowance of their own, so that no name's list waits for them.
		var rest time.Duration
		if affected.Suspected(group[0]) {
			rest = n.classes.suspects.spend(costs[i], now)
		} else {
			cost += costs[i]
		}
		for j, v := range group {
			tried := last[v.ID]
			tried.at, tried.due = now, time.Time{}
			if hurting[i] != nil {
				tried = tried.logged(v, hurting[i][j], latest.Time)
			}
			tried.rest = rest
			last[v.ID] = tried
		}
	}
	return cost, true
}

// groupsOf puts the verdicts on hosts together, and each other one by itself.
func groupsOf(verdicts []*verdict.Verdict) (groups [][]*verdict.Verdict) {
	var hosts []*verdict.Verdict
	for _, v := range verdicts {
		if affected.AtHosts(v) {
			hosts = append(hosts, v)
		} else {
			groups = append(groups, []*verdict.Verdict{v})
		}
	}
	if hosts != nil {
		groups = append(groups, hosts)
	}
	return groups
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

// covered reports whether a record is of the verdict's present place. A suspect that gets its name keeps its place, but not its rows.
func covered(v *verdict.Verdict, record *affected.Record) bool {
	return record.Covers(v) && (record.Named || v.State != verdict.Named)
}

// awaitsList reports whether a place in the network has no list yet, or lacks its last one.
func awaitsList(v *verdict.Verdict, records map[string]*affected.Record, last map[string]surveyed) bool {
	return !affected.Suspected(v) && !affected.AtHosts(v) && (!covered(v, records[v.ID]) || v == last[v.ID].open)
}

// toSurvey returns the version of a verdict that is due for a survey, or nil.
func (s *surveyed) toSurvey(v *verdict.Verdict, record *affected.Record, now time.Time) *verdict.Verdict {
	if v.OutOfSight() {
		// Traffic that comes back, and clears it, has not been hurt.
		s.open = nil
	}
	switch waited := now.Sub(s.at); {
	case waited < resurveyAfter, waited < s.rest && v.State != verdict.Named:
	case !v.Open() && s.open != nil:
		return s.open
	case !v.Open() && record != nil:
	case covered(v, record) && (v.OutOfSight() || waited < surveyPeriod(record) && record.Pending == affected.Grows(v)):
	default:
		return v
	}
	return nil
}

// dueForSurvey returns the verdicts whose turn it is: the places that await a list, with one other that has been passed over,
// or else any, of which names go first. Those on hosts come last. It forgets the verdicts that have gone.
func dueForSurvey(verdicts []verdict.Verdict, records map[string]*affected.Record, last map[string]surveyed, now time.Time) []*verdict.Verdict {
	var first, passedOver, names, suspects, hosts []*verdict.Verdict
	listed := make(map[string]bool, len(verdicts))
	for i := range verdicts {
		id := verdicts[i].ID
		tried := last[id]
		v := tried.toSurvey(&verdicts[i], records[id], now)
		if v == nil || tried.due.IsZero() {
			tried.due = now
		}
		listed[id], last[id] = true, tried
		switch {
		case v == nil:
		case affected.AtHosts(v):
			hosts = append(hosts, v)
		case awaitsList(v, records, last):
			first = append(first, v)
		case now.Sub(tried.due) >= passedOverFor:
			passedOver = append(passedOver, v)
		case affected.Suspected(v):
			suspects = append(suspects, v)
		default:
			names = append(names, v)
		}
	}
	maps.DeleteFunc(last, func(id string, _ surveyed) bool { return !listed[id] })
	longest := func(most int, waiting []*verdict.Verdict) []*verdict.Verdict {
		slices.SortStableFunc(waiting, func(a, b *verdict.Verdict) int { return last[a.ID].due.Compare(last[b.ID].due) })
		return waiting[:min(len(waiting), most)]
	}
	turn := slices.Concat(longest(surveysAtOnce-1, first), longest(1, passedOver))
	if first == nil {
		turn = slices.Concat(longest(surveysAtOnce, passedOver), longest(surveysAtOnce, names), longest(surveysAtOnce, suspects))
	}
	return slices.Concat(turn[:min(len(turn), surveysAtOnce)], longest(hostsPerEntry, hosts))
}

// keptDirectory is the leader's, which all surveys share.
type keptDirectory struct {
	// mu is held while one is made.
	mu        sync.Mutex
	directory *engine.Directory
	made      time.Time
}

func (k *keptDirectory) drop() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.directory = nil
}

// directoryFor returns the kept directory, or a new one and its cost. It returns none if the verdict's survey reads none.
func (n *Node) directoryFor(ctx context.Context, v *verdict.Verdict, cut clock.Time) (d *engine.Directory, cost time.Duration, err error) {
	if !affected.Inferred(v) {
		return nil, 0, nil
	}
	k := &n.glances.directory
	k.mu.Lock()
	defer k.mu.Unlock()
	cost, err = n.host.Look(ctx, cut, host.AtLeisure, func(e engine.Lookup) {
		if d = k.directory; !d.Serves(e, time.Since(k.made)) {
			d = e.Directory(v.Began())
		}
	})
	if err == nil && d != k.directory {
		k.directory, k.made = d, time.Now()
	}
	return d, cost, err
}

// survey logs what is new of the verdicts, and returns what it cost to find.
// It also returns them with only the links that gave rows, or nil if it failed. It is then due again.
func (n *Node) survey(ctx context.Context, latest *state.Solved, verdicts []*verdict.Verdict, records map[string]*affected.Record, last map[string]surveyed) (time.Duration, []*verdict.Verdict) {
	hurting := make([]*verdict.Verdict, len(verdicts))
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	directory, cost, err := n.directoryFor(ctx, verdicts[0], latest.Time)
	if err != nil {
		n.log.Debug("could not find the prefixes' last routers", "cause", err)
		return cost, nil
	}
	var updates []affected.Update
	looking, err := n.host.Look(ctx, latest.Time, host.AtLeisure, func(e engine.Lookup) {
		for i, v := range verdicts {
			tried, record := last[v.ID], records[v.ID]
			hurting[i] = e.Hurting(v, tried.guesses.Links(record, v)...)
			found := e.AffectedAmong(hurting[i], directory)
			if len(hurting[i].Links) < len(v.Links) {
				found.Links = hurting[i].Links
			}
			if tried.cut != 0 && min(found.Joined, found.Left) > tried.cut {
				found.Partial = true // A route may have come and gone since the last survey.
			}
			var outdone *affected.Set
			if wider := tried.guesses.Outdone(hurting[i], latest.Time); wider != nil && record != nil && record.Named {
				outdone = e.AffectedAmong(wider, directory)
			}
			updates = append(updates, tried.guesses.Updates(record, v, found, outdone, latest.Time)...)
		}
	})
	if cost += looking; err != nil {
		n.log.Debug("could not survey what an incident hurts", "verdict", verdicts[0].ID, "cause", err)
		return cost, nil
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
