// Package importer sends files of evidence to a cluster, where each record counts once.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hopscope/internal/base/progress"
	"hopscope/internal/base/wait"
	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/offline/collate"
	"hopscope/internal/offline/recording"
)

const (
	inFlight = 16
	// A cluster that throttles gets so many times the patience. One chunk of new links can wait 9 minutes for its allowance.
	throttledPatience = 15
)

// Result describes a finished import.
type Result struct {
	Files []recording.Summary
	// Results is all that the files hold, each once, and Added those that the cluster
	// confirmed as new. It held the others already.
	Results, Added uint64
	// Status has a watermark that covers the files.
	Status api.Status
}

// Run checks every file, sends them, and waits until the watermark covers them.
// It gives up when the cluster has been down for as long as patience, or has taken nothing for far longer.
func Run(ctx context.Context, c *client.Client, paths []string, patience time.Duration, meter *progress.Meter) (*Result, error) {
	records, err := collate.Read(ctx, paths, meter)
	if err != nil {
		return nil, fmt.Errorf("%w; nothing was imported", err)
	}
	defer records.Close()
	s := sender{client: c, patience: patience, meter: meter, run: fmt.Sprint(rand.Uint32())}
	result := &Result{Files: records.Files}
	if err = s.sendAll(ctx, records); err == nil {
		err = s.call(ctx, api.PathSettle, nil, &result.Status)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; the import is not finished, and running it again will resume it", err)
	}
	total := recording.Sum(records.Files)
	result.Results, result.Added = total.Results-total.RepeatedResults, s.added.Load()
	return result, nil
}

type sender struct {
	client   *client.Client
	patience time.Duration
	meter    *progress.Meter
	run      string
	added    atomic.Uint64
	// taken counts the requests that succeeded.
	taken atomic.Uint64
}

func (s *sender) sendAll(ctx context.Context, records *collate.Records) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(inFlight)
	var open offer
	var turns order
	formers := formerIDs{}
	flush := func() {
		full, theirs := open, formers
		open, formers = offer{}, formerIDs{}
		inTurn := turns.next(&full)
		group.Go(func() error {
			if err := s.dropFormer(ctx, &full, theirs); err != nil {
				return err
			}
			return inTurn(ctx, func() error { return s.send(ctx, &full) })
		})
	}
	err := records.Each(ctx, "sending", func(ids []api.RecordID, packed []byte) error {
		if !open.fits(packed) {
			flush()
		}
		open.add(ids[0], packed)
		formers.note(ids)
		return nil
	})
	flush()
	return cmp.Or(group.Wait(), err)
}

// send offers records until the cluster has them all.
func (s *sender) send(ctx context.Context, o *offer) error {
	for len(o.records) > 0 {
		chunk, results, err := o.encode()
		if err != nil {
			return err
		}
		var ack api.ChunkAck
		if err := s.call(ctx, api.PathImports, chunk, &ack); err != nil {
			return err
		}
		if len(ack.Known) == 0 {
			s.added.Add(results)
			s.meter.Add(int64(len(o.records)))
			return nil
		}
		if s.meter.Add(int64(len(ack.Known))); !o.drop(ack.Known) {
			return errors.New("the cluster neither took the records nor had them")
		}
	}
	return nil
}

// call repeats a request through outages, and through throttling for as long as the import gets on.
func (s *sender) call(ctx context.Context, path string, body []byte, out any) error {
	lastHope, lastGain, taken := time.Now(), time.Now(), s.taken.Load()
	for failure := 1; ; failure++ {
		err := s.client.Call(ctx, client.Request{
			Method: http.MethodPost, Path: path, Body: body, Header: func(h http.Header) { h.Set(api.HeaderImport, s.run) },
		}, out)
		refused, isRefusal := errors.AsType[*api.Error](err)
		if now := s.taken.Load(); now != taken {
			lastGain, taken = time.Now(), now
		}
		switch {
		case err == nil:
			s.taken.Add(1)
			return nil
		case ctx.Err() != nil:
			return err
		case time.Since(lastGain)/throttledPatience > s.patience:
			return fmt.Errorf("the cluster has taken nothing for %v: %w", time.Since(lastGain).Round(time.Second), err)
		case isRefusal && refused.Code == api.Throttled:
			lastHope = time.Now()
		case isRefusal && refused.Code != api.NoQuorum && refused.Code != api.Stale:
			return err
		case time.Since(lastHope) > s.patience:
			return err
		}
		s.meter.Stalled(err)
		if !wait.Sleep(ctx, client.Backoff(err, failure)) {
			return context.Cause(ctx)
		}
	}
}
