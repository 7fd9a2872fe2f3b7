package tunnel

import (
	"hopscope/internal/lab/emu"
	"hopscope/internal/model/clock"
)

// worker walks packets, and gathers those that leave the process.
type worker struct {
	router  *Router
	walker  *emu.Walker
	batches map[*peer]*batch
	filled  []*batch
	// last is the batch that was added to last. The next packet is likely to join it.
	last *batch
}

type batch struct {
	to     *peer
	frames []byte
}

func (r *Router) newWorker() *worker {
	w := &worker{router: r, batches: map[*peer]*batch{}}
	w.walker = r.network.Share(r.hosted, w)
	return w
}

func (w *worker) walk(job *datagram) {
	port, count := w.router.port, uint64(0)
	for f := range frames(job.data) {
		if count++; !w.enter(&f) {
			port.invalid.Add(1)
		}
	}
	w.walker.Flush()
	now := clock.Now()
	if w.flush(now); now.Sub(job.queuedAt) > lateAfter {
		port.raiseAlarm()
	}
	port.packets.Add(count)
	spareDatagrams.Put(job)
}

func (w *worker) enter(f *frame) bool {
	if f.agent == between {
		return w.walker.Resume(f.Flight, f.packet)
	}
	return w.walker.Enter(emu.Sender{Agent: f.agent, Egress: f.egress}, clock.Time(f.At), f.packet)
}

// Deliver drops a packet for an agent that is switched off, as a network would.
func (w *worker) Deliver(agent int, at clock.Time, packet []byte) {
	if hub := w.router.homes[agent].Load(); hub != nil && !hub.off.Load() {
		w.add(hub, &frame{Flight: emu.Flight{At: at.Sub(0)}, agent: int32(agent), packet: packet})
	}
}

func (w *worker) Forward(router int, f emu.Flight, packet []byte) {
	w.add(w.router.peers[w.router.layout.routers[router]], &frame{Flight: f, agent: between, packet: packet})
}

func (w *worker) add(to *peer, f *frame) {
	if w.last == nil || w.last.to != to {
		if w.batches[to] == nil {
			w.batches[to] = &batch{to: to}
		}
		w.last = w.batches[to]
	}
	if len(w.last.frames) == 0 {
		w.filled = append(w.filled, w.last)
	}
	w.last.frames = appendFrame(w.last.frames, f)
}

func (w *worker) flush(now clock.Time) {
	for _, each := range w.filled {
		each.to.add(each.frames, now)
		each.frames = each.frames[:0]
	}
	w.filled = w.filled[:0]
}
