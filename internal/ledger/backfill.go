package ledger

import (
	"context"
	"errors"
	"io"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger/store"
	"hopscope/internal/ledger/transport"
)

const (
	// backfillBytesPerS is twice what 2M results a second add to the log.
	backfillBytesPerS = 16 << 20
	// While no node can fill a gap, the wait between tries doubles up to mostBackfillRest.
	mostBackfillRest = time.Minute
)

// backfill fetches the entries that this node skipped by catching up from a checkpoint.
func (r *run) backfill(ctx context.Context) error {
	pace := func(bytes int64) {
		rest := time.Duration(bytes) * time.Second / backfillBytesPerS
		for wait.Sleep(ctx, rest) && !r.Current() {
			rest = trimEvery
		}
	}
	for rest := trimEvery; wait.Sleep(ctx, rest); {
		if !r.Current() || r.fillGaps(ctx, r.disk, pace) {
			rest = trimEvery
		} else {
			rest = min(2*rest, mostBackfillRest)
		}
	}
	return nil
}

// Current reports that the node has all that the leader had a moment ago. Until then, new entries need the link more than old ones.
func (l *Ledger) Current() bool {
	s := l.status.Load()
	last := map[string]uint64{}
	for _, m := range s.Members {
		last[m.Addr] = m.Last
	}
	return !s.Joining && s.Leader != "" && last[s.Self] >= last[s.Leader]
}

// fillGaps fetches what the other nodes can give, and reports whether that left no gap.
func (l *Ledger) fillGaps(ctx context.Context, disk *store.Store, fetched func(bytes int64)) bool {
	for ctx.Err() == nil {
		size, gaps := l.fillOne(ctx, disk)
		if size == 0 {
			return gaps == 0
		}
		fetched(size)
	}
	return false
}

func (l *Ledger) fillOne(ctx context.Context, disk *store.Store) (size int64, gaps int) {
	l.filling.Lock()
	defer l.filling.Unlock()
	all := disk.Gaps(l.now())
	for _, gap := range all {
		piece := transport.Item{From: gap.From, To: gap.To, Piece: true}
		fill := func(copied io.Reader) (err error) {
			size, err = disk.Fill(l.now(), gap, copied)
			return err
		}
		open, err := l.fetch(ctx, piece, fill)
		if !open && errors.Is(err, store.ErrPartial) {
			// Waiting would gain nothing, and would hide the files before this one.
			l.cfg.Logger.Warn("every copy of some old entries is damaged; fetching what can be read", "cause", err)
			gap.AsIs = true
			_, err = l.fetch(ctx, piece, fill)
		}
		if err == nil {
			break
		}
		l.cfg.Logger.Debug("cannot fetch old entries", "cause", err)
	}
	return size, len(all)
}
