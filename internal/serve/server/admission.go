package server

import (
	"math"
	"sync"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
)

// Pressure is how full the node's fullest queue is; at 1 it is as full as it
// should ever get. As it rises, backlogs and imports wait first, then the agents
// that use the most, and last everyone.
const (
	backlogPressure = 0.1
	sharePressure   = 0.3
	fullPressure    = 1.0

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
	thinning       thinning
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
func (a *admission) admit(agent string, size int, backlog bool, pressure float64, now clock.Time) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	lane := a.lane(backlog)
	u := lane.of(agent, now)
	a.thinning.advance(len(a.fresh.agents), now)
	switch {
	case u.bytes > maxAgentRate*usageMemory.Seconds() || u.requests >= maxAgentRequests:
		return throttled(0, "agent %q is sending too fast", agent)
	case backlog && pressure >= backlogPressure:
		a.thinning.refuse(agent)
		return throttled(pressure, "fresh evidence goes first")
	case pressure >= fullPressure:
		a.thinning.refuse(agent)
		return throttled(pressure, "the cluster is overloaded")
	case pressure >= sharePressure && u.bytes > shareOfMean(pressure)*lane.total.bytes/float64(len(lane.agents)):
		a.thinning.refuse(agent)
		return throttled(pressure, "the cluster is busy, and agent %q has had its share", agent)
	}
	u.requests++
	u.bytes += float64(size + requestCost)
	lane.total.bytes += float64(size + requestCost)
	return nil
}

// thin is the share of their steady probes that agents should leave unsent.
func (a *admission) thin(now clock.Time) float64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.thinning.advance(len(a.fresh.agents), now)
	return a.thinning.share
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
