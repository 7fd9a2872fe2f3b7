package sim

import (
	"bytes"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"hopscope/internal/ledger/replica"
)

type network struct {
	delay time.Duration // one way
	// loss and stray are the shares of messages that are lost, and that arrive seconds late.
	loss, stray float64
	cut         map[[2]string]bool
	// hold makes a cut link keep its messages until it heals, as TCP does.
	hold bool
	// copying is added to the time that a checkpoint takes.
	copying time.Duration
}

func (w *World) node(addr string) *node {
	for _, n := range w.nodes {
		if n.addr == addr {
			return n
		}
	}
	return nil
}

func (w *World) send(from *node, env replica.Envelope) {
	if env.Raft.GetType() == pb.MsgSnap {
		w.sendCheckpoint(from, env)
		return
	}
	if !w.chance(w.net.loss) {
		w.after(w.net.delay+w.between(0, time.Millisecond), func() { w.deliver(from, env) })
	}
	if w.chance(w.net.stray) {
		w.after(w.between(0, 8*time.Second), func() { w.deliver(from, env) })
	}
}

func (w *World) deliver(from *node, env replica.Envelope) {
	to := w.node(env.To)
	switch {
	case w.net.cut[[2]string{env.From, env.To}]:
		if w.net.hold {
			w.after(500*time.Millisecond, func() { w.deliver(from, env) })
		}
	case to.life != nil:
		if env.Raft != nil {
			env.Raft = proto.CloneOf(env.Raft)
		}
		to.life.after(0, func(l *life) { l.core.Step(w.now, env) })
	case from.life != nil && to.refuses:
		from.life.after(w.net.delay, func(l *life) { l.core.Unreachable(env.To, true) })
	}
}

func (w *World) sendCheckpoint(from *node, env replica.Envelope) {
	sender, to := from.life, w.node(env.To)
	var file bytes.Buffer
	err := sender.store.CopyCheckpoint(env.Raft.GetSnapshot().GetMetadata().GetIndex(), &file)
	sent := false
	if err == nil && to.life != nil && !w.net.cut[[2]string{env.From, env.To}] {
		to.life.after(w.net.copying+w.between(0, 200*time.Millisecond), func(l *life) {
			if sent = !l.core.Status().Joining && l.store.ReceiveCheckpoint(&file) == nil; sent {
				w.Faults["catch-up from a checkpoint"]++
				l.core.Step(w.now, env)
			}
		})
	}
	sender.after(w.net.copying+250*time.Millisecond, func(l *life) { l.core.CheckpointSent(env.To, sent) })
}
