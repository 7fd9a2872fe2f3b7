package server

import (
	"math"
	"sync"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/tier"
)

// Pressure is how far behind the shard of a batch is, or the node's log; at 1 it is as far as it should ever get.
// A refused batch sheds no work: it comes back as a backlog, and leaves a gap that shards must keep track of.
// So as the pressure rises, imports wait first, then floods and backlogs. Then probes are thinned, and fresh batches are refused last.
const (
	importPressure  = 0.05
	floodPressure   = 0.1
	backlogPressure = 0.15
	sharePressure   = 0.5
	fullPressure    = 1.0

	// An agent floods a node when it sends this many times what the others do. Trials at most treble its batches.
	floodFactor = 8

	// usageMemory is the time over which an agent's use fades by a factor of e.
	usageMemory = 2 * time.Second
	// requestCost is what a request costs besides its body, in bytes.
	requestCost = 1 << 10
	// maxAgentRate bounds one agent's bytes a second of each kind, even on an idle
	// node. It is over a thousand times what a busy agent needs.
	maxAgentRate = 8 << 20
	// maxAgentRequests bounds one agent's requests of each kind in progress.
	maxAgentRequests = 32

	minRetry = 250 * time.Millisecond
	maxRetry = 2 * time.Second
)

// admission decides which batches to take. Backlogs are counted apart, so that
// one never costs its agent's fresh batches their share.
type admission struct {
	mu             sync.Mutex
	fresh, backlog usages
	thinnings      [tier.Count]thinning
}

// offer is a batch at the door.
type offer struct {
	agent   string
	size    int
	backlog bool
	// shard counts it, or is the solver if the cluster does not know its sender.
	shard    tier.ID
	pressure float64
}

// usages holds what each agent has lately sent of one kind of batch.
type usages struct {
	agents map[string]*usage
	total  usage
	swept  clock.Time
}

func (a *admission) lane(backlog bool) *usages {
	if backlog {
		return &a.backlog
	}
	return &a.fresh
}

// usage is a sum of bytes that fades with time.
type usage struct {
	bytes    float64
	at       clock.Time
	requests int
}

func (u *usage) fade(now clock.Time) {
	if now > u.at {
		u.bytes *= math.Exp(-float64(now.Sub(u.at)) / float64(usageMemory))
		u.at = now
	}
}

// admit takes a batch or says when to try again. The caller must call leave
// after each batch that it takes.
func (a *admission) admit(o offer, now clock.Time) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	lane := a.lane(o.backlog)
	u := lane.of(o.agent, now)
	thinning := &a.thinnings[o.shard]
	thinning.note(o.agent, now)
	switch {
	case u.bytes > maxAgentRate*usageMemory.Seconds() || u.requests >= maxAgentRequests:
		return throttled(0, "agent %q is sending too fast", o.agent)
	case o.agent == importer && o.pressure >= importPressure:
		return throttled(o.pressure, "fresh evidence goes first")
	case !o.backlog && o.pressure >= floodPressure && lane.floods(u):
		return throttled(o.pressure, "the cluster is busy, and agent %q sends far more than the others", o.agent)
	case o.backlog && o.pressure >= backlogPressure:
		thinning.refuse(o.agent)
		return throttled(o.pressure, "fresh evidence goes first")
	case o.pressure >= fullPressure:
		thinning.refuse(o.agent)
		return throttled(o.pressure, "the cluster is overloaded")
	case o.pressure >= sharePressure && u.bytes > shareOfMean(o.pressure)*lane.total.bytes/float64(len(lane.agents)):
		thinning.refuse(o.agent)
		return throttled(o.pressure, "the cluster is busy, and agent %q has had its share", o.agent)
	}
	u.requests++
	u.bytes += float64(o.size + requestCost)
	lane.total.bytes += float64(o.size + requestCost)
	return nil
}

// floods compares an agent's use with the mean of the others'.
func (l *usages) floods(u *usage) bool {
	others := float64(len(l.agents) - 1)
	return others > 0 && u.bytes > floodFactor*(l.total.bytes-u.bytes)/others
}

// thin is the share of their steady probes that a shard's agents should leave unsent.
func (a *admission) thin(shard tier.ID, pressure float64, now clock.Time) float64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.thinnings[shard].share(pressure, now)
}

// mostThinned is the highest share that any agent has lately been told.
func (a *admission) mostThinned(now clock.Time) (share float64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i := range a.thinnings {
		share = max(share, a.thinnings[i].told(now))
	}
	return share
}

// shareOfMean falls from twice the mean use to none as the pressure rises.
func shareOfMean(pressure float64) float64 {
	return 2 * (fullPressure - pressure) / (fullPressure - sharePressure)
}

func (a *admission) leave(agent string, backlog bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lane(backlog).agents[agent].requests--
}

// of brings an agent's use, and the total, up to date.
func (l *usages) of(agent string, now clock.Time) *usage {
	l.sweep(now)
	u := l.agents[agent]
	if u == nil {
		u = &usage{}
		l.agents[agent] = u
	}
	u.fade(now)
	l.total.fade(now)
	return u
}

// sweep forgets idle agents, which would otherwise drag the mean down.
func (l *usages) sweep(now clock.Time) {
	if l.agents == nil {
		l.agents = map[string]*usage{}
	}
	if now.Sub(l.swept) < usageMemory {
		return
	}
	l.swept = now
	for name, u := range l.agents {
		if u.requests == 0 && now.Sub(u.at) > 3*usageMemory {
			delete(l.agents, name)
		}
	}
}

func throttled(pressure float64, format string, args ...any) *api.Error {
	err := api.Errorf(api.Throttled, format, args...)
	err.RetryAfterMs = min(minRetry+time.Duration(pressure*float64(time.Second)), maxRetry).Milliseconds()
	return err
}

// busy is throttled for a load that other nodes may not have.
func busy(pressure float64, format string, args ...any) *api.Error {
	err := throttled(pressure, format, args...)
	err.ThisNode = true
	return err
}
