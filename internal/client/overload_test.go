package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/model/api"
)

func busyNode(asked *atomic.Int32) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		asked.Add(1)
		w.WriteHeader(http.StatusTooManyRequests)
		_ = json.NewEncoder(w).Encode(api.Error{Code: api.Throttled, ThisNode: true})
	}
}

func TestOneNodesThrottlingSendsTheClientOn(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	c := inOrder(t, serve(t, busyNode(&asked)), serve(t, healthy))
	for range 3 {
		if err := c.Do(t.Context(), http.MethodGet, api.PathEgresses, nil, nil); err != nil {
			t.Error(err)
		}
	}
	if asked.Load() != 1 {
		t.Errorf("the busy node was asked %d times", asked.Load())
	}
	c = inOrder(t, serve(t, refusing(api.Throttled)), serve(t, healthy))
	if err := c.Do(t.Context(), http.MethodGet, api.PathEgresses, nil, nil); codeOf(err) != api.Throttled {
		t.Errorf("the whole cluster's throttling gave %v", err)
	}
}

func TestAClientWithNoBudgetAsksOneBusyNode(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	c := inOrder(t, serve(t, busyNode(&asked)), serve(t, busyNode(&asked)), serve(t, busyNode(&asked)))
	for _, want := range []int32{3, 1} {
		err := c.Do(t.Context(), http.MethodGet, api.PathLinks, nil, nil)
		if got := asked.Swap(0); codeOf(err) != api.Throttled || got != want || c.nodes.lastVain.IsZero() {
			t.Errorf("it asked %d nodes in place of %d, and got %v", got, want, err)
		}
		for range 100 {
			c.nodes.retries.Reserve()
		}
	}
}

func TestSecondAttemptsInVainMakeAClientPatient(t *testing.T) {
	r, now := newRota([]string{"a", "b"}), time.Now()
	for range 100 {
		r.retriedInVain(now)
	}
	if _, patience := r.next(now); patience != minPatience {
		t.Errorf("after one stall its patience is %v", patience)
	}
	impatient := 0
	for range 60 {
		now = now.Add(time.Second)
		if _, patience := r.next(now); patience < maxPatience {
			impatient++
			r.retriedInVain(now)
		}
	}
	if most := vainRetries + int(time.Minute/vainRetryEvery); impatient > most {
		t.Errorf("in a slow minute it made %d second attempts, and may make %d", impatient, most)
	}
	if _, patience := r.next(now.Add(vainRetryEvery)); patience != minPatience {
		t.Errorf("afterwards its patience is %v", patience)
	}
}

// heldNode answers when it is told to, and reports whether the caller was still there.
func heldNode(t *testing.T, arrived func()) (addr string, answer func() (heard bool)) {
	release, heard := make(chan struct{}), make(chan bool, 1)
	addr = serve(t, func(_ http.ResponseWriter, r *http.Request) {
		arrived()
		select {
		case <-release:
			heard <- true
		case <-r.Context().Done():
			heard <- false
		}
	})
	return addr, func() bool {
		time.Sleep(refusalTime + minPatience)
		close(release)
		return <-heard
	}
}

func TestATimeOutKeepsItsConnection(t *testing.T) {
	t.Parallel()
	addr, answer := heldNode(t, func() {})
	ctx, cancel := context.WithTimeout(t.Context(), minPatience)
	defer cancel()
	if err := inOrder(t, addr).Do(ctx, http.MethodGet, api.PathEgresses, nil, nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Error(err)
	}
	if !answer() {
		t.Error("the client hung up")
	}
}

func TestANodeThatIsPassedOverKeepsItsConnection(t *testing.T) {
	t.Parallel()
	addr, answer := heldNode(t, func() {})
	if err := inOrder(t, addr, serve(t, healthy)).Do(t.Context(), http.MethodGet, api.PathEgresses, nil, nil); err != nil {
		t.Error(err)
	}
	if !answer() {
		t.Error("the client hung up")
	}
}

func TestACallThatIsCalledOffHangsUp(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	addr, answer := heldNode(t, cancel)
	if err := inOrder(t, addr).Do(ctx, http.MethodGet, api.PathAudit, nil, nil); !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
	if answer() {
		t.Error("the node worked on")
	}
}

func TestAnAnswerThatIsStillArrivingIsNeitherRepeatedNorCutOff(t *testing.T) {
	const pieces, piece, timeout = 100, 16 << 10, 2 * time.Second
	var asked atomic.Int32
	synctest.Test(t, func(t *testing.T) {
		c := inOrder(t, "127.0.0.1:1", "127.0.0.1:2")
		c.Intercept(func(http.RoundTripper) http.RoundTripper {
			return roundTripper(func(r *http.Request) (*http.Response, error) {
				asked.Add(1)
				body, link := io.Pipe()
				go func() {
					for i := 0; i < pieces && wait.Sleep(r.Context(), minPatience/4); i++ {
						_, _ = link.Write(make([]byte, piece))
					}
					link.CloseWithError(r.Context().Err())
				}()
				return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
			})
		})
		var answer []byte
		err := c.Call(t.Context(), Request{Method: http.MethodGet, Path: api.PathPlan, Timeout: timeout}, &answer)
		if len(answer) != pieces*piece || asked.Load() != 1 {
			t.Errorf("it asked %d nodes, and got %d bytes and %v", asked.Load(), len(answer), err)
		}
	})
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestAClientOfOneAddressConnectsAgainAfterNoQuorumWithinItsBudget(t *testing.T) {
	t.Parallel()
	var callers sync.Map
	var connections atomic.Int32
	c := inOrder(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
		if _, known := callers.LoadOrStore(r.RemoteAddr, true); !known {
			connections.Add(1)
		}
		refusing(api.NoQuorum)(w, r)
	}))
	c.nodes.retries.SetLimit(0)
	for range 100 {
		if err := c.Do(t.Context(), http.MethodGet, api.PathVerdicts, nil, nil); codeOf(err) != api.NoQuorum {
			t.Fatal(err)
		}
	}
	if got := connections.Load(); got < 2 || got > 1+vainRetries {
		t.Errorf("100 calls took %d connections", got)
	}
}
