package uplink

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/client/cli"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// deliver makes one attempt to send p, which was taken from l.
func (u *Uplink) deliver(ctx context.Context, l *lane, p *pending) {
	var ack api.Ack
	sender := api.Sender{Backlog: l == &u.backlog, Version: cli.Version()}
	if self, have := u.identity(); !sender.Backlog && p.id.Incarnation == self.Incarnation {
		sender.Have = &have
	}
	data, err := u.load(p)
	if err == nil {
		err = u.introduce(ctx, p)
	}
	if err == nil {
		err = u.post(ctx, data, sender, &ack)
	}
	code := codeOf(err)
	if code == api.Denied && p.hello && !u.admitted.Load() {
		u.deniedHello.Store(&data)
	}
	rejected := code == api.Invalid || code == api.TooLarge || code == api.Conflict || errors.Is(err, ErrDamaged) ||
		code == api.Denied && p.submitted.IsZero() && u.admitted.Load()
	if rejected {
		err = u.setAside(data, err)
	}
	if err == nil && p.spooled {
		if err := u.spool.Done(p.entry); err != nil {
			u.options.Log.Warn("cannot mark a batch as sent; it may be sent again", "error", err)
		}
	}

	u.mu.Lock()
	defer u.mu.Unlock()
	u.land(ctx, l, err)
	if code == api.Throttled && !sender.Backlog {
		u.throttled = time.Now()
	}
	u.stats.Cloned = u.stats.Cloned || code == api.Conflict && p.id.Incarnation == u.self.Incarnation
	switch {
	case err != nil && (rejected || code == api.Denied || data == nil):
		// The trouble may be this batch's alone, so it must not block the rest.
		u.postpone(p)
		return
	case err != nil:
		l.waiting = slices.Insert(l.waiting, 0, p)
		return
	case rejected:
		u.stats.SetAside++
	default:
		if p.hello {
			u.admitted.Store(true)
		}
		u.stats.Batches++
		u.stats.Results += p.results
		if !p.submitted.IsZero() {
			u.stats.Latency.Add(time.Since(p.submitted))
		}
		if sender.Have != nil {
			u.accept(p.id, ack.Plan)
		}
	}
	if p.overdue != nil {
		p.overdue.Stop()
	}
	if !p.spooled {
		u.unspooled--
	}
	if u.stats.Pending--; u.stats.Pending == 0 {
		u.drained.Raise()
	}
}

func (u *Uplink) post(ctx context.Context, data []byte, sender api.Sender, ack *api.Ack) error {
	return u.client.Call(ctx, client.Request{
		Method: http.MethodPost, Path: api.PathBatches, Body: data, Header: u.stamp(sender), Answered: u.hear,
		Patience: electionPatience,
	}, ack)
}

// introduce keeps this process's batches back for as long as its hello is denied.
// Those that name no site would be acknowledged, and lost, since no shard knows their flows.
func (u *Uplink) introduce(ctx context.Context, p *pending) error {
	hello := u.deniedHello.Load()
	if hello == nil || p.hello || p.submitted.IsZero() {
		return nil
	}
	err := u.post(ctx, *hello, api.Sender{Backlog: true, Version: cli.Version()}, new(api.Ack))
	switch codeOf(err) {
	case api.Invalid, api.TooLarge, api.Conflict:
		err = nil // That is the hello's own fate, and must not be this batch's.
	}
	if err == nil {
		u.deniedHello.Store(nil)
	}
	return err
}

func codeOf(err error) api.Code {
	if refused, ok := errors.AsType[*api.Error](err); ok {
		return refused.Code
	}
	return ""
}

func (u *Uplink) identity() (evidence.BatchID, plan.Versions) {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.self, u.have
}

// stamp reads the clock afresh for each attempt, as the cluster takes our offset from it.
func (u *Uplink) stamp(sender api.Sender) func(http.Header) {
	return func(h http.Header) {
		sender := sender
		sender.Clock, sender.NotBefore = clock.Now(), api.NotYetHeard
		if offset := u.offset.Load(); offset != nil {
			sender.NotBefore = sender.Clock.Add(*offset)
		}
		sender.SetHeaders(h)
	}
}

// hear notes the cluster's time from an answer, any order for a trace, which node to use, and how far to thin the probes.
func (u *Uplink) hear(h http.Header) {
	u.hearTrace(h)
	u.client.Prefer(h.Get(api.HeaderHome))
	if at, _ := api.TimeOf(h, api.HeaderClock); at != 0 {
		u.offset.Store(new(at.Sub(clock.Now())))
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.stats.Thin = api.ThinOf(h)
}

func (u *Uplink) load(p *pending) ([]byte, error) {
	if p.data != nil {
		return p.data, nil
	}
	data, err := u.spool.Read(p.entry)
	if err == nil && p.submitted.IsZero() {
		// It is for the cluster to judge a batch that does not decode here.
		if b := new(evidence.Batch); evidence.Decode(data, b) == nil {
			p.results = b.Results()
		}
	}
	return data, err
}

func (u *Uplink) setAside(data []byte, cause error) error {
	if data == nil {
		u.options.Log.Error("a batch is lost", "error", cause)
		return nil
	}
	path, err := u.spool.SetAside(data)
	if err == nil {
		u.options.Log.Error("the cluster rejected a batch for good", "error", cause, "saved", path)
	}
	return err
}

func (u *Uplink) poll(ctx context.Context) {
	self, have := u.identity()
	query := url.Values{"agent": {self.Agent}, "incarnation": {strconv.FormatUint(self.Incarnation, 10)}}
	var ack api.Ack
	err := u.client.Call(ctx, client.Request{
		Method: http.MethodGet, Path: api.PathPlan + "?" + query.Encode(), Header: u.stamp(api.Sender{Have: &have}), Answered: u.hear,
	}, &ack)
	u.mu.Lock()
	defer u.mu.Unlock()
	u.land(ctx, &u.fresh, err)
	if err == nil {
		u.accept(self, ack.Plan)
	}
}

// land ends a flight. It logs only the start and the end of an outage.
func (u *Uplink) land(ctx context.Context, l *lane, err error) {
	defer u.wake.Raise()
	l.flying--
	const worthLogging = 3
	if err == nil {
		if l.failures >= worthLogging {
			u.options.Log.Info("the cluster takes batches again", "pending", u.stats.Pending)
		}
		if l == &u.fresh && l.failures > 0 {
			u.repeatFirst()
		}
		l.failures = 0
		return
	}
	l.failures++
	pause := client.Backoff(err, l.failures)
	if l == &u.backlog && codeOf(err) == api.Throttled {
		pause *= time.Duration(min(l.failures, maxBacklogPatience))
	}
	l.resume = time.Now().Add(pause)
	if l.failures == worthLogging && ctx.Err() == nil {
		u.options.Log.Warn("cannot deliver batches; keeping them in the spool", "error", err)
	}
}

// accept merges an update that was asked for under the given identity.
func (u *Uplink) accept(asker evidence.BatchID, update plan.Update) {
	if asker.Incarnation != u.self.Incarnation {
		return
	}
	u.stats.Heard = clock.Now()
	if part := update.Assignment; part != nil {
		u.update.Assignment, u.have.Assignment = part, part.Version
	}
	if part := update.Coverage; part != nil {
		u.update.Coverage, u.have.Coverage = part, part.Version
	}
	if part := update.Focus; part != nil {
		u.update.Focus, u.have.Focus = part, part.Version
	}
	if update != (plan.Update{}) {
		u.planReady.Raise()
	}
	if u.have.Assignment == 0 && !u.planDue.IsZero() && time.Now().After(u.planDue) {
		u.options.Log.Warn("the cluster has given this agent no plan; see whether another runs under the same name", "name", asker.Agent)
		u.have.Assignment = plan.Outdated
	}
}

// planPatience is less than the agent's own, so that it has the cluster's do-not-probe list before it goes on with no plan.
const planPatience = 25 * time.Second
