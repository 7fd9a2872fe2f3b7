package state

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

const (
	// A verdict's evidence is far larger than the rest of it. It is logged when
	// the claim changes and then at this interval, a few verdicts at a time.
	evidenceInterval  = 5 * time.Second
	evidencePerAnswer = 16
)

// Solved is the engine's answer for a cut.
type Solved struct {
	Cut
	Verdicts []verdict.Verdict `json:"verdicts,omitempty"`
	// Unlisted ones watch the places of closed verdicts. Only a new engine reads them.
	Unlisted []verdict.Verdict `json:"unlisted,omitempty"`
}

// Answer returns the verdicts with their evidence, and the sites that are behind
// at the given cluster time. It does not check that they may be served.
func (a *Solved) Answer(now clock.Time) verdict.Answer {
	return verdict.Answer{
		Watermark: a.Time, EvidenceThrough: a.EvidenceThrough(), ResultsCounted: a.Results, SitesBehind: a.sitesBehind(now), Verdicts: a.Verdicts,
	}
}

// Stale says why the answer may not be served at the given cluster time, or
// returns "" if it may.
func (a *Solved) Stale(now clock.Time) string {
	switch {
	case a.Time != 0 && now.Sub(a.Time) > StaleAfter:
		return fmt.Sprintf("the watermark is %v old: inference is behind, or the cluster was down", now.Sub(a.Time).Round(time.Second))
	case a.Sites == 0:
		return "no site has sent recent evidence"
	case now > a.FreshUntil:
		return fmt.Sprintf("over half of the %d active sites have sent nothing newer than %v",
			a.Sites-a.Outvoted, (now.Sub(a.FreshUntil) + StaleAfter).Round(time.Second))
	case a.TargetsProbed != 0 && now.Sub(a.TargetsProbed) > StaleAfter:
		return fmt.Sprintf("no target has been probed for %v: the list of targets is empty, or all are forbidden or have never answered",
			now.Sub(a.TargetsProbed).Round(time.Second))
	}
	return ""
}

// Latest returns the committed answer.
func (s *State) Latest() Solved { return s.Committed }

// Record is the committed answer and what came before it.
type Record struct {
	Solved
	// Changes holds the latest changes to verdicts, oldest first, without evidence.
	Changes []verdict.Verdict
	// Past holds the last versions of those that have left the answer.
	Past []verdict.Verdict
}

// Record returns the committed answer with its history.
func (s *State) Record() Record { return Record{s.Committed, s.Changes, s.Past} }

// Verdict finds a verdict, current or past, with its evidence.
func (r Record) Verdict(id string) (verdict.Verdict, bool) {
	for source, list := range [][]verdict.Verdict{r.Verdicts, r.Past, r.Changes} {
		for _, found := range slices.Backward(list) {
			if found.ID != id {
				continue
			}
			// Its last change is older than the version that was served before it was forgotten.
			if source == 2 {
				found.Measured, found.Watermark = cmp.Or(found.Measured, found.Watermark), r.Time
			}
			return found, true
		}
	}
	return verdict.Verdict{}, false
}

// Dropped reports whether a verdict has left the answer without clearing.
func (r Record) Dropped(v *verdict.Verdict) bool {
	return v.Open() && !slices.ContainsFunc(r.Verdicts, func(other verdict.Verdict) bool { return other.ID == v.ID })
}

// AnswerEntry offers an answer to follow the committed one.
func AnswerEntry(a, committed Solved) ([]byte, error) { return answerEntry(a, committed, false) }

func answerEntry(a, committed Solved, disputed bool) ([]byte, error) {
	before := byID(committed.Verdicts)
	verdicts := slices.Clone(a.Verdicts)
	var missing, aged []int
	for i := range verdicts {
		v := &verdicts[i]
		if old := before[v.ID]; old != nil && old.Record != nil && v.Record != nil && old.Record.Revised == v.Record.Revised {
			v.Record = nil
		}
		if v.Evidence == nil {
			continue
		}
		switch old := before[v.ID]; {
		case old == nil || old.Evidence == nil || old.Claim() != v.Claim():
			missing = append(missing, i)
		case v.Evidence.To.Sub(old.Evidence.To) >= evidenceInterval:
			aged = append(aged, i)
		}
		v.Evidence = nil
	}
	slices.SortStableFunc(aged, func(i, j int) int {
		return cmp.Compare(before[verdicts[i].ID].Evidence.To, before[verdicts[j].ID].Evidence.To)
	})
	wanted := slices.Concat(missing, aged)
	for _, i := range wanted[:min(len(wanted), evidencePerAnswer)] {
		verdicts[i].Evidence = a.Verdicts[i].Evidence
	}
	offer := offeredAnswer{Solved: Solved{a.Cut, verdicts, a.Unlisted}, Disputed: disputed}
	same := func(a, b verdict.Verdict) bool { return a.ID == b.ID && a.Record.Revised == b.Record.Revised }
	if len(a.Unlisted) > 0 && slices.EqualFunc(a.Unlisted, committed.Unlisted, same) {
		offer.Unlisted, offer.SameUnlisted = nil, true
	}
	return jsonEntry(kindAnswer, 0, offer)
}

func byID(verdicts []verdict.Verdict) map[string]*verdict.Verdict {
	index := make(map[string]*verdict.Verdict, len(verdicts))
	for i := range verdicts {
		index[verdicts[i].ID] = &verdicts[i]
	}
	return index
}

func (s *State) applyAnswer(body []byte) Outcome {
	var a offeredAnswer
	if err := json.Unmarshal(body, &a); err != nil {
		return Outcome{Err: err}
	}
	// This is the fence: whoever proposed it and however late, nothing goes backward, or comes from an earlier generation.
	if a.Time <= max(s.Committed.Time, s.Bequeathed) || a.Time > s.LastCut {
		return Outcome{}
	}
	if a.Disputed {
		a.Verdicts = s.guarded(a.Verdicts)
	}
	if a.Disputed || a.SameUnlisted {
		a.Unlisted = s.Committed.Unlisted
	}
	s.noteOutage(&a.Cut)
	s.Committed = Solved{a.Cut, s.follow(a.Verdicts), a.Unlisted}
	return Outcome{Took: true}
}

// appendBounded never overwrites an element, so readers may keep older slices.
func appendBounded[T any](list []T, item T, limit int) []T {
	list = append(list, item)
	return list[max(0, len(list)-limit):]
}
