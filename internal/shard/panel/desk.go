// Package panel is a shard's side of the seam: it turns counts into reports, and orders into probes.
package panel

import (
	"cmp"
	"maps"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"hopscope/internal/base/flat"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/shard/planner"
	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

// State is all that a checkpoint must hold.
type State struct {
	// Flows runs beside the map's.
	Flows []Flow
	// Trials are the open ones, most urgent first.
	Trials []*Trial
	// Pins are in the solver's order.
	Pins    []Pin
	Policed []seam.Policed
	// Crossing holds, for each of Policed, the flows across it in the whole fleet. Counted holds this shard's.
	Crossing, Counted []int
	// Held are the flows across firm limits, in id order, and Rations what trials may send across each of those limits. Both are replaced, never changed.
	Held    []Held
	Rations []float32
	// Hushed are the flows that a hush has lately held, in id order. It is replaced, never changed.
	Hushed []Hushed
	// Errands wait for the next report, and Favours are those that other shards have sent.
	Errands []Errand
	Favours []Trace
	// Obeyed is when orders last came.
	Obeyed clock.Time
	// Groups counts the groups that were drawn.
	Groups uint32
	Rates  Rates
	// Beyond holds, for each of the map's agents, how many more of its latest records were far beyond their plans than not.
	Beyond []int
}

// Flow is what the desk keeps of one flow. It outlasts the flow, for the sake of Uses.
type Flow struct {
	// Uses counts the flows that had this id before.
	Uses uint32
	// Rate is its steady probes a second, as measured over so many Looks.
	Rate  float32
	Looks uint8
	// Live is what its trials were last told.
	Live bool
	// Planned and Share come from the planner. Most, if not 0, keeps Planned under a policer.
	Planned, Share, Most float32
	// Backoff, if not 0, has bounded Planned since BackedOff. A flow that was ever Well has none.
	Backoff   float32
	BackedOff clock.Time
	Well      bool
	// Lately is the plan before, which results may still come from.
	Lately float32
	// Trials add Extra probes a second to it between From and Until.
	Extra       float32
	From, Until clock.Time
	// Aimed is the most that they aim at one of its hops.
	Aimed float32
	// Credit is how many more probes it may report as of Credited: end to end, and at hops.
	Credit   [2]float32
	Credited clock.Time
}

// Trial is what the desk holds for one trial.
type Trial struct {
	ID    seam.TrialID
	Named bool
	// Flows are those that it follows, and Probes its standing orders. Both are sorted.
	Flows    []topo.FlowID
	Probes   []Probe
	Traces   []Trace
	Siblings []Siblings
	// News goes into the next report.
	News seam.Panel
	// due is scratch space for noteCounts.
	due int
}

// Clone returns a copy that later changes do not touch.
func (s *State) Clone() State {
	c := *s
	c.Flows, c.Trials = slices.Clone(s.Flows), nil
	c.Pins, c.Beyond = slices.Clone(s.Pins), slices.Clone(s.Beyond)
	c.Errands, c.Favours = slices.Clone(s.Errands), slices.Clone(s.Favours)
	c.Rates.Links, c.Rates.Ends = slices.Clone(s.Rates.Links), maps.Clone(s.Rates.Ends)
	for _, t := range s.Trials {
		c.Trials = append(c.Trials, &Trial{t.ID, t.Named, slices.Clone(t.Flows), slices.Clone(t.Probes), slices.Clone(t.Traces), slices.Clone(t.Siblings), t.News, 0})
	}
	return c
}

// Setting is what a desk works in.
type Setting struct {
	Shard   int
	Map     *topo.Map
	Tally   *tally.Tally
	Planner *planner.Planner
	// Prefix returns the watched prefix of a destination.
	Prefix func(topo.DestID) netip.Prefix
	// Listed reports whether a destination is among the cluster's targets.
	Listed func(netip.Addr) bool
	// Routers is the shard's copy of seam.Globals.Routers.
	Routers map[netip.Addr]seam.Router
}

// Desk serves the trials of one shard. It is a deterministic core.
type Desk struct {
	State
	Setting
	// followers lists the trials that follow each flow.
	followers map[topo.FlowID][]*Trial
	// pinned holds the flows of Pins.
	pinned map[topo.FlowID]bool
	// views holds the flows that have been described since the map last changed.
	views map[topo.FlowID]*seam.Flow
	// arrivals is the same for arrivalsAt.
	arrivals flat.Notes[topo.AddrID, []arrival]
	// These are scratch space.
	sums      []Load
	ends      endSums
	following [][]*Trial
	probes    []planner.Probe
	pinsWant  planner.Request
	sparePins []Pin
	pinPlaces flat.Index[int32]
}

// New takes over s, which may be empty.
func New(in Setting, s State) *Desk {
	d := &Desk{State: s, Setting: in, followers: map[topo.FlowID][]*Trial{}, views: map[topo.FlowID]*seam.Flow{}}
	for _, t := range s.Trials {
		for _, id := range t.Flows {
			d.followers[id] = append(d.followers[id], t)
		}
	}
	d.pinned = map[topo.FlowID]bool{}
	for i := range s.Pins {
		if id := s.Pins[i].Flow; id != 0 {
			d.pinned[id] = true
		}
	}
	d.CatchUp()
	return d
}

// CatchUp must follow any change to the map, before the desk or its planner is used.
func (d *Desk) CatchUp() {
	d.Flows = flat.Grow(d.Map.Space, d.Flows, len(d.Map.Flows))
	clear(d.views)
	d.arrivals.Clear()
}

// Report returns the news of the tally's last cut. Call it once for each. It calls look at the point where Look would be in time for it.
func (d *Desk) Report(look func()) seam.Report {
	d.CatchUp()
	d.forget(d.Tally.News.Expired)
	report := seam.Report{Shard: d.Shard, Moves: d.Tally.News.Moves}
	d.Rates.Calm.Moves += d.Tally.News.Moves
	d.noteTraces()
	report.Backlog = d.backlog()
	look()
	report.Rates, d.Rates.Changed = d.Rates.Changed, nil
	d.warmNews()
	report.Pinned = d.pinNews()
	d.discount()
	d.noteCounts()
	report.Harm = d.harm()
	for _, t := range d.Trials {
		if n := t.News; len(n.Drawn)+len(n.Changed)+len(n.Counts) > 0 || n.Reach != nil {
			n.Trial, t.News = t.ID, seam.Panel{}
			report.Panels = append(report.Panels, n)
		}
	}
	slices.SortFunc(report.Panels, func(a, b seam.Panel) int { return cmp.Compare(a.Trial, b.Trial) })
	return report
}

// Look measures the flows' rates for the next report, if that is due. Call it once for each cut.
func (d *Desk) Look() {
	if !d.lookIsDue() {
		return
	}
	if d.ratesHold() {
		d.Rates.Passed = d.Tally.Now
	} else {
		d.Rates.Changed = append(slices.Clip(d.Rates.Changed), d.look()...)
	}
	d.noteLives()
	d.police()
	d.retellPins()
}

// Retell has the next look report every step, and the next report every pinned flow, for a solver that starts afresh.
func (d *Desk) Retell() {
	d.Rates.Links, d.Rates.Ends = nil, nil
	d.retellPins()
}

// forget drops flows that have left the map. Their trials were told long ago that they were not live.
func (d *Desk) forget(gone []topo.FlowID) {
	for _, id := range gone {
		for _, t := range d.followers[id] {
			t.Flows = slices.DeleteFunc(t.Flows, func(f topo.FlowID) bool { return f == id })
			t.Probes = slices.DeleteFunc(t.Probes, func(p Probe) bool { return p.Flow == id })
			t.Traces = slices.DeleteFunc(t.Traces, func(p Trace) bool { return p.Flow == id })
			t.Siblings = slices.DeleteFunc(t.Siblings, func(s Siblings) bool { return s.Flow == id })
		}
		if delete(d.followers, id); d.pinned[id] {
			delete(d.pinned, id)
			d.Pins[slices.IndexFunc(d.Pins, func(p Pin) bool { return p.Flow == id })].Flow = 0
		}
		d.Favours = slices.DeleteFunc(d.Favours, func(p Trace) bool { return p.Flow == id })
		d.Flows[id] = Flow{Uses: d.Flows[id].Uses + 1}
	}
}

// noteTraces tells trials of their flows' new traces, and of the siblings that they called for.
func (d *Desk) noteTraces() {
	news := &d.Tally.News
	slices.Sort(news.Traced)
	news.Traced = slices.Compact(news.Traced)
	for _, id := range news.Traced {
		d.tellChanged(id)
	}
	for _, t := range d.Trials {
		d.gatherSiblings(t)
	}
}

func (d *Desk) tellChanged(id topo.FlowID) {
	for _, t := range d.followers[id] {
		view := d.view(id)
		t.News.Changed, d.Flows[id].Live = append(t.News.Changed, view), view.Live
	}
}

func (d *Desk) noteLives() {
	for _, t := range d.Trials {
		for _, id := range t.Flows {
			if d.live(id) != d.Flows[id].Live {
				d.tellChanged(id)
			}
		}
	}
}

// warmNews fetches the flows of the cut's results. In a loop that only reads, the waits for memory overlap.
func (d *Desk) warmNews() {
	var sum uint32
	for i := range d.Tally.News.Items {
		id := d.Tally.News.Items[i].Flow
		sum += d.Flows[id].Uses + uint32(d.Flows[id].Credited) + uint32(d.Map.Flows[id].Agent) + uint32(d.Tally.Flows[id].Tried)
	}
	runtime.KeepAlive(sum)
}

// noteCounts first finds how many each trial gets, since they are half of a report.
func (d *Desk) noteCounts() {
	items := d.Tally.News.Items
	d.following = d.following[:0]
	for i := range items {
		trials := d.followers[items[i].Flow]
		if items[i].Sent == 0 {
			trials = nil
		}
		for _, t := range trials {
			t.due++
		}
		d.following = append(d.following, trials)
	}
	for i, trials := range d.following {
		for _, t := range trials {
			t.News.Counts, t.due = append(slices.Grow(t.News.Counts, t.due), d.count(&items[i])), 0
		}
	}
	clear(d.following)
}

func (d *Desk) count(item *tally.Item) seam.Count {
	c := seam.Count{
		Flow: d.name(item.Flow), TTL: item.TTL, At: item.At, OneWay: item.OneWay && item.TTL == 0,
		Sent: uint32(item.Sent), Lost: uint32(item.Lost - item.Back), RTT: duration(item.RTT), Unsure: item.Unsure,
	}
	// A count that was thinned out may have fewer losses left.
	if uint32(item.LostOut)+uint32(item.LostBack) <= c.Lost {
		c.LostOut, c.LostBack = item.LostOut, item.LostBack
	}
	return c
}

func duration(ms float32) time.Duration { return time.Duration(ms * float32(time.Millisecond)) }
