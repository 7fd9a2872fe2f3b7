package engine

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/alias"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/owner"
	"hopscope/internal/model/seam"
	"hopscope/internal/shard"
)

// Resolving aliases takes too long for one cut on a large map. So it runs beside the cuts, and
// its result is used from a time that depends only on the map's size: a second for each stepsPerSecond.
const (
	resolveEvery   = time.Second
	stepsPerSecond = 150_000
	// Files may span any time with few traces, and no agent waits for their routers. So past smallMap
	// steps, they are resolved again once the map has changed by a tenth, or after a second for each restingSteps.
	smallMap, restingSteps = 1500, 100
	// Between jobs it rests for usualRest times as long. That takes a fifth of a core, which is mostly spent in vain.
	// So a map of a second or more rests for settledRest, while its size and its routers have each changed by under one part in settledParts.
	usualRest, settledRest, settledParts = 3, 8, 10
)

type aliasState struct {
	// Seen holds each shard's last view. Due is set if they, or the operator's list, have changed since Began.
	Seen  [shard.Count]alias.Packed
	Due   bool
	Began clock.Time
	// Steps is the size of the map then.
	Steps int
	// Settled is set if the last job changed few routers, and the operator's lists are as it had them.
	Settled bool
	// Job is being worked on, if it is set.
	Job *aliasJob
}

// aliasJob never changes.
type aliasJob struct {
	Seen   [shard.Count]alias.Packed
	Listed [][]netip.Addr
	Ends   clock.Time
}

// resolving is a job under way. The rest may be read once done is closed.
type resolving struct {
	done chan struct{}
	alias.Result
	owners  owner.Map
	traced  owner.Traced
	changed []shard.Alias
	crash   error
}

func resolve(job *aliasJob, before map[netip.Addr]seam.Router, lists *shard.Lists) *resolving {
	r := &resolving{done: make(chan struct{})}
	go func() {
		defer close(r.done)
		r.crash = try("resolver of aliases", func() {
			views := make([]*alias.View, len(job.Seen))
			for i := range views {
				views[i] = job.Seen[i].Unpack()
			}
			r.Result = alias.Resolve(views, job.Listed, before)
			partGateways(r.Routers, before, views)
			r.changed, r.owners = changes(before, r.Routers), owner.Map{}
			if len(lists.Networks) > 0 {
				r.owners, r.traced = owner.Infer(views, r.Routers, lists.Network), owner.TracedIn(views)
			}
		})
	}()
	return r
}

func changes(before, after map[netip.Addr]seam.Router) (changed []shard.Alias) {
	for addr, router := range after {
		if before[addr] != router {
			changed = append(changed, shard.Alias{Addr: addr, Router: router})
		}
	}
	for addr := range maps.Keys(before) {
		if _, kept := after[addr]; !kept {
			changed = append(changed, shard.Alias{Addr: addr})
		}
	}
	slices.SortFunc(changed, func(a, b shard.Alias) int { return a.Addr.Compare(b.Addr) })
	return changed
}

func (h *Hub) reviewRouters(reports []*shard.Report, d *shard.Directive) error {
	a, steps := &h.Aliases, 0
	for i, r := range reports {
		if r.Seen != nil {
			a.Seen[i], a.Due = *r.Seen, true
		}
		steps += a.Seen[i].Steps
	}
	takes := time.Second * time.Duration(steps) / stepsPerSecond
	rest := max(resolveEvery, usualRest*takes)
	if takes >= time.Second && a.Settled && settledParts*max(steps-a.Steps, a.Steps-steps) < steps {
		rest = settledRest * takes
	}
	if len(h.centre.Members) == 0 && steps > smallMap && 10*max(steps-a.Steps, a.Steps-steps) < steps && a.Steps > 0 {
		rest = time.Second * time.Duration(steps) / restingSteps
	}
	if a.Job == nil && a.Due && h.Now.Sub(a.Began) >= rest {
		a.Steps, a.Settled = steps, true
		a.Job = &aliasJob{a.Seen, h.lists.Aliases, h.Now.Add(takes.Truncate(time.Second / 4))}
		if a.Due, a.Began = false, h.Now; h.solver != nil && len(h.centre.Members) == 0 {
			a.Job.Ends++ // No agent waits for it, so even on a small map it runs beside this cut.
		}
	}
	if a.Job == nil {
		return nil
	}
	if h.resolving == nil {
		h.resolving = resolve(a.Job, h.Globals.Routers, h.lists)
	}
	if h.Now < a.Job.Ends {
		return nil
	}
	r := h.resolving
	<-r.done
	a.Job, h.resolving = nil, nil
	a.Settled = a.Settled && settledParts*len(r.changed) < len(r.Routers)
	if r.crash != nil {
		return r.crash
	}
	g := *h.Globals
	d.Questions, g.Traced = r.Questions, r.traced
	if d.Resolved, d.Aliases, g.Owners, h.Globals = true, r.changed, r.owners, &g; len(r.changed) > 0 {
		g.Version, g.Routers = g.Version+1, r.Routers
	}
	return nil
}
