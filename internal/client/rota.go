package client

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A client goes back to its home now and then, so that a node that
	// has returned gets its share again.
	homeAfter = time.Minute
	// A node is slow once the quickest of slowRun answers in a row took over slowAnswer, as when its disk or its cores are.
	slowAnswer = 200 * time.Millisecond
	slowRun    = 4
	// A node is held to have that speed for this long. So if all are slow, each costs a client one handshake in this time.
	speedKnownFor = 3 * time.Minute
	// A second attempt is in vain if the first node answers after all, or if every node is busy. A client may make vainRetries
	// of those, and then one in each vainRetryEvery. To leave a node that is down costs nothing.
	vainRetries    = 4
	vainRetryEvery = 5 * time.Second
	// One stall holds up all the calls that are under way, so those within oneStall count once.
	oneStall = time.Second
)

// rota orders the nodes. Each client has its own shuffle, so a fleet spreads
// evenly, and so do the clients of a node that fails.
type rota struct {
	addrs []string

	mu sync.Mutex
	// home is the first node, until the cluster names another.
	home, current int
	moved         time.Time
	// comparing is set while the client is away only to see whether other nodes are quicker.
	comparing bool
	usual     time.Duration
	// run holds the times of the current node's answers since its speed was last noted.
	run    []time.Duration
	speeds []speed
	// retries is the budget of second attempts that are in vain.
	retries  *rate.Limiter
	lastVain time.Time
}

// speed is the quickest answer of a node's last run.
type speed struct {
	took time.Duration
	at   time.Time
}

// asOf hopes the best of a node that has not been heard lately.
func (s speed) asOf(now time.Time) time.Duration {
	if now.Sub(s.at) > speedKnownFor {
		return 0
	}
	return s.took
}

func newRota(addrs []string) *rota {
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	return rotaOf(addrs)
}

func rotaOf(addrs []string) *rota {
	return &rota{addrs: addrs, speeds: make([]speed, len(addrs)), retries: rate.NewLimiter(rate.Every(vainRetryEvery), vainRetries)}
}

func (r *rota) next(now time.Time) (order []string, patience time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.current != r.home && now.Sub(r.moved) > homeAfter && !r.outpaced(r.home, r.current, now) {
		r.move(r.home, now)
	}
	patience = maxPatience
	if r.mayRetry(now) {
		patience = min(max(3*r.usual, minPatience), maxPatience)
	}
	return slices.Concat(r.addrs[r.current:], r.addrs[:r.current]), patience
}

// mayRetry reports whether a node that is only slow or busy may be passed over.
func (r *rota) mayRetry(now time.Time) bool { return r.retries.TokensAt(now) >= 1 }

func (r *rota) retriedInVain(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Sub(r.lastVain) >= oneStall {
		r.lastVain = now
		r.retries.AllowN(now, 1)
	}
}

// answered notes which node won a request that went first to asked.
func (r *rota) answered(asked, node string, took time.Duration, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.usual += (took - r.usual) / 8
	if node != asked {
		r.move(slices.Index(r.addrs, node), now)
	}
	if node != r.addrs[r.current] {
		return
	}
	if r.run = append(r.run, took); len(r.run) < slowRun {
		return
	}
	own := speed{slices.Min(r.run), now}
	r.speeds[r.current], r.run = own, r.run[:0]
	for i := range r.addrs {
		if other := (r.current + i) % len(r.addrs); r.outpaced(r.current, other, now) {
			// If it gives no answers, this keeps it from being tried again at once.
			r.speeds[other] = own
			r.move(other, now)
			r.comparing = true
			return
		}
	}
	if r.comparing && !r.outpaced(r.home, r.current, now) {
		r.move(r.home, now)
	}
}

// prefer makes a node home, if it is one of the client's.
func (r *rota) prefer(node string) {
	if i := slices.Index(r.addrs, node); i >= 0 {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.home = i
	}
}

// outpaced reports whether a node is slow, and another may be twice as quick.
func (r *rota) outpaced(node, other int, now time.Time) bool {
	return r.speeds[node].asOf(now) > max(slowAnswer, 2*r.speeds[other].asOf(now))
}

func (r *rota) move(to int, now time.Time) {
	if to != r.current {
		r.current, r.moved, r.run = to, now, r.run[:0]
	}
	r.comparing = false
}
