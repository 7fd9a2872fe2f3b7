package server

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// crossingsRest lets the readers who come at about one time gather for the next round.
const crossingsRest = 20 * time.Millisecond

// exposed is a subject's exposure, with what it has to do with each verdict.
type exposed struct {
	*api.Exposure
	*premise
	meetings map[string]meeting
}

// premise is what a look at the shards took as given.
type premise struct {
	cut         clock.Time
	atlas       *engine.Atlas
	verdicts    map[string]*verdict.Verdict
	sitesUnseen []string
}

// meeting says whether a subject's flows cross a verdict, or its links the other way, and whether its own links may be the verdict's.
type meeting struct{ checked, crossed, back, mayBe bool }

func expose(e engine.Lookup, v *View, subjects []api.Subject, blind []string) (all []*exposed) {
	p := &premise{v.Time, e.Atlas, map[string]*verdict.Verdict{}, v.sitesUnseen()}
	var places []verdict.Place
	var owners []string
	for i := range v.Verdicts {
		found := &v.Verdicts[i]
		p.verdicts[found.ID] = found
		for _, place := range found.Whereabouts() {
			places, owners = append(places, place), append(owners, found.ID)
		}
	}
	for _, x := range e.Exposures(subjects, places, blind) {
		meetings := map[string]meeting{}
		for i, id := range owners {
			if old := meetings[id]; x.Flows[i]+x.Back[i]+x.MayBe[i] > 0 {
				meetings[id] = meeting{true, old.crossed || x.Flows[i] > 0, old.back || x.Back[i] > 0, old.mayBe || x.MayBe[i] > 0}
			}
		}
		all = append(all, &exposed{x, p, meetings})
	}
	return all
}

// unexposed stands for a subject of which the shards have said nothing.
func unexposed(s api.Subject, atlas *engine.Atlas) *exposed {
	x := api.NewExposure(0)
	x.AtHop, x.Prefix = s.Near.IsValid() || s.Far.IsValid() || s.Addr.IsValid(), s.Prefix
	return &exposed{Exposure: x, premise: &premise{atlas: atlas}}
}

// met knows nothing of a verdict that is new, or has moved, since the shards were asked.
func (x *exposed) met(v *verdict.Verdict) meeting {
	old := x.verdicts[v.ID]
	if old != v && (old == nil || !reflect.DeepEqual(old.Place, v.Place) || !reflect.DeepEqual(old.Candidates, v.Candidates)) {
		return meeting{}
	}
	met := x.meetings[v.ID]
	met.checked = true
	return met
}

// sitesOf returns the sites whose traffic the subject is.
func (x *exposed) sitesOf(s api.Subject) []string {
	if s.Site != "" {
		return sitesOf(s.Query)
	}
	return x.Sites
}

// serves reports whether a view may be answered from it, and whether it is due to be taken again.
func (x *exposed) serves(v *View, s api.Subject) (usable, due bool) {
	if x == nil || !slices.Equal(x.sitesUnseen, v.sitesUnseen()) {
		return false, true
	}
	age, moved := v.Time.Sub(x.cut), false
	for i := 0; i < len(v.Verdicts) && !moved; i++ {
		moved = !x.met(&v.Verdicts[i]).checked
	}
	due = moved || age > retakeAfter
	// Its own age must not pass for the agents' silence.
	aged := v.Now.Sub(x.Heard) > api.SilentAfter && (age > retakeAfter || age > 0 && x.cut.Sub(x.Heard) <= api.SilentAfter)
	usable = age <= usableFor && !aged && (!moved || !s.WholeWay)
	return usable, due || !usable
}

// crossings finds what crosses the subjects of reads, and what they cross. All who ask at about one time share one look
// at the shards, whatever their subjects, so no number of readers keeps out another, or a look-up.
type crossings struct {
	// turn is held during a round and the rest after it.
	turn sync.Mutex

	mu    sync.Mutex
	known map[api.Subject]*exposed
	next  *crossingRound
}

type crossingRound struct {
	subjects map[api.Subject]*exposed
	// view is the newest of those that wait.
	view *View
	done chan struct{}
	err  error
}

func (c *crossings) exposure(ctx context.Context, v *View, s api.Subject) (*exposed, error) {
	c.mu.Lock()
	known := c.known[s]
	c.mu.Unlock()
	usable, due := known.serves(v, s)
	if !due {
		return known, nil
	}
	round := c.join(v, s)
	if usable {
		return known, nil
	}
	select {
	case <-round.done:
		return round.subjects[s], round.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *crossings) join(v *View, s api.Subject) *crossingRound {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.next == nil {
		c.next = &crossingRound{subjects: map[api.Subject]*exposed{}, view: v, done: make(chan struct{})}
		go c.ask(v.node, c.next)
	}
	if c.next.subjects[s] = nil; v.Time >= c.next.view.Time {
		c.next.view = new(*v)
	}
	return c.next
}

func (c *crossings) ask(n *Node, round *crossingRound) {
	c.turn.Lock()
	defer c.turn.Unlock()
	c.mu.Lock()
	c.next = nil
	c.mu.Unlock()

	subjects := slices.Collect(maps.Keys(round.subjects))
	var blind []string
	unseen := round.view.sitesUnseen()
	for _, a := range n.Agents() {
		if a.Blind != "" || slices.Contains(unseen, a.Site) {
			blind = append(blind, a.Name)
		}
	}
	var cost time.Duration
	cost, round.err = n.look(round.view.Time, func(e engine.Lookup) {
		for i, x := range expose(e, round.view, subjects, blind) {
			round.subjects[subjects[i]] = x
		}
	})
	if round.err == nil {
		c.keep(round)
	}
	close(round.done)
	time.Sleep(max(crossingsRest, n.classes.crossings.spend(cost, time.Now())))
}

func (c *crossings) keep(round *crossingRound) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.known == nil {
		c.known = map[api.Subject]*exposed{}
	}
	maps.DeleteFunc(c.known, func(_ api.Subject, old *exposed) bool { return round.view.Time.Sub(old.cut) > usableFor })
	maps.Copy(c.known, round.subjects)
}
