package state

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

const (
	showClearedFor = time.Minute
	// A verdict goes once nothing has shown its harm for unprovenFor.
	unprovenFor = time.Hour
	deadLoss    = 0.9
	// inherited marks the ids that a solver is asked about, which may be the same as its own.
	inherited = "was:"
)

// Heritage is what a new engine takes over from the last.
type Heritage struct {
	Verdicts []verdict.Verdict
	Settings map[api.Setting]Setting
	// Generation keeps the new engine's ids apart from all earlier ones.
	Generation int
	// Results is how many it will never see.
	Results uint64
}

// Bequeath returns what an engine that starts now takes over. The last engine's answers are refused from then on,
// since a verdict that began in one would have no heir. It is part of applying an entry, and changes only what Apply and a checkpoint read.
func (s *State) Bequeath(generation int) *Heritage {
	if !s.beforeVersion3() {
		s.Bequeathed = s.LastCut
	}
	return &Heritage{s.Committed.Verdicts, maps.Clone(s.Settings), generation, s.Totals.Results}
}

func generationOf(id string) int {
	_, suffix, _ := strings.Cut(id, ".")
	generation, _ := strconv.Atoi(suffix)
	return generation
}

// Estate carries open verdicts over a change of engine. Each stays until the new engine
// finds its fault, whose verdict then takes its id, or until probes show none.
// Its slices and maps are replaced and never written to, so that a checkpoint can share them.
type Estate struct {
	Generation int
	// Restarts counts the solvers that have started afresh within the generation.
	Restarts int
	// Forked is the first cut after the last accepted loss within the generation, or 0.
	Forked    clock.Time
	Unclaimed []bequest
	// Heirs gives, for an id of the new engine, the verdict that it carries on.
	Heirs map[string]ancestor
}

type bequest struct {
	Verdict verdict.Verdict
	// Waited is how long the fleet has reported since its harm was last seen, and Idle how long of that nothing has crossed its links.
	Waited, Idle time.Duration
	// Cleared is when probes showed a repair.
	Cleared clock.Time
	// Left is the first cut at which the new engine gave it.
	Left clock.Time
}

type ancestor struct {
	ID string
	// Since is 0 if the verdict's own holds.
	Since clock.Time
}

// NewEstate starts a generation with the verdicts of the last.
func NewEstate(generation int, verdicts []verdict.Verdict) Estate {
	e := Estate{Generation: generation}
	for _, v := range verdicts {
		if v.State != verdict.Cleared {
			e.Unclaimed = append(e.Unclaimed, bequest{Verdict: v})
		}
	}
	return e
}

// Restart leaves the verdicts to a solver that starts afresh within the generation.
func (e *Estate) Restart(verdicts []verdict.Verdict) Estate {
	next := NewEstate(e.Generation, verdicts)
	next.Restarts, next.Forked = e.Restarts+1, e.Forked
	return next
}

// Fork gives later verdicts other ids than those of the history that was lost, which may have paged. The given ones keep theirs.
func (e *Estate) Fork(at clock.Time, given []verdict.Verdict) {
	heirs, older := map[string]ancestor{}, map[string]bool{}
	for own, was := range e.Heirs {
		heirs[own], older[was.ID] = was, true
	}
	for i := range e.Unclaimed {
		older[e.Unclaimed[i].Verdict.ID] = true
	}
	for i := range given {
		if own, isOwn := strings.CutSuffix(given[i].ID, e.suffix()); isOwn && !older[given[i].ID] {
			heirs[own] = ancestor{ID: given[i].ID}
		}
	}
	e.Heirs, e.Forked = heirs, at
}

// suffix keeps a solver's ids apart from those of all before it.
func (e *Estate) suffix() string {
	switch {
	case e.Forked != 0:
		return fmt.Sprint(".", e.Generation, ".", e.Restarts, ".", int64(e.Forked)/int64(time.Second))
	case e.Restarts > 0:
		return fmt.Sprint(".", e.Generation, ".", e.Restarts)
	case e.Generation > 0:
		return fmt.Sprint(".", e.Generation)
	}
	return ""
}

// Links lists those that Settle will ask about.
func (e *Estate) Links() (links []verdict.Link) {
	for i := range e.Unclaimed {
		for _, p := range placesOf(&e.Unclaimed[i].Verdict) {
			links = append(links, p.Links...)
		}
	}
	return links
}

// Open returns the verdicts whose repair the solver is to look for. Settle takes its answers.
func (e *Estate) Open() (open []verdict.Verdict) {
	for i := range e.Unclaimed {
		if v := e.Unclaimed[i].Verdict; v.State != verdict.Cleared {
			v.ID = inherited + v.ID
			open = append(open, v)
		}
	}
	return open
}

// Retired reports whether a site that has fallen silent is not expected back.
func (c *Cut) Retired(silent string) bool {
	_, awaited := slices.BinarySearchFunc(c.Lagging, silent, func(s SiteTime, name string) int { return strings.Compare(s.Site, name) })
	return !awaited
}

// Settle returns the engine's verdicts under their lasting ids, and those that it has yet to find again.
func (e *Estate) Settle(cut *Cut, found []verdict.Verdict, lastProbed func(near, far netip.Addr) clock.Time) []verdict.Verdict {
	if e.suffix() == "" {
		return found
	}
	all, unclaimed := slices.Clone(found), slices.Clone(e.Unclaimed)
	all = slices.DeleteFunc(all, func(v verdict.Verdict) bool {
		id, old := strings.CutPrefix(v.ID, inherited)
		if j := slices.IndexFunc(unclaimed, func(b bequest) bool { return old && b.Verdict.ID == id }); j >= 0 {
			unclaimed[j].hear(&v, cut.Time)
		}
		return old
	})
	// That the new engine is still testing a fault is no reason to take its name back early.
	all = slices.DeleteFunc(all, func(v verdict.Verdict) bool {
		_, isHeir := e.Heirs[v.ID]
		j := slices.IndexFunc(unclaimed, func(b bequest) bool { return b.Verdict.State == verdict.Named && sameFault(&b.Verdict, &v) })
		if isHeir || j < 0 || v.State != verdict.Undetermined {
			return false
		}
		// Harm that may be elsewhere must be shown.
		for _, p := range v.Candidates {
			if !sameFault(&unclaimed[j].Verdict, &verdict.Verdict{Symptom: v.Symptom, Place: p}) {
				return false
			}
		}
		unclaimed[j].Verdict.Measured = max(unclaimed[j].Verdict.Measured, v.Measured)
		return true
	})
	heirs := map[string]ancestor{}
	for i := range all {
		v := &all[i]
		was, isHeir := e.Heirs[v.ID]
		// A verdict that began vaguely may only later turn out to be an old fault.
		if j := slices.IndexFunc(unclaimed, func(b bequest) bool { return sameFault(&b.Verdict, v) }); j >= 0 && !isHeir {
			was, isHeir = ancestor{unclaimed[j].Verdict.ID, unclaimed[j].Verdict.Since}, true
			unclaimed = slices.Delete(unclaimed, j, j+1)
		}
		if isHeir {
			heirs[v.ID] = was
			v.ID, v.Since = was.ID, cmp.Or(was.Since, v.Since)
		} else {
			v.ID += e.suffix()
		}
	}
	e.Heirs = heirs
	e.Unclaimed = nil
	for _, b := range unclaimed {
		if b.age(cut, lastProbed) {
			e.Unclaimed, all = append(e.Unclaimed, b), append(all, b.Verdict)
		}
	}
	return all
}

// hear takes the solver's word that the fault is over, or that it goes on.
func (b *bequest) hear(said *verdict.Verdict, now clock.Time) {
	if v := &b.Verdict; said.State == verdict.Cleared {
		v.State, v.Reason, v.ReasonCode, v.Ended, v.EndUnseen, b.Cleared = verdict.Cleared, "", "", said.Ended, said.EndUnseen, now
	} else {
		v.Measured, b.Waited, b.Idle = said.Measured, 0, 0
	}
}

// age brings the bequest up to the cut, and reports whether it is still shown.
func (b *bequest) age(cut *Cut, lastProbed func(near, far netip.Addr) clock.Time) bool {
	v := &b.Verdict
	passed := min(cut.Time.Sub(v.Watermark), cut.Time.Sub(cmp.Or(b.Left, cut.Time)), stalledCutInterval)
	if v.Watermark = cut.Time; b.Left == 0 {
		b.Left = cut.Time
	}
	if v.State == verdict.Cleared {
		return cut.Time.Sub(max(v.Ended, b.Cleared)) < showClearedFor
	}
	if v.State == verdict.Named && cut.Time.Sub(b.Left) >= StaleAfter {
		unname(v, verdict.Restarted)
	}
	var links []verdict.Link
	var sites []string
	for _, p := range placesOf(v) {
		links, sites = append(links, p.Links...), append(sites, p.Sites...)
	}
	if v.Evidence != nil {
		sites = append(sites, v.Evidence.Sites...)
	}
	now := Solved{Cut: *cut}
	behind := now.Answer(cut.Time).SitesBehind
	if now.Stale(cut.Time) != "" || len(sites) > 0 && !slices.ContainsFunc(sites, func(s string) bool { return !slices.Contains(behind, s) }) {
		return true // Time that nobody watched ages nothing.
	}
	b.Waited, b.Idle = b.Waited+passed, b.Idle+passed
	// Nothing gets through a dead link.
	if links == nil || v.Loss >= deadLoss || slices.ContainsFunc(links, func(l verdict.Link) bool { return cut.Time.Sub(lastProbed(l.Near, l.Far)) <= StaleAfter }) {
		b.Idle = 0
	}
	return b.Idle <= verdict.UnprobedFor && b.Waited <= unprovenFor
}

func placesOf(v *verdict.Verdict) []verdict.Place {
	return append([]verdict.Place{v.Place}, v.Candidates...)
}

func sameFault(old, found *verdict.Verdict) bool {
	if old.Symptom != found.Symptom || old.State == verdict.Cleared || found.State == verdict.Cleared {
		return false
	}
	for _, p := range placesOf(old) {
		for _, q := range placesOf(found) {
			// Far picks the link: a new map may know its near router by another address.
			sameLink := slices.ContainsFunc(p.Links, func(l verdict.Link) bool {
				return slices.ContainsFunc(q.Links, func(m verdict.Link) bool { return l.Far == m.Far })
			})
			if sameLink || overlap(p.Routers, q.Routers) || p.Scope == q.Scope && overlap(p.Prefixes, q.Prefixes) {
				return true
			}
		}
	}
	return false
}

func overlap[T comparable](a, b []T) bool {
	return slices.ContainsFunc(a, func(item T) bool { return slices.Contains(b, item) })
}
