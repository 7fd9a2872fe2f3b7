package alert

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"hopscope/internal/base/wait"
	"hopscope/internal/model/clock"
)

const (
	postTimeout   = 5 * time.Second
	retryAfter    = time.Second
	alertsPerPost = 64
	// heartbeat is the longest wait between reads, for when answers stop.
	heartbeat = time.Second
	// readGoodFor is far longer than a read takes, unless the process is paused.
	readGoodFor = 5 * time.Second
)

// errRefused marks a failure that may be due to what was posted, and not to a receiver that is down or busy.
// Running out of time is one: fewer alerts may take less.
var errRefused = errors.New("it did not take them")

// A redirect would turn the POST into a GET, whose success delivers nothing.
var poster = &http.Client{
	Timeout:       postTimeout,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// receiver reads and delivers on a goroutine of its own, so one that hangs delays no other.
type receiver struct {
	outbox
	tracker Tracker
	url     string
	format  func([]Alert, clock.Time) any
	log     *slog.Logger
	failing prometheus.Gauge
	failed  bool
}

// run reads before each post, and again after it. answers gives a channel that closes when there is more to read.
func (r *receiver) run(ctx context.Context, read func(context.Context) Reading, answers func() <-chan struct{}) {
	for slow := 0; ctx.Err() == nil; {
		next, began := answers(), time.Now()
		reading := read(ctx)
		// One slow read may have spanned a pause. If the next is slow too, no better one is coming.
		if time.Since(began) <= readGoodFor {
			slow = 0
		} else if slow++; slow == 1 {
			continue
		}
		idle, err := r.deliver(ctx, reading)
		if ctx.Err() == nil {
			r.note(err)
		}
		if err != nil {
			wait.Sleep(ctx, retryAfter)
		} else if idle {
			select {
			case <-next:
			case <-time.After(heartbeat):
			case <-ctx.Done():
			}
		}
	}
}

// deliver makes at most one post.
func (r *receiver) deliver(ctx context.Context, reading Reading) (idle bool, err error) {
	all := r.tracker.Observe(reading)
	alerts := r.next(r.due(all, reading))
	if len(alerts) == 0 {
		return true, nil
	}
	message := r.format(alerts, reading.Now)
	if hook, ok := message.(Message); ok && !reading.cutOff() {
		hook.listOpen(all, reading.Now)
		message = hook
	}
	err = r.post(ctx, message)
	r.posted(alerts, reading.Now, err)
	return false, err
}

func (r *receiver) note(err error) {
	switch {
	case err != nil && !r.failed:
		r.log.Warn("cannot deliver alerts, and will keep trying", "error", err)
		r.failing.Set(1)
	case err == nil && r.failed:
		r.log.Info("no alerts are waiting any more")
		r.failing.Set(0)
	}
	r.failed = err != nil
}

func (r *receiver) post(ctx context.Context, message any) error {
	body, err := json.Marshal(message)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.url, bytes.NewReader(body))
	if err != nil {
		return withoutURL(err)
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := poster.Do(request)
	if os.IsTimeout(err) {
		return fmt.Errorf("%w: %w", errRefused, withoutURL(err))
	}
	if err != nil {
		return withoutURL(err)
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 1<<16) // Reading it only saves the connection.
	switch code := response.StatusCode; {
	case code/100 == 2:
		return nil
	case code/100 == 4 && code != http.StatusTooManyRequests, code == http.StatusInternalServerError, code == http.StatusGatewayTimeout:
		return fmt.Errorf("%w: it answered %s", errRefused, response.Status)
	}
	return fmt.Errorf("it answered %s", response.Status)
}

// withoutURL keeps a token in a receiver's address out of the log.
func withoutURL(err error) error {
	if wrapped, ok := errors.AsType[*url.Error](err); ok {
		return wrapped.Err
	}
	return err
}
