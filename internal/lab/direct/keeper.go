package direct

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"slices"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/lab/emu"
)

// Keeper owns a share of the network's buckets, and is the one process that a share of the parts talk to.
// It never waits for a part.
type Keeper struct {
	*sockets
	mesh    Mesh
	index   int
	network *emu.Network
	roll    *roll
	// relays is nil at this keeper's own index.
	relays []*relay
}

// KeeperStats is what a keeper has seen.
type KeeperStats struct {
	Absences
	SentBytes uint64 `json:"peer_bytes"`
}

// Keep starts the index'th keeper of a mesh, and waits for the others. It must be closed, which closes the listener.
func Keep(ctx context.Context, network *emu.Network, m Mesh, index int, listener net.Listener, now Clock) (*Keeper, error) {
	k := &Keeper{sockets: newSockets(), mesh: m, index: index, network: network, relays: make([]*relay, len(m.Keepers))}
	k.roll = newRoll(&k.mesh, index, now)
	for i := range k.relays {
		if i != index {
			k.relays[i] = newRelay(k, i)
		}
	}
	go k.serve(listener)
	for i, r := range k.relays {
		if r == nil {
			continue
		}
		client, err := k.dial(ctx, &m, i)
		if err != nil {
			// The others are to hear the same refusal, and not wait for a process that has gone.
			wait.Sleep(ctx, 10*pollEvery)
			k.hangUp()
			return nil, err
		}
		go r.run(client)
	}
	return k, nil
}

// Close goes on granting tokens until every keeper's parts have finished.
func (k *Keeper) Close() KeeperStats {
	lingering, stop := context.WithTimeout(k.open, lingerFor)
	defer stop()
	for !k.roll.finished() || slices.ContainsFunc(k.relays, (*relay).needed) {
		if !wait.Sleep(lingering, pollEvery) {
			break
		}
	}
	k.hangUp()
	return KeeperStats{k.roll.close(), k.sent.Load()}
}

func (k *Keeper) serve(listener net.Listener) {
	server := rpc.NewServer()
	_ = server.Register(&Service{k}) // It fails only for a type with no methods.
	context.AfterFunc(k.open, func() { _ = listener.Close() })
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go server.ServeConn(k.adopt(conn))
	}
}

// Request is a lane's call to its keeper.
type Request struct {
	Errand
	Part int
	// Stalled is how long the part's slowest lane has gone without a step.
	Stalled  time.Duration
	Finished bool
}

// Answer has an answer for each token, and the packets that have come for the part.
type Answer struct {
	Granted []bool
	Mail    []emu.Handover
	// Stalled lists the parts at which probes are kept waiting.
	Stalled []int
}

// exchange has each piece of a lane's errand done by the keeper that it is for.
func (k *Keeper) exchange(ctx context.Context, r *Request, a *Answer) error {
	if err := k.roll.hear(r); err != nil {
		return err
	}
	pieces := make([]piece, len(k.relays))
	for _, token := range r.Tokens {
		p := &pieces[token.Bucket.Owner(len(pieces))]
		p.Tokens = append(p.Tokens, token)
	}
	for _, h := range r.Handovers {
		p := &pieces[k.mesh.keeperOf(max(k.mesh.partOf(h.Agent), 0))]
		p.Handovers = append(p.Handovers, h)
	}
	for i, relay := range k.relays {
		if relay != nil && !pieces[i].empty() {
			relay.send(&pieces[i])
		}
	}
	for i, relay := range k.relays {
		var err error
		switch p := &pieces[i]; {
		case p.empty():
		case relay == nil:
			p.granted, err = k.do(&p.Errand)
		default:
			err = relay.await(ctx, p)
		}
		if err != nil {
			return err
		}
	}
	for _, token := range r.Tokens {
		p := &pieces[token.Bucket.Owner(len(pieces))]
		a.Granted, p.granted = append(a.Granted, p.granted[0]), p.granted[1:]
	}
	a.Mail, a.Stalled = k.roll.news(r.Part)
	return nil
}

// do grants this keeper's tokens, and keeps packets for its parts.
func (k *Keeper) do(e *Errand) ([]bool, error) {
	granted := make([]bool, len(e.Tokens))
	for i, token := range e.Tokens {
		granted[i] = k.network.Grant(token)
	}
	return granted, k.roll.post(e.Handovers)
}

// Service is what a keeper does for other processes.
type Service struct{ keeper *Keeper }

// Greet checks that this is the keeper that the caller takes it for.
func (s *Service) Greet(greeting uint64, _ *bool) error {
	if k := s.keeper; greeting != k.mesh.greeting(k.index) {
		return errors.New("it was given another scenario, start or list of processes")
	}
	return nil
}

// Exchange serves a lane of one of its parts.
func (s *Service) Exchange(r *Request, a *Answer) error {
	return s.keeper.exchange(s.keeper.open, r, a)
}

// Relay serves another keeper.
func (s *Service) Relay(e *Errand, r *Relayed) (err error) {
	r.Granted, err = s.keeper.do(e)
	r.Stalled, r.Finished = s.keeper.roll.stalls(), s.keeper.roll.finished()
	return err
}

func checkAnswers(granted []bool, e *Errand) error {
	if len(granted) != len(e.Tokens) {
		return fmt.Errorf("%d answers to %d requests", len(granted), len(e.Tokens))
	}
	return nil
}
