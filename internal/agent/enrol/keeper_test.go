package enrol

import (
	"bytes"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// cluster is the real state machine, behind a network that can lose answers.
type cluster struct {
	t     *testing.T
	token *auth.Credential
	dir   string

	mu          sync.Mutex
	state       *state.State
	losesAnswer bool
}

func newCluster(t *testing.T) *cluster {
	secret := must(auth.Parse(bytes.Repeat([]byte{1}, 32)))
	return &cluster{t: t, state: state.New(), dir: t.TempDir(), token: must(secret.IssueToken("rollout", "", time.Now().Add(time.Hour), auth.Terms{Agents: 1}))}
}

func (c *cluster) RoundTrip(r *http.Request) (*http.Response, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := clock.From(time.Now())
	c.state.Apply(state.CutEntry(now))
	key, err := auth.Key(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")), error(nil)
	if r.URL.Path == api.PathEnrolments {
		var request api.Enrolment
		_ = json.NewDecoder(r.Body).Decode(&request)
		key = auth.Key(request.Key)
		e := &state.Enrolment{Name: key.Name(), Cluster: "c", Key: key.Digest(), Old: auth.Key(request.Old).Digest(), Was: request.ID, Given: now, Terms: auth.Terms{Agents: 1}}
		if request.Token != "" && !c.token.ExpiredBy(time.Now()) {
			e.Token = c.token.ID
		}
		_ = json.Unmarshal([]byte(request.Voucher), &e.Vouched)
		if err = c.state.Apply(must(state.ChangeEntry(1, state.Change{Enrol: e}))).Err; c.losesAnswer {
			return nil, errors.New("the answer is lost")
		}
	}
	holder, known := c.state.HolderOf("c", key.Name(), key.Digest())
	if err == nil && (!known || c.state.IsRevoked(holder.ID)) {
		err = api.Errorf(api.Unauthorized, "refused")
	}
	w, answer := httptest.NewRecorder(), any(api.Enrolled{
		Holder: api.Holder{ID: holder.ID, Expires: holder.Principal().Expires}, Voucher: string(must(json.Marshal(holder))),
	})
	if refusal, refused := errors.AsType[*api.Error](err); refused {
		w.WriteHeader(refusal.HTTPStatus())
		answer = refusal
	}
	err = json.NewEncoder(w).Encode(answer)
	return w.Result(), err
}

func (c *cluster) with(edit func()) {
	synctest.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	edit()
}

func (c *cluster) holder() (h state.Holder) {
	c.with(func() { h = c.state.Holders["ams-1"] })
	return h
}

func (c *cluster) open() (*Keeper, error) {
	one := must(client.New([]string{"node.invalid:1"}, c.token))
	one.Intercept(func(http.RoundTripper) http.RoundTripper { return c })
	return Open(one, Options{Token: c.token, Dir: c.dir, Name: "ams-1", Log: slog.New(slog.DiscardHandler)})
}

// start returns a running agent, and how to stop it.
func (c *cluster) start() (*Keeper, func()) {
	k := must(c.open())
	stop := must(k.Start(c.t.Context()))
	c.t.Cleanup(stop)
	synctest.Wait()
	return k, stop
}

func (c *cluster) takesBatchFrom(k *Keeper) bool {
	return k.cluster.Do(c.t.Context(), http.MethodPost, api.PathBatches, nil, nil) == nil
}

func TestAnAgentRenewsDailyLongAfterItsTokenHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		k, _ := c.start()
		time.Sleep(3*auth.KeyRenewal + time.Hour)
		if h := c.holder(); h.Keys != 4 || !c.takesBatchFrom(k) || !k.Expires().Equal(h.Principal().Expires) {
			t.Errorf("%+v, and the agent expects %v", h, k.Expires())
		}
		if mode := must(os.Stat(k.path)).Mode().Perm(); mode != 0o600 {
			t.Errorf("the key's mode is %v", mode)
		}
	})
}

func TestLostAnswersAndRestartsLockNoAgentOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.losesAnswer = true
		if must(c.open()).renew(t.Context()) == nil {
			t.Fatal("the answer came")
		}
		id := c.holder().ID
		time.Sleep(2 * time.Hour)
		c.with(func() { c.losesAnswer = false })
		k, stop := c.start()

		c.with(func() { c.losesAnswer = true })
		time.Sleep(auth.KeyRenewal + auth.KeyOverlap/2)
		if c.holder().Keys != 2 || !c.takesBatchFrom(k) {
			t.Errorf("in mid-renewal its batches are refused: %+v", c.holder())
		}
		stop()
		time.Sleep(auth.KeyLife - time.Hour)
		c.with(func() { c.losesAnswer = false })
		if k, _ = c.start(); !c.takesBatchFrom(k) || c.holder().ID != id {
			t.Errorf("it began as %s, and is now %+v", id, c.holder())
		}
	})
}

func TestARevokedAgentDoesNotComeBackByItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		_, stop := c.start()
		revocation := must(state.ChangeEntry(1, state.Change{Revoke: c.holder().ID}))
		c.with(func() { c.state.Apply(revocation) })
		stop()
		k, stop := c.start()
		if time.Sleep(5 * refusedPause); c.takesBatchFrom(k) {
			t.Error("it is back")
		}
		stop()
		if err := os.Remove(k.path); err != nil {
			t.Fatal(err)
		}
		if k, _ = c.start(); !c.takesBatchFrom(k) {
			t.Error("an operator cannot enrol it again")
		}
	})
}

func TestAnAgentThatTheClusterHasLostEnrolsAgainAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		k, _ := c.start()
		time.Sleep(2 * refusedPause)
		c.with(func() { c.state = state.New() })
		if c.takesBatchFrom(k) {
			t.Fatal("an empty cluster knows it")
		}
		if synctest.Wait(); !c.takesBatchFrom(k) {
			t.Error("it waits for the next renewal")
		}
	})
}

func TestAKeyThatCannotBeSavedIsNeverSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		if err := os.Mkdir(filepath.Join(c.dir, fileName+".new"), 0o700); err != nil {
			t.Fatal(err)
		}
		if _, err := must(c.open()).Start(t.Context()); err == nil || c.holder().ID != "" {
			t.Errorf("%v: %+v", err, c.holder())
		}
		if err := os.WriteFile(filepath.Join(c.dir, fileName), []byte(`{"version":1,`), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := c.open(); err == nil {
			t.Error("a damaged file is taken for none")
		}
	})
}

func TestAnAgentOutlivesARestoreOfAnyAge(t *testing.T) {
	for _, since := range []time.Duration{auth.KeyRenewal + time.Second, 40 * auth.KeyRenewal} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t)
			k, _ := c.start()
			backup := c.holder()
			time.Sleep(since)
			c.with(func() { c.state.Holders["ams-1"] = backup })
			for began := time.Now(); !c.takesBatchFrom(k); time.Sleep(time.Second) {
				if time.Since(began) > time.Minute/2 {
					t.Fatalf("a backup from %v before locks it out", since)
				}
			}
			if c.holder().ID != backup.ID {
				t.Errorf("it was %s, and is %+v", backup.ID, c.holder())
			}
		})
	}
}

func TestAnAgentThatWasToldOfItsRevocationStaysOutOfARestoredCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		_, stop := c.start()
		revocation := must(state.ChangeEntry(1, state.Change{Revoke: c.holder().ID}))
		c.with(func() { c.state.Apply(revocation) })
		stop()
		_, stop = c.start()
		stop()
		c.with(func() { c.state = state.New() })
		k, _ := c.start()
		if time.Sleep(5 * refusedPause); c.takesBatchFrom(k) {
			t.Error("it is back")
		}
	})
}

func TestAStartWithAWrongTokenOrNameLosesNoKey(t *testing.T) {
	staging := must(must(auth.Parse(bytes.Repeat([]byte{2}, 32))).IssueToken("staging", "", time.Now(), auth.Terms{}))
	for name, mistake := range map[string]func(*Options){"token": func(o *Options) { o.Token = staging }, "name": func(o *Options) { o.Name = "ams1" }} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t)
			k, stop := c.start()
			stop()
			id := c.holder().ID
			time.Sleep(2 * time.Hour)
			mistake(&k.Options)
			if _, err := k.Start(t.Context()); err == nil {
				t.Fatalf("the wrong %s is taken", name)
			}
			if k, _ = c.start(); !c.takesBatchFrom(k) || c.holder().ID != id {
				t.Errorf("a wrong %s has locked it out", name)
			}
		})
	}
}
