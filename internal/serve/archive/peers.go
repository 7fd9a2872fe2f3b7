package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net/http"
	"time"

	"hopscope/internal/model/clock"
)

// parcelWait is enough for the largest parcel on a link that the log nearly fills.
const parcelWait = 5 * time.Minute

// Cluster is what an archive needs of its node.
type Cluster interface {
	Now() (now clock.Time, agreed bool)
	ShortOfDisk() bool
	// Leaving reports whether the node is being drained, or has been.
	Leaving() bool
	Voter() bool
	// Members lists the other nodes, those that are best asked first.
	Members() (self string, others []Member)
	// Ask calls ServePeer on one of them, and Reply sends the answer.
	Ask(ctx context.Context, addr string, body []byte, read func(*http.Response) error) error
	Reply(w http.ResponseWriter, r *http.Request, body []byte)
}

// Member is another node.
type Member struct {
	Addr  string
	Voter bool
}

func encode(value any) []byte {
	var out bytes.Buffer
	if err := gob.NewEncoder(&out).Encode(value); err != nil {
		panic(err) // Gob takes every field.
	}
	return out.Bytes()
}

func (a *Archive) ask(ctx context.Context, addr string, o order) (*parcel, error) {
	ctx, cancel := context.WithTimeout(ctx, parcelWait)
	defer cancel()
	got := new(parcel)
	return got, a.Cluster.Ask(ctx, addr, encode(o), func(r *http.Response) error { return gob.NewDecoder(r.Body).Decode(got) })
}

// catchUp takes one parcel from any node that follows the log. Only once every voter has said that it is stuck too,
// the one that got furthest gives up what all have missed, or goes back to where the log is.
func (a *Archive) catchUp(ctx context.Context, stamp, need clock.Time) error {
	o := order{Need: need, Keep: a.Keep}
	var mixed clock.Time
	if err := a.store.view(func(t tx) error {
		o.Have, mixed = t.manifest(), t.number(numMixed)
		return nil
	}); err != nil {
		return err
	}
	var waiting error
	var longest, earliest string
	var shorts []Member
	expired, resumes := never, need
	self, others := a.Cluster.Members()
	for _, m := range others {
		got, err := a.ask(ctx, m.Addr, o)
		if from := got.Holds.resumes(stamp); err == nil && from < resumes {
			earliest, resumes = m.Addr, from
		}
		switch {
		case err == nil && got.filled():
			return a.store.update(func(t tx) error { return t.unpack(got) })
		case err == nil && got.Shortened:
			if got.Expired < expired {
				longest, expired = m.Addr, got.Expired
			}
		case err == nil && got.Standing == short:
			shorts = append(shorts, m)
		case err == nil && (!got.Stuck || got.Stamp > stamp || got.Stamp == stamp && m.Addr < self):
			waiting = fmt.Errorf("it waits for the history of %s", m.Addr)
		case err != nil && m.Voter:
			waiting = fmt.Errorf("it cannot copy the history: %w", err)
		}
	}
	if longest != "" {
		return a.copyFrom(ctx, longest, need)
	}
	o.EvenBehind, o.Stamp, o.Mixed = true, stamp, mixed != 0
	for _, m := range shorts {
		took, err := a.takeFromShort(ctx, m.Addr, o)
		if took {
			return err
		}
		waiting = cmp.Or(waiting, err)
	}
	now, timed := a.Cluster.Now()
	if !timed {
		return errors.Join(waiting, errors.New("it has yet to catch up with the log"))
	} else if waiting != nil {
		return waiting
	}
	// The gap ends where the first of the queues begins.
	if o.AcrossGap = true; earliest != "" && !o.Mixed {
		if took, err := a.takeFromShort(ctx, earliest, o); took || err != nil {
			return err
		}
	}
	return a.giveUp(stamp, max(need, min(mixed, now)))
}

// giveUp takes the file from one stamp to another with no node's help.
func (a *Archive) giveUp(stamp, need clock.Time) error {
	if need < stamp {
		return a.store.update(func(t tx) error {
			err := t.rewind(need)
			if err == nil && t.number(numStamp) <= need {
				a.Log.Warn("the history was ahead of the log, and has gone back with it", "to", need.Std())
			}
			return err
		})
	} else if need > stamp {
		a.logGap(stamp, need)
	}
	return a.store.update(func(t tx) error { return t.settle(need) })
}

func (a *Archive) logGap(from, to clock.Time) {
	a.Log.Error("no node has all of the history, so it has a gap", "from", from.Std(), "to", to.Std())
}

// ServePeer answers another node's order.
func (a *Archive) ServePeer(w http.ResponseWriter, r *http.Request) error {
	var o order
	if err := gob.NewDecoder(r.Body).Decode(&o); err != nil {
		return err
	}
	out, err := a.answer(r.Context(), o)
	if err == nil {
		a.Cluster.Reply(w, r, encode(out))
	}
	return err
}

func (a *Archive) answer(ctx context.Context, o order) (*parcel, error) {
	if o.Need != never {
		a.await(ctx, readWait, false)
	}
	a.mu.Lock()
	out, sound := &parcel{Stamp: a.saved, Stuck: a.stuck, Expired: never}, a.follows()
	a.mu.Unlock()
	a.describe(out, o.Notice)
	err := a.view(func(t tx) (err error) {
		if o.Digest {
			out.Digest = digest(t.inheritance())
		}
		if o.Account {
			out.Inherited = t.keptInheritance()
		}
		out.Exported, out.Expired = t.number(numExported), t.number(numExpired)
		sound = sound && t.number(numStamp) >= max(o.Need, out.Stamp) && t.number(numMixed) == 0
		if out.Shortened = sound && !o.EvenShortened && t.shorterThan(o.Keep); o.EvenBehind {
			out, err = a.offerBehind(t, o)
		} else if sound && !out.Shortened {
			out, err = t.pack(t.unwanted(o), o.Keep, parcelBytes)
		}
		return err
	})
	// A node that started with a short disk may not have opened its file, or have none, and can still say so and give its queue.
	if errors.Is(err, errClosed) && (o.Need == never || out.Standing == short && a.Bytes() == 0) {
		if err = nil; o.EvenBehind {
			out.Additions = a.offerQueued(o)
		}
	}
	// Nor does damage make a node pass for one that is gone, and holds nothing.
	if err != nil && o.Account {
		out.Standing, out.Trouble, err = min(out.Standing, fetching), err.Error(), nil
	}
	return out, err
}
