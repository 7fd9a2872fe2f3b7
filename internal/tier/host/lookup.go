package host

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/engine"
	"hopscope/internal/model/clock"
	"hopscope/internal/shard"
	"hopscope/internal/tier"
)

// Haste is how long a copy has to answer before its twin is asked too, which doubles the work.
type Haste time.Duration

// ForReader is for a look that somebody waits for, and AtLeisure for the rest.
const (
	ForReader = Haste(300 * time.Millisecond)
	AtLeisure = Haste(5 * time.Second)
)

const (
	// atlasLife is how long another node's atlas is used.
	atlasLife = 3 * time.Second
)

type keptAtlas struct {
	*engine.Atlas
	at clock.Time
}

// Look lends out every shard, each as of the cut or later, and returns how long that kept cores busy, on all nodes together.
// If it fails, what look has seen lacks some shard and must not be used.
func (h *Host) Look(ctx context.Context, cut clock.Time, haste Haste, look func(engine.Lookup)) (cost time.Duration, err error) {
	<-h.started
	atlas, failure := h.getAtlas(ctx, cut, haste)
	if failure != nil {
		return 0, failure
	}
	ask := func(q *shard.Question) []*shard.Finding {
		asked := time.Now()
		findings, held, err := h.askAll(ctx, cut, haste, q)
		failure = errors.Join(failure, err)
		cost += held - time.Since(asked)
		return findings
	}
	began := time.Now()
	crash := survive(func() { look(engine.Lookup{Ask: ask, Atlas: atlas}) })
	if crash != nil {
		h.complain(crash)
	}
	return cost + time.Since(began), errors.Join(failure, crash)
}

// answer is one copy's, with how long it held the copy.
type answer struct {
	Finding shard.Finding
	Held    time.Duration
}

func (h *Host) askAll(ctx context.Context, cut clock.Time, haste Haste, q *shard.Question) (findings []*shard.Finding, held time.Duration, err error) {
	ids := tier.Askable()
	answers, errs := make([]answer, len(ids)), make([]error, len(ids))
	body := sync.OnceValue(func() []byte {
		var body bytes.Buffer
		_ = gob.NewEncoder(&body).Encode(q) // A peer refuses what is cut short.
		return body.Bytes()
	})
	read := func(r io.Reader) (a answer, err error) {
		err = gob.NewDecoder(r).Decode(&a)
		return a, err
	}
	var asking sync.WaitGroup
	for i, id := range ids {
		if !q.Concerns(int(id)) {
			continue
		}
		own := func(ctx context.Context) (answer, error) { return h.ownAnswer(ctx, id, cut, q) }
		asking.Go(func() { answers[i], errs[i] = fromAnyCopy(ctx, h, id, cut, haste, own, "answer", body, read) })
	}
	asking.Wait()
	for i := range answers {
		findings = append(findings, &answers[i].Finding)
		held += answers[i].Held
	}
	return findings, held, errors.Join(errs...)
}

func (h *Host) getAtlas(ctx context.Context, cut clock.Time, haste Haste) (*engine.Atlas, error) {
	kept := h.atlas.Load()
	if kept == nil || cut.Sub(kept.at) >= atlasLife || h.runner(tier.Solver) != nil {
		atlas, err := fromAnyCopy(ctx, h, tier.Solver, cut, haste, func(ctx context.Context) (*engine.Atlas, error) { return h.ownAtlas(ctx, cut) },
			"atlas", func() []byte { return nil }, engine.ReadAtlas)
		if err != nil {
			return nil, err
		}
		kept = &keptAtlas{atlas, cut}
		h.atlas.Store(kept)
	}
	lists, err := h.Shop.Lists(h.Settings())
	return kept.With(lists), err
}

// lookOrder lists the nodes to ask about a shard. A question waits in its copy's queue, and holds it up, so the copy
// that the log waits for comes last, unless the other is not ready. The solver's atlas is kept apart from its queue.
func (h *Host) lookOrder(id tier.ID) []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	line := &h.book.Shards[id]
	addrs := []string{h.self}
	for _, host := range line.Hosts {
		if host.Addr != h.self {
			addrs = append(addrs, host.Addr)
		}
	}
	rank := func(addr string) int {
		host, holds := line.Host(addr)
		switch {
		case !holds || !h.book.Ready(id, host):
			return 2
		case tier.AuthorOf(addr) == line.Author && id != tier.Solver:
			return 1
		}
		return 0
	}
	slices.SortStableFunc(addrs, func(a, b string) int { return rank(a) - rank(b) })
	return addrs
}

// fromAnyCopy returns what the first copy to answer gives.
func fromAnyCopy[T any](ctx context.Context, h *Host, id tier.ID, cut clock.Time, haste Haste, own func(context.Context) (T, error),
	topic string, body func() []byte, read func(io.Reader) (T, error),
) (none T, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		value T
		err   error
	}
	addrs := h.lookOrder(id)
	results, failure := make(chan result, len(addrs)), fmt.Errorf("no copy of %v answers", id)
	ask := func(addr string) {
		var r result
		if addr == h.self {
			r.value, r.err = own(ctx)
		} else {
			r.err = h.callBy(ctx, h.Looks, addr, fmt.Sprintf("%v/%s?cut=%d", id, topic, int64(cut)), body(), func(response *http.Response) (err error) {
				r.value, err = read(response.Body)
				return err
			})
		}
		results <- r
	}
	for asked, failed := 0, 0; failed < len(addrs); {
		var hedge <-chan time.Time
		if asked < len(addrs) {
			go ask(addrs[asked])
			asked, hedge = asked+1, time.After(time.Duration(haste))
		}
		select {
		case r := <-results:
			if r.err == nil {
				return r.value, nil
			}
			failed, failure = failed+1, errors.Join(failure, r.err)
		case <-hedge:
		}
	}
	return none, failure
}

// reached returns this node's copy once it has given its output for the cut.
func (h *Host) reached(ctx context.Context, id tier.ID, cut clock.Time) (*runner, error) {
	for r := h.runner(id); r != nil && r.sound.Load() != nil && r.ctx.Err() == nil; {
		if clock.Time(r.time.Load()) >= cut {
			return r, nil
		}
		if !wait.Sleep(ctx, 5*time.Millisecond) {
			return nil, ctx.Err()
		}
	}
	return nil, errNoCopy
}

// ownAtlas does not wait in the solver's queue, which may be seconds long.
func (h *Host) ownAtlas(ctx context.Context, cut clock.Time) (*engine.Atlas, error) {
	r, err := h.reached(ctx, tier.Solver, cut)
	if err != nil {
		return nil, err
	}
	return r.atlas.Load(), nil
}

func (h *Host) ownAnswer(ctx context.Context, id tier.ID, cut clock.Time, q *shard.Question) (answer, error) {
	r, err := h.reached(ctx, id, cut)
	if err != nil {
		return answer{}, err
	}
	var found *answer
	err = r.visit(ctx, func(c *tier.Copy, _ uint64) {
		if c.Time >= cut {
			began := time.Now()
			finding := c.Answer(q)
			found = &answer{*finding, time.Since(began)}
		}
	})
	if err != nil {
		return answer{}, err
	}
	if found == nil {
		return answer{}, errNoCopy
	}
	return *found, nil
}

// serveLook answers with what write makes of a look at this node's copy.
func serveLook[T any](w http.ResponseWriter, r *http.Request, look func(context.Context, clock.Time) (T, error), write func(T, io.Writer) error) error {
	cut, err := strconv.ParseInt(r.URL.Query().Get("cut"), 10, 64)
	if err != nil {
		return err
	}
	seen, err := look(r.Context(), clock.Time(cut))
	if err != nil {
		return err
	}
	var body bytes.Buffer
	if err = write(seen, &body); err == nil {
		writeBytes(w, body.Bytes())
	}
	return err
}

func (h *Host) serveAnswer(w http.ResponseWriter, r *http.Request, id tier.ID) error {
	q := new(shard.Question)
	if err := gob.NewDecoder(r.Body).Decode(q); err != nil {
		return err
	}
	return serveLook(w, r, func(ctx context.Context, cut clock.Time) (answer, error) { return h.ownAnswer(ctx, id, cut, q) },
		func(a answer, to io.Writer) error { return gob.NewEncoder(to).Encode(&a) })
}

func (h *Host) serveAtlas(w http.ResponseWriter, r *http.Request, _ tier.ID) error {
	return serveLook(w, r, h.ownAtlas, (*engine.Atlas).Write)
}
