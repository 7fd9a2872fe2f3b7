package server

import (
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"hopscope/internal/base/wait"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

const (
	// readerPatience is the longest that a read waits for the readers' allowance. It leaves time to refuse for want of a quorum within 2 s.
	readerPatience = 400 * time.Millisecond
	// firstCost stands for a route's cost until one request has been timed.
	firstCost = 5 * time.Millisecond
	// costMemory is how many timed requests a route's cost is averaged over.
	costMemory = 8
)

// firstClass lists the reads that no crowd may keep out: the verdicts, controllers' readings, and what tells whether a node is well.
var firstClass = []string{api.PathVerdicts, api.PathWatch, api.PathEgresses, api.PathStatus, api.PathSettle, api.PathReplica, "/metrics", "/static/{file}"}

// rationed reports whether a route's requests come out of the readers' allowance.
func rationed(pattern string, role auth.Role) bool {
	_, path, _ := strings.Cut(pattern, " ")
	return role == auth.Reader && !slices.Contains(firstClass, path)
}

// meter learns what one route's requests cost in CPU. Their time by the clock is mostly spent waiting.
type meter struct {
	// timing is held while a request is timed. That ties it to a thread, which a slow client could hold for long.
	timing sync.Mutex
	cost   atomic.Int64
}

// ration has each request pay its route's usual cost before it starts, so that a crowd that comes at once is held back too.
func ration(readers *allowance, handle Handler) Handler {
	m := new(meter)
	m.cost.Store(int64(firstCost))
	return func(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
		delay, booked := readers.book(time.Duration(m.cost.Load()), readerPatience, time.Now())
		if !booked {
			return busy(fullPressure, "this node has more readers than it can serve; %s is always served", api.PathVerdicts)
		}
		if delay > 0 && !wait.Sleep(r.Context(), delay) {
			return r.Context().Err()
		}
		if m.timing.TryLock() {
			defer m.timing.Unlock()
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			defer m.learn(threadTime())
		}
		return handle(w, r, caller)
	}
}

func (m *meter) learn(began time.Duration) {
	took := int64(threadTime() - began)
	m.cost.Add((took - m.cost.Load()) / costMemory)
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // Every Unix that Go runs on has this clock.
	return time.Duration(t.Nano())
}
