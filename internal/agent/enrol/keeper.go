// Package enrol gets an agent a credential of its own, and keeps renewing it.
//
// The agent draws each key and saves it before it tells the cluster. So no answer holds a secret, and after
// a lost answer or a crash it only has to ask again. It never reads its own clock's date.
package enrol

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

const (
	// retryAfter is the pause after a try that met no quorum. It doubles up to longestRetry.
	retryAfter = time.Second
	// longestRetry also parts two renewals. It brings an agent back within a minute of a restore.
	longestRetry = 20 * time.Second
	// refusedPause is the pause after a refusal, which only an operator can end. It is well within auth.KeyOverlap.
	refusedPause = time.Minute
)

// Options describe the agent.
type Options struct {
	// Token also tells the agent its cluster's certificate, so it is needed even once it has expired.
	Token           *auth.Credential
	Dir, Name, Site string
	Log             *slog.Logger
}

// Keeper keeps a client's credential good.
type Keeper struct {
	Options
	cluster *client.Client
	path    string
	keys    keys
	// refused is raised when the cluster does not take the key.
	refused wait.Signal
	expires atomic.Int64
}

// Open has the client use the key in the agent's directory, if there is one. It must come before the client's first call.
func Open(cluster *client.Client, options Options) (*Keeper, error) {
	k := &Keeper{Options: options, cluster: cluster, path: filepath.Join(options.Dir, fileName), refused: wait.NewSignal()}
	cluster.Intercept(func(next http.RoundTripper) http.RoundTripper { return refusalWatch{next, k.refused} })
	return k, k.recall()
}

func (k *Keeper) recall() (err error) {
	if k.keys, err = load(k.path); err != nil {
		return err
	}
	k.keys.choose(k.Token.Cluster(), k.Name)
	// With no key yet, any will do but the token: a batch that is refused for its sender's role may be set aside for good.
	k.cluster.Use(k.Token.WithKey(cmp.Or(k.keys.Key, auth.NewKey(k.Name))))
	return nil
}

type refusalWatch struct {
	next    http.RoundTripper
	refused wait.Signal
}

func (w refusalWatch) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := w.next.RoundTrip(r)
	if err == nil && response.StatusCode == http.StatusUnauthorized {
		w.refused.Raise()
	}
	return response, err
}

// Expires is zero until the cluster has answered this process.
func (k *Keeper) Expires() time.Time {
	if at := k.expires.Load(); at != 0 {
		return time.Unix(at, 0)
	}
	return time.Time{}
}

// Start renews the credential until stop is called. The caller must hold the directory's lock.
// An agent that has never enrolled first waits for that, or for ctx to end. One that has goes on probing while the cluster is away.
func (k *Keeper) Start(ctx context.Context) (stop func(), _ error) {
	// The last holder of the lock may have renewed since Open.
	if err := k.recall(); err != nil {
		return nil, err
	}
	if k.keys.Key == "" {
		if err := k.insist(ctx); err != nil && ctx.Err() == nil {
			return nil, fmt.Errorf("cannot enrol: %w", err)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { k.run(ctx) })
	return func() {
		cancel()
		running.Wait()
	}, nil
}

func (k *Keeper) run(ctx context.Context) {
	if !k.Expires().IsZero() {
		k.awaitRenewal(ctx)
	}
	for ctx.Err() == nil {
		err := k.insist(ctx)
		if err == nil {
			k.awaitRenewal(ctx)
		} else if ctx.Err() == nil {
			k.Log.Error("cannot renew this agent's credential; trying again each minute", "error", err)
			wait.Sleep(ctx, refusedPause)
		}
	}
}

// awaitRenewal ends early if the cluster refuses the key, as after the host has slept for months.
func (k *Keeper) awaitRenewal(ctx context.Context) {
	wait.Sleep(ctx, longestRetry)
	// Until now, a refusal may have been of the last key.
	select {
	case <-k.refused:
	default:
	}
	ctx, cancel := context.WithTimeout(ctx, auth.KeyRenewal-longestRetry)
	defer cancel()
	k.refused.Wait(ctx)
}

// insist repeats a renewal until the cluster takes it or refuses it.
func (k *Keeper) insist(ctx context.Context) error {
	for pause := retryAfter; ; pause = min(2*pause, longestRetry) {
		err := k.renew(ctx)
		refusal, refused := errors.AsType[*api.Error](err)
		switch {
		case refused && refusal.Code == api.Denied:
			k.keys.Revoked = true
			return errors.Join(fmt.Errorf("%w; to enrol it again, stop it and delete %s", err, k.path), save(k.path, k.keys))
		case refused && refusal.Code == api.Unauthorized && k.keys.Revoked:
			return fmt.Errorf("this agent was revoked; to enrol it again, stop it and delete %s", k.path)
		case refused && refusal.Code == api.NotFound:
			return fmt.Errorf("the cluster's nodes are too old to enrol agents: %w", err)
		case !errors.Is(err, client.ErrUnreachable) && (!refused || refusal.Code != api.NoQuorum && refusal.Code != api.Throttled):
			return err
		}
		k.Log.Warn("cannot enrol or renew yet; trying again", "error", err)
		if !wait.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

// renew makes one try to have the cluster know the agent by its next key.
func (k *Keeper) renew(ctx context.Context) error {
	k.keys.Next = cmp.Or(k.keys.Next, auth.NewKey(k.Name))
	if err := save(k.path, k.keys); err != nil {
		return err
	}
	request := api.Enrolment{Key: string(k.keys.Next), Site: k.Site, Old: string(k.keys.Key), ID: k.keys.ID}
	if !k.keys.Revoked {
		request.Voucher, request.Token = k.keys.Voucher, k.Token.Token()
	}
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	var holder api.Enrolled
	if err := k.cluster.Do(ctx, http.MethodPost, api.PathEnrolments, body, &holder); err != nil {
		return err
	}
	k.keys.identity = identity{Cluster: k.keys.Cluster, Name: k.Name, ID: holder.ID, Key: k.keys.Next, Voucher: holder.Voucher}
	k.cluster.Use(k.Token.WithKey(k.keys.Key))
	k.expires.Store(holder.Expires.Unix())
	k.Log.Info("the cluster knows this agent by a new key", "id", holder.ID, "expires", holder.Expires)
	return save(k.path, k.keys)
}
