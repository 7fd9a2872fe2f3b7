package uplink

import (
	"context"
	"slices"
	"time"
)

const (
	// A batch that has waited this long gives way to newer ones.
	freshFor = 2 * time.Second
	// Batches in flight. A lane that has just failed sends one at a time.
	freshWidth   = 2
	backlogWidth = 4
	// A backlog that is throttled again and again waits up to this many times as long
	// as it is told to. A fleet's retries would otherwise outnumber its fresh batches.
	maxBacklogPatience = 8
	// The cluster knows a repeat only among an agent's last 2,048 batches. The newest few of a longer
	// backlog may have been counted with no acknowledgement, just as the cluster came back or the agent died.
	longBacklog, maybeCounted = 1024, 32
	// An election holds up every node at once. If each agent then opened connections to the
	// others, the handshakes would hold them up for longer.
	electionPatience = 1300 * time.Millisecond
	// An agent with nothing to send asks for its plan this often.
	pollEvery = time.Second
	// recheckEvery bounds how late a wait or a poll is noticed.
	recheckEvery = time.Second
)

// backlogSlots is shared by a process's uplinks. Each batch in flight takes a
// connection, and thousands recovering at once would spend their time on handshakes.
var backlogSlots = make(chan struct{}, 256)

// lane is a queue of batches, oldest first.
type lane struct {
	waiting  []*pending
	flying   int
	failures int
	resume   time.Time
}

func (l *lane) open(now time.Time, width int) bool {
	if l.failures > 0 {
		width = 1
	}
	return l.flying < width && !now.Before(l.resume)
}

func (l *lane) take() *pending {
	p := l.waiting[0]
	l.waiting[0] = nil
	l.waiting = l.waiting[1:]
	l.flying++
	return p
}

func (u *Uplink) dispatch(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	idleSince := time.Now()
	for {
		select {
		case <-ctx.Done():
			return
		case <-u.wake:
		case <-timer.C:
		}
		now := time.Now()
		u.mu.Lock()
		u.demote(now)
		if len(u.fresh.waiting)+u.fresh.flying > 0 {
			idleSince = now
		} else if now.Sub(idleSince) >= pollEvery && u.self.Agent != "" && u.fresh.open(now, 1) {
			idleSince = now
			u.fresh.flying++
			u.running.Go(func() { u.poll(ctx) })
		}
		u.launch(ctx, now)
		timer.Reset(u.nextCheck(now))
		u.mu.Unlock()
	}
}

// demote moves batches that have waited too long to the backlog.
// Those that only memory holds go ahead of the spooled: the agent is idle while they wait, and a stop loses them.
func (u *Uplink) demote(now time.Time) {
	for len(u.fresh.waiting) > 0 && now.Sub(u.fresh.waiting[0].submitted) > freshFor {
		p := u.fresh.waiting[0]
		u.fresh.waiting = u.fresh.waiting[1:]
		firstSpooled := slices.IndexFunc(u.backlog.waiting, func(other *pending) bool { return other.spooled })
		if p.spooled || firstSpooled < 0 {
			u.postpone(p)
		} else {
			u.backlog.waiting = slices.Insert(u.backlog.waiting, firstSpooled, p)
		}
	}
}

func (u *Uplink) postpone(p *pending) {
	if p.spooled {
		p.data = nil
	}
	u.backlog.waiting = append(u.backlog.waiting, p)
}

// repeatFirst moves the batches that may have been counted to the front of a long backlog.
func (u *Uplink) repeatFirst() {
	if w := u.backlog.waiting; len(w) > longBacklog {
		u.backlog.waiting = slices.Concat(w[len(w)-maybeCounted:], w[:len(w)-maybeCounted])
	}
}

func (u *Uplink) launch(ctx context.Context, now time.Time) {
	// A second connection is worth its handshake only once batches are piling up.
	for len(u.fresh.waiting) > u.fresh.flying && u.fresh.open(now, freshWidth) {
		p := u.fresh.take()
		u.running.Go(func() { u.deliver(ctx, &u.fresh, p) })
	}
	// The backlog waits until a fresh batch, or a poll, has got through.
	for len(u.backlog.waiting) > 0 && u.fresh.failures == 0 && u.backlog.open(now, backlogWidth) {
		p := u.backlog.take()
		u.running.Go(func() {
			select {
			case backlogSlots <- struct{}{}:
				u.deliver(ctx, &u.backlog, p)
				<-backlogSlots
			case <-ctx.Done():
			}
		})
	}
}

func (u *Uplink) nextCheck(now time.Time) time.Duration {
	delay := recheckEvery
	for _, resume := range []time.Time{u.fresh.resume, u.backlog.resume} {
		if resume.After(now) {
			delay = min(delay, resume.Sub(now))
		}
	}
	return delay
}
