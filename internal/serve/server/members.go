package server

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"hopscope/internal/ledger"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
)

func (n *Node) describeMembers(into *api.Status) {
	status := n.ledger.Status()
	into.Node, into.Leader, into.RawSince = status.Self, status.Leader, status.Disk.Since
	into.Expiring = n.expiring()
	into.ListsOverdue, _ = n.ListsOverdue()
	n.clocks.with(func(k *state.Timekeeper) {
		for _, m := range status.Members {
			node := api.Node{Addr: m.Addr, Worker: !m.Voter, Up: m.Reachable, Joining: m.Joining}
			if offset, known := k.Offset(m.Addr); known {
				node.ClockOffsetMs = float64(offset.Milliseconds())
			}
			into.Nodes = append(into.Nodes, node)
		}
	})
}

func (n *Node) revoked(id string) (revoked bool) {
	n.inspect(func(s *state.State) { revoked = s.IsRevoked(id) })
	return revoked
}

// servePeer ends a node's long-lived stream as soon as its credential is revoked.
func (n *Node) servePeer(peers http.Handler) Handler {
	return func(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
		checked := r.WithContext(r.Context())
		checked.Body = checkedBody{r.Body, func() error { return n.recheck(caller) }}
		peers.ServeHTTP(w, checked)
		return nil
	}
}

type checkedBody struct {
	io.ReadCloser
	check func() error
}

func (b checkedBody) Read(p []byte) (int, error) {
	if err := b.check(); err != nil {
		return 0, err
	}
	return b.ReadCloser.Read(p)
}

func (n *Node) addNode(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	var join api.Join
	err := n.withBody(w, r, commandBody, new(bytes.Buffer), func(body []byte) error {
		if err := json.Unmarshal(body, &join); err != nil {
			return api.Errorf(api.Invalid, "%v", err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if n.guard == nil && !isLoopback(hostOf(join.Addr)) {
		return api.Errorf(api.Invalid, "%q is not a loopback address, and this cluster has no credentials", join.Addr)
	}
	return n.changeRoles(w, r, caller, func(ctx context.Context) error {
		switch {
		case join.Replaces != "":
			return n.ledger.Replace(ctx, caller.ID, join.Replaces, join.Addr)
		case join.Worker:
			return n.ledger.AddWorker(ctx, caller.ID, join.Addr)
		}
		return n.ledger.AddVoter(ctx, caller.ID, join.Addr)
	})
}

func (n *Node) removeNode(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	return n.changeRoles(w, r, caller, func(ctx context.Context) error {
		return n.ledger.Remove(ctx, caller.ID, r.PathValue("addr"))
	})
}

// changeRoles leaves the change to another node if this one is removed meanwhile.
func (n *Node) changeRoles(w http.ResponseWriter, r *http.Request, caller auth.Principal, change func(context.Context) error) error {
	return n.changeMembers(w, r, caller, func(ctx context.Context) error { return n.ledger.WhileMember(ctx, change) })
}

// changeMembers waits for as long as the caller does: a new voter must first copy the state.
func (n *Node) changeMembers(w http.ResponseWriter, r *http.Request, caller auth.Principal, change func(context.Context) error) error {
	if n.clocks.stalled(clock.Now()) {
		return errHeld
	}
	if _, err := n.ReadAs(r.Context(), caller); err != nil {
		return err
	}
	extend(w, time.Time{})
	return n.confirm(w, r, caller, change(r.Context()))
}

// drain makes the node safe to stop: it gives up its shards and leadership, and sends agents elsewhere.
func (n *Node) drain(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	return n.changeMembers(w, r, caller, func(ctx context.Context) error {
		return n.leave(ctx, func() error { return n.recheck(caller) })
	})
}

// leave asks whether it is still allowed once the shards have moved.
func (n *Node) leave(ctx context.Context, allowed func() error) error {
	err := n.ledger.Leave(ctx, func() error {
		// A refusal must not wait for the shards to move.
		if err := n.archive.AwaitSpare(ctx, n.Addr()); err != nil {
			return err
		}
		if err := cmp.Or(n.host.Drain(ctx), allowed()); err != nil {
			return err
		}
		return n.ledger.Drain(ctx)
	}, n.host.Stay)
	if err == nil {
		n.draining.Store(true)
	}
	return err
}

var errDraining = api.Errorf(api.NoQuorum, "this node is drained until it restarts")

func (n *Node) forceRecover(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	if n.clocks.stalled(clock.Now()) {
		return errHeld
	}
	if err := n.judgeExpiry(r.Context(), caller); err != nil {
		return err
	}
	extend(w, time.Time{})
	before := n.ledger.Status()
	err := n.ledger.ForceRecover(r.Context(), caller.ID)
	served := before.Leader != "" && before.Waiting == "" && before.Term == n.Term()
	if err == nil && served {
		// There was nothing to recover, so no other voter has checked the caller, and this node may lack a revocation.
		_, err = n.ReadAs(r.Context(), caller)
	}
	return n.confirmWith(w, r, caller, api.Recovery{Needless: served}, err)
}

// confirm answers an operator's command, and logs who gave it.
func (n *Node) confirm(w http.ResponseWriter, r *http.Request, caller auth.Principal, err error) error {
	return n.confirmWith(w, r, caller, struct{}{}, err)
}

func (n *Node) confirmWith(w http.ResponseWriter, r *http.Request, caller auth.Principal, answer any, err error) error {
	if _, refused := errors.AsType[*api.Error](err); refused || errors.Is(err, ledger.ErrNoQuorum) || errors.Is(err, ledger.ErrClosed) {
		return err
	} else if errors.Is(err, ledger.ErrRevoked) {
		return api.Errorf(api.Unauthorized, "the credential of %s is revoked, or has expired", caller)
	} else if err != nil {
		return api.Errorf(api.Conflict, "%v", err)
	}
	n.log.Info("obeyed a command", "request", r.Method+" "+r.URL.Path, "by", caller)
	return WriteJSON(w, answer)
}

// getReplica needs no quorum: it is how an operator learns why there is none.
func (n *Node) getReplica(w http.ResponseWriter, _ *http.Request, _ auth.Principal) error {
	return WriteJSON(w, n.ledger.Status())
}
