package server

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"time"

	"hopscope/internal/ledger"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/tier"
	"hopscope/internal/tier/host"
)

func (n *Node) newHost() *host.Host {
	return host.New(host.Config{
		Memory: n.config.Memory.Share,
		Engine: n.config.Engine, Peers: n.peers.streams, Looks: n.peers.looks, ConnOf: connOf, Scheme: n.config.Credential.Scheme(), Log: n.log,
		Latest: n.latest, Current: n.clocks.caughtUp.Load, Tamper: n.config.Tamper, TamperReplay: n.config.TamperReplay,
		Behind: n.behindTheLog, Past: n.archive,
		Settings: func() (settings tier.Settings) {
			n.inspect(func(s *state.State) { settings = maps.Clone(s.Settings) })
			return settings
		},
		Timed:  n.timed,
		Solved: func(took time.Duration) { n.metrics.solveSeconds.Observe(took.Seconds()) },
		Failed: func() { n.metrics.solverErrors.Inc() },
	})
}

func (n *Node) hostShards(ctx context.Context) { n.host.Run(ctx) }

func (n *Node) latest() state.Solved {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.state.Latest()
}

// moveShard answers once the new copy runs and the old one is gone.
func (n *Node) moveShard(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	id, err := tier.ParseID(r.PathValue("id"))
	if err != nil {
		return err
	}
	command, err := n.beginCommand(r, caller, "the place of "+id.String())
	if err != nil {
		return err
	}
	move := tier.Move{Shard: id}
	err = n.withBody(w, r, commandBody, new(bytes.Buffer), func(body []byte) error {
		if err := json.Unmarshal(body, &move.Move); err != nil {
			return api.Errorf(api.Invalid, "%v", err)
		}
		command = named(command, r, body)
		return nil
	})
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(n.ledger.Status().Members, func(m ledger.Member) bool { return m.Addr == move.To }) {
		return api.Errorf(api.Invalid, "%q is not a member; `hopscope cluster list` shows them", move.To)
	}
	ticket := newTicket()
	if err := n.commitCommand(r.Context(), command, ticket, tier.Command{Move: &move}.Entry(ticket)); err != nil {
		return err
	}
	extend(w, time.Time{})
	var arrived bool
	err = n.host.Await(r.Context(), func(b *tier.Book) bool {
		_, arrived = b.Shards[id].Host(move.To)
		return !slices.ContainsFunc(b.Shards[id].Hosts, func(h tier.Host) bool { return h.Leaving })
	})
	if err == nil && !arrived {
		err = api.Errorf(api.Conflict, "%s is down, drained or too slow to take %v", move.To, id)
	}
	return n.confirm(w, r, caller, err)
}
