package alert

import (
	"slices"

	"hopscope/internal/model/verdict"
)

// history sorts the versions of verdicts into episodes.
//
// A merge never makes a fault quieter. If the verdict that takes another in pages less loudly, the other's
// alert rides on it: it fires on under its own key until that verdict is as loud, or ends.
type history struct {
	// episodes are in order of their starts, and latest has each verdict's last.
	episodes []*episode
	latest   map[string]*episode
	// riders lists, by id, the last versions of the verdicts that ride on one.
	riders map[string][]*verdict.Verdict
	merged map[string]bool
	// live holds those of the events that may still take in a fault.
	events, live []*event
}

func readHistory(r Reading) *history {
	h := &history{latest: map[string]*episode{}, riders: map[string][]*verdict.Verdict{}, merged: map[string]bool{}}
	for i := range r.Changes {
		h.take(&r.Changes[i], false)
	}
	for i := range r.Past {
		if v := &r.Past[i]; h.latest[v.ID] == nil {
			h.take(v, false)
		}
	}
	for i := range r.Answer.Verdicts {
		h.take(&r.Answer.Verdicts[i], true)
	}
	h.endVanished(r)
	return h
}

// take reads a version from the answer, if listed, or else from the log of changes.
func (h *history) take(v *verdict.Verdict, listed bool) {
	if v.MergedInto == "" || !h.merged[v.ID] {
		h.merged[v.ID] = v.MergedInto != ""
		h.pass(v, listed)
	}
}

// pass gives a version to its own verdict, and to those that ride on that.
func (h *history) pass(v *verdict.Verdict, listed bool) {
	riders := h.riders[v.ID]
	if v.MergedInto != "" {
		delete(h.riders, v.ID)
		for _, rider := range append(slices.Clone(riders), v) {
			h.merge(rider, v.MergedInto, v.Closed, listed)
		}
		return
	}
	h.step(v, listed)
	if len(riders) == 0 {
		return
	}
	delete(h.riders, v.ID)
	for _, rider := range riders {
		if !h.merge(rider, v.ID, &verdict.Closing{At: v.Watermark}, listed) {
			as := *v
			as.ID, as.Severity, as.RefutedAt = rider.ID, rider.Graded(), rider.RefutedAt
			h.step(&as, listed)
		}
	}
}

// merge ends a verdict's episode, unless it has to ride on the other.
func (h *history) merge(v *verdict.Verdict, into string, when *verdict.Closing, listed bool) (ended bool) {
	own, other := h.latest[v.ID], h.latest[into]
	if own != nil && own.ends == 0 && (other == nil || other.ends != 0 || own.labelled().Graded().Above(other.labelled().Graded())) {
		h.riders[into] = append(h.riders[into], v)
		return false
	}
	last := *v
	last.MergedInto, last.Closed = into, when
	h.step(&last, listed)
	return true
}

func (h *history) step(v *verdict.Verdict, listed bool) {
	e := h.latest[v.ID]
	if e != nil && e.isOfRefuted(v) && v.Graded() == verdict.Info {
		e.ends = 0 // It may have come back before its repair was told.
		e.end(v.RefutedAt, outcomeRefuted)
	}
	if e == nil || !e.takes(v) {
		// An episode begins with its end if the history has lost its start.
		if v.Graded() == verdict.Info || v.Maintenance != "" || listed && !v.Open() {
			return
		}
		next := &episode{stages: []stage{{Verdict: v}}, claim: v}
		if e != nil {
			e.end(v.Watermark, outcomeReplaced)
			next.earlier = e.earlier + 1
		}
		e, h.episodes, h.latest[v.ID] = next, append(h.episodes, next), next
	}
	e.follow(v, !listed)
	e.listed = listed
	if last := &e.stages[len(e.stages)-1]; last.Verdict == v && v.Graded() == verdict.Critical && e.ends == 0 && e.lost == 0 {
		last.under = h.file(e, v)
		h.refile(e, v)
	}
}

// refile finds other pages for the faults that a page no longer stands for, now that it has the labels of v.
func (h *history) refile(page *episode, v *verdict.Verdict) {
	rest := page.rest
	page.rest = nil
	for _, e := range rest {
		if e.ends != 0 || e.lost != 0 || e.stages[len(e.stages)-1].under != page || page.covers(e.labelled()) {
			page.rest = append(page.rest, e)
			continue
		}
		again := *e.labelled()
		again.Watermark = v.Watermark
		e.stages = append(e.stages, stage{&again, h.file(e, &again)})
	}
}
