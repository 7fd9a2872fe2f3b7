package emu

// A walker moves a convoy of packets one hop at a time. A large network's
// tables do not fit in cache, and each hop's reads depend on the last, so one
// packet alone spends its trip waiting for memory. The packets of a convoy wait
// together, in short loops.
const convoySize = 64

// Flush finishes the walks that Enter and Resume have begun, with their replies.
func (w *Walker) Flush() {
	for len(w.waiting) > 0 {
		w.moving, w.waiting = w.waiting, w.moving[:0]
		w.paths.makeRoom()
		for w.launch(); len(w.moving) > 0; {
			w.move()
		}
		if len(w.waiting) == 0 {
			w.unpark()
		}
	}
}

// move takes the packets that have crossed the fewest links through their next router, and onward.
func (w *Walker) move() {
	round := w.moving[0].round
	for _, t := range w.moving {
		round = min(round, t.round)
	}
	due, ended := w.due[:0], false
	for _, t := range w.moving {
		if t.round != round {
			continue
		}
		if w.leave(t) {
			due = append(due, t)
		} else {
			t.round, ended = none, true
		}
	}
	w.recall(due)
	for _, t := range due {
		if w.advance(t) {
			t.round++
		} else {
			t.round, ended = none, true
		}
	}
	if w.due = due; ended {
		w.keepIf(func(t *trip) bool { return t.round != none })
	}
}

// begin queues a trip, and sends the convoy off once it is full.
func (w *Walker) begin(t *trip) {
	if w.waiting = append(w.waiting, t); len(w.waiting) >= convoySize {
		w.Flush()
	}
}

// newTrip returns a trip that holds a copy of the packet, or nil if it is malformed.
func (w *Walker) newTrip(ipPacket []byte) *trip {
	if len(w.spare) == 0 {
		w.release(&trip{})
	}
	t := w.spare[len(w.spare)-1]
	if !t.load(ipPacket) {
		return nil
	}
	w.spare = w.spare[:len(w.spare)-1]
	t.arc, t.agent, t.sender, t.own, t.isReply, t.probe = none, none, none, false, false, nil
	t.first, t.riding, t.policed, t.borrowed = none, false, false, false
	return t
}

func (w *Walker) release(t *trip) { w.spare = append(w.spare, t) }

// keepIf takes each packet through one stage, and lets go of those whose trips end there.
func (w *Walker) keepIf(goesOn func(*trip) bool) {
	kept := w.moving[:0]
	for _, t := range w.moving {
		if goesOn(t) {
			kept = append(kept, t)
		} else {
			w.release(t)
		}
	}
	w.moving = kept
}

// launch finds where each packet is going, and the routes there.
func (w *Walker) launch() {
	n := w.net
	w.retransmit()
	for _, t := range w.moving {
		w.warmth += n.places.fetch(t.steering().Dst)
	}
	w.keepIf(func(t *trip) (routed bool) {
		t.round, t.run = 0, nil
		t.to, routed = n.find(t.steering().Dst)
		return routed
	})
	for _, t := range w.moving {
		t.routes = n.routes.table(t.to.router, t.launched)
	}
	w.fetchEnds()
}

// fetchEnds reads ahead what the packets will need where they end. They get there in
// different rounds, so each would otherwise wait for memory alone.
func (w *Walker) fetchEnds() {
	n, sum := w.net, uint64(0)
	for _, t := range w.moving {
		if sum += n.routers[t.to.router].salt; t.to.host != none {
			h := &n.hosts[t.to.host]
			sum += uint64(h.quirks.late) + h.end
		}
	}
	w.warmth += sum
}
