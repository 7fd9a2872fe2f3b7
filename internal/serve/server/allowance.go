package server

import (
	"sync"
	"time"
)

// allowance is a budget of CPU for work beside the verdicts. Most such work shows its cost only when it is done, so it may run into debt.
type allowance struct {
	// cores is what the work may keep busy in the long run, and burst what it may take at once after a quiet time.
	cores float64
	burst time.Duration

	mu sync.Mutex
	// paid is when all that was spent will have been earned.
	paid time.Time
	// spent is for the metrics.
	spent time.Duration
}

// spend returns how long the next piece of work must wait.
func (a *allowance) spend(cost time.Duration, now time.Time) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.charge(cost, now)
	return a.debt(now)
}

// spendAtMost is for work that goes on in debt. It forgives all that would take longer than limit to earn.
func (a *allowance) spendAtMost(cost, limit time.Duration, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.charge(cost, now)
	a.paid = a.paid.Add(-max(0, a.debt(now)-limit))
}

// book spends in advance, and returns how long to wait before starting. It spends nothing if that is longer than patience.
func (a *allowance) book(cost, patience time.Duration, now time.Time) (delay time.Duration, booked bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delay = a.debt(now)
	if delay > patience {
		return delay, false
	}
	a.charge(cost, now)
	return delay, true
}

func (a *allowance) charge(cost time.Duration, now time.Time) {
	if a.paid.Before(now) {
		a.paid = now
	}
	a.paid = a.paid.Add(a.earning(cost))
	a.spent += cost
}

func (a *allowance) debt(now time.Time) time.Duration {
	return max(0, a.paid.Sub(now.Add(a.earning(a.burst))))
}

func (a *allowance) earning(cost time.Duration) time.Duration {
	return time.Duration(float64(cost) / a.cores)
}

func (a *allowance) seconds() float64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.spent.Seconds()
}
