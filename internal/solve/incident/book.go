package incident

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/base/parallel"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

const (
	// A cleared verdict is listed for clearedFor, and a fault that returns by then keeps its id.
	// A closed one is listed for closedFor, which is long enough for an answer with it to be committed.
	clearedFor, closedFor = 90 * time.Second, 5 * time.Second
	// After a crash the engine may hold its last answer for up to heldFor.
	heldFor = 30 * time.Second
	// longestCut is the most time between two cuts of a cluster that is up.
	longestCut = 11 * time.Second
	// reviseEvery bounds how often a record is logged.
	reviseEvery = 2 * time.Second
)

// World is what incidents need to know of the fleet, the map and the findings.
type World struct {
	// These are as in seam.Cut.
	Silent  []string
	Retired func(site string) bool
	SiteAt  func(netip.Addr) string
	Heir    func(agent, at string, addr netip.Addr) (name, site string)
	// Router knows every address, if only as a router of its own.
	Router func(netip.Addr) seam.Router
	// Limited reports whether a router is known to limit its replies.
	Limited func(netip.Addr) bool
	// Carried reports whether a step has had flows since some time or earlier.
	Carried func(seam.Step, clock.Time) bool
	// Cover returns the loss, or the delay in ms, of the worst fault on a flow's path that is not the incident's own.
	Cover func(*Incident, *seam.Flow) float64
	// Allowed returns the probes a second that a limit on a flow's path leaves to witnesses, or 0 if there is no limit.
	Allowed func(*seam.Flow) float64
	// Plenty is the share of the usual rates that the fleet can afford.
	Plenty float64
	Off    Rules
}

// Rules are those that the lab can switch off, to measure what each gains.
type Rules struct{ Drain, HopRepair, LossyHosts, DelayStep bool }

func (w *World) allowed(f *seam.Flow) float64 {
	if f == nil {
		return math.Inf(1)
	}
	return cmp.Or(w.Allowed(f), math.Inf(1))
}

// A Book holds the incidents that are listed and their successors, oldest first. Its zero value has none.
type Book struct {
	Now       clock.Time
	Incidents []*Incident
	// Began is the first cut since the solver last started afresh.
	Began clock.Time
	// Issued is the number in the last id.
	Issued int
}

// Open starts an incident, which must then be described and given witnesses. Its id ends with the suffix.
func (b *Book) Open(symptom verdict.Symptom, suffix string) *Incident {
	in := &Incident{Phase: Hurt, Entered: b.Now, ReadAt: b.Now, LastHurt: b.Now, Found: b.Now}
	in.Verdict = verdict.Verdict{ID: b.issue(suffix), Symptom: symptom, State: verdict.Undetermined}
	b.Incidents = append(b.Incidents, in)
	return in
}

func (b *Book) issue(suffix string) string {
	b.Issued++
	return fmt.Sprint("v-", b.Issued, suffix)
}

// Advance takes a cut's news of the witnesses, and moves each incident on by what they show.
func (b *Book) Advance(cut *seam.Cut, world *World) {
	now := max(b.Now, cut.Now)
	gap := now.Sub(cmp.Or(b.Now, now))
	b.Now, b.Began = now, cmp.Or(b.Began, now)
	b.Incidents = slices.DeleteFunc(b.Incidents, func(in *Incident) bool {
		if !in.Open() && (gap > longestCut || in.all(world.silent) && now.Sub(in.LastHurt) < verdict.UnprobedFor) {
			in.Entered = in.Entered.Add(gap) // Nobody could read it meanwhile, or see the fault come back.
		}
		return in.Phase == Cleared && now.Sub(in.Entered) > clearedFor || in.Phase == Closed && now.Sub(in.Entered) > closedFor && now.Sub(b.Began) > heldFor
	})
	b.observe(cut, world)
	for _, in := range b.Incidents {
		if !in.Open() || now.Sub(in.ReadAt) < slotLength {
			continue
		}
		passed := now.Sub(in.ReadAt)
		if gap > longestCut {
			passed = 0
			in.resume(gap, now)
		}
		b.prepare(in, world)
		in.advance(world, now, passed)
		for w := range in.witnesses() {
			w.trim()
		}
	}
	b.closeDue(cut.Closed, cut.Suffix)
}

func (b *Book) observe(cut *seam.Cut, world *World) {
	news := map[seam.Key]*seam.Pinned{}
	for i := range cut.Reports {
		for j := range cut.Reports[i].Pinned {
			p := &cut.Reports[i].Pinned[j]
			news[p.Key] = p
		}
	}
	b.eachOpen(func(_ int, in *Incident) {
		for _, g := range in.Groups {
			for _, w := range g.Members {
				if p := news[w.key()]; p != nil && g.hear(w, p, world, b.Now) {
					in.Stale = true
				}
			}
		}
	})
}

// incidentsEach are worth a core.
const incidentsEach = 8

// eachOpen calls do for the open incidents, side by side if they are many. It must keep to its own, and not ask the world for Cover.
func (b *Book) eachOpen(do func(i int, in *Incident)) {
	parallel.Each(min(parallel.Cores(), len(b.Incidents)/incidentsEach), len(b.Incidents), func(_, i int) {
		if in := b.Incidents[i]; in.Open() {
			do(i, in)
		}
	})
}

// hear takes the news of one witness, and reports whether its record has changed.
func (g *group) hear(w *witness, p *seam.Pinned, world *World, now clock.Time) bool {
	moved := now
	if w.Flow == nil && p.Flow != nil {
		moved = p.Flow.Since
	}
	changed := p.Flow != nil && w.update(p.Flow, g, world)
	for i := 0; w.Flow != nil && i < len(p.Counts); i++ {
		changed = w.add(&p.Counts[i], g, world) || changed
	}
	return g.noteMove(w, moved) || changed
}

// prepare tells an incident's groups what else may hurt their witnesses.
func (b *Book) prepare(in *Incident, world *World) {
	var echoes []echo
	for _, o := range b.Incidents {
		if o != in && o.Verdict.Symptom == in.Verdict.Symptom && o.Phase <= HoldDown && len(o.Verdict.Links) > 0 && len(o.Groups) > 0 {
			echoes = append(echoes, echo{o.Groups[0].Rate, o.Pause > 0})
		}
	}
	for _, g := range in.Groups {
		g.echoes, g.Clumps = echoes, g.inClumps(in)
		g.Echoed = len(echoes) > 0
		in.Stale = g.rebase(b.Now) || g.allowDetour(b.Now) || in.Stale
		for _, w := range g.Members {
			if w.Flow != nil {
				w.Cover = world.Cover(in, w.Flow)
			}
			if !g.Recorded && !g.reports(w, b.Now) && w.followRename(world) {
				w.Pinned, in.Stale = b.Now, true
			}
		}
		g.noteFarSites(world)
	}
}

// Publish brings the verdicts' watermarks and records up to date, and lists the successors that suffer.
func (b *Book) Publish() {
	for _, in := range b.Incidents {
		if in.Phase == Hurt {
			in.list(b.Now, true, b.Now)
		}
		v := &in.Verdict
		if v.Watermark = b.Now; in.Phase == Closed || v.Record != nil && (!in.Stale || b.Now.Sub(v.Record.Revised) < reviseEvery) {
			continue
		}
		r := &verdict.Record{Version: verdict.RecordVersion, Revised: b.Now, ProvedAt: in.ProvedAt, PauseS: in.Pause.Seconds(), Cleared: in.Former, Unlisted: in.Unlisted}
		if in.Phase == Unseen {
			r.UnseenSince = in.Entered
		}
		for _, g := range in.Groups {
			r.Groups = append(r.Groups, g.record())
		}
		v.Record, in.Stale = r, false
	}
}
