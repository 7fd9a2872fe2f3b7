package state

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"time"

	"hopscope/internal/model/affected"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// Past either bound, the records of the incidents that were first surveyed longest ago go, unless they are still listed.
const (
	maxAffectedBytes   = 64 << 20
	maxAffectedRecords = maxChanges
)

const (
	// batchSpan is more than the time that one batch's results cover.
	batchSpan = 3 * time.Second
	// Past maxBrought separate times in one cut, each joins the nearest.
	maxBrought = 16
)

// AffectedEntry offers updates to the records of what incidents have hurt.
func AffectedEntry(ticket Ticket, updates []affected.Update) ([]byte, error) {
	return jsonEntry(kindAffected, ticket, updates)
}

// applyAffected replaces the map, so readers and snapshots may keep the old one.
func (s *State) applyAffected(body []byte) (out Outcome) {
	var updates []affected.Update
	if err := json.Unmarshal(body, &updates); err != nil {
		return Outcome{Err: err}
	}
	records := make(map[string]*affected.Record, len(s.Affected)+len(updates))
	maps.Copy(records, s.Affected)
	for i := range updates {
		u := &updates[i]
		if next := u.Apply(records[u.ID]); next != nil {
			records[u.ID], out.Took = next, true
		}
	}
	if out.Took {
		s.trimAffected(records, maxAffectedBytes, maxAffectedRecords)
		s.Affected = records
	}
	return out
}

// trimAffected goes a tenth below the bounds, so that it seldom has to sort.
func (s *State) trimAffected(records map[string]*affected.Record, mostBytes, most int) {
	size := 0
	for _, r := range records {
		size += r.Size()
	}
	if size <= mostBytes && len(records) <= most {
		return
	}
	ids, listed := slices.Sorted(maps.Keys(records)), byID(s.Committed.Verdicts)
	slices.SortStableFunc(ids, func(a, b string) int { return cmp.Compare(records[a].Began, records[b].Began) })
	for _, id := range ids {
		// Hosts going off and on must not push out the few wide incidents, which take the bytes and not the count.
		crowds := len(records) > most-most/10 && records[id].Prefixes <= 1
		if listed[id] == nil && (size > mostBytes-mostBytes/10 || crowds) {
			size -= records[id].Size()
			delete(records, id)
		}
	}
}

// AffectedRecords returns what each incident has hurt, by id.
func (s *State) AffectedRecords() map[string]*affected.Record { return s.Affected }

// AffectedArrears says which of those late evidence may have outdated.
func (s *State) AffectedArrears() affected.Arrears { return s.Arrears }

// noteEvidence takes the time of a batch's newest result, and that of its sender's last before it, or 0.
// A batch that ends a silence stands for the backlog that follows it, but not for all of a long absence.
func (s *State) noteEvidence(newest, before clock.Time) {
	oldest := newest.Add(-batchSpan)
	if before != 0 && before <= newest {
		oldest = max(before, newest.Add(-recordedSiteLife))
	}
	if s.beforeVersion5() {
		return
	}
	nearest, gap := 0, time.Duration(math.MaxInt64)
	for i, t := range s.Brought {
		if apart := max(t.From.Sub(newest), oldest.Sub(t.To)); apart < gap {
			nearest, gap = i, apart
		}
	}
	if gap > batchSpan && len(s.Brought) < maxBrought {
		s.Brought = append(s.Brought, verdict.Spell{From: oldest, To: newest})
		return
	}
	t := &s.Brought[nearest]
	t.From, t.To = min(t.From, oldest), max(t.To, newest)
}

// HasSite reports whether a site of that name is active.
func (s *State) HasSite(name string) bool { return s.Sites[name] != nil }

// HistoryIsCut reports whether older changes than those in Changes may have been dropped.
func (r Record) HistoryIsCut() bool { return len(r.Changes) > maxChanges-maxChanges/10 }
