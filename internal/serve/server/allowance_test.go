package server

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

func TestWorkThatRestsAsToldKeepsToItsAllowance(t *testing.T) {
	for _, cost := range []time.Duration{time.Millisecond, time.Second, time.Minute} {
		a := &allowance{cores: 0.4, burst: 10 * time.Second}
		// A quiet day earns no more than the burst.
		a.spend(cost, time.Unix(0, 0))
		began := time.Unix(86_400, 0)
		var spent time.Duration
		now := began
		for now.Sub(began) < 10*time.Minute {
			spent += cost
			now = now.Add(a.spend(cost, now))
		}
		if earned := a.burst + now.Sub(began)*4/10; (spent - earned).Abs() > time.Millisecond {
			t.Errorf("in pieces of %v it spent %v, and earned %v", cost, spent, earned)
		}
	}
}

func TestACrowdOfReadersIsHeldToTheAllowanceAndRefusedQuickly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var served atomic.Int64
		release := make(chan struct{})
		handle := ration(&allowance{cores: 1, burst: time.Second}, func(http.ResponseWriter, *http.Request, auth.Principal) error {
			served.Add(1)
			<-release
			return nil
		})
		var crowd sync.WaitGroup
		for range 4000 {
			crowd.Go(func() {
				began := time.Now()
				err := handle(nil, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), auth.Principal{})
				if refusal, refused := errors.AsType[*api.Error](err); refused && (refusal.Code != api.Throttled || time.Since(began) > 0) {
					t.Errorf("after %v: %v", time.Since(began), err)
				}
			})
		}
		time.Sleep(time.Second)
		close(release)
		crowd.Wait()
		if want := int64((time.Second+readerPatience)/firstCost) + 1; served.Load() != want {
			t.Errorf("%d were served, and not %d", served.Load(), want)
		}
	})
}

func TestNoCrowdKeepsOutTheVerdicts(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.do(post(testBatch("ams", 1, 0)), nil)
	c[0].classes.readers.spend(time.Hour, time.Now())
	if err := c.try(get(api.PathAgents), nil); codeOf(err) != api.Throttled {
		t.Errorf("with the allowance spent: %v", err)
	}
	c.settle()
	for _, path := range []string{api.PathVerdicts, api.PathStatus} {
		if err := c.try(get(path), nil); codeOf(err) == api.Throttled {
			t.Errorf("%s: %v", path, err)
		}
	}
}
