package ledger

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"hopscope/internal/ledger/store"
	"hopscope/internal/ledger/transport"
)

// applyPatience is how long a repair waits for entries that are already in the log to be applied.
const applyPatience = 10 * time.Second

// Damage is a file that failed its checksums.
type Damage struct {
	Cause error
	// From is the first entry that had to come from another node, or 0 for a checkpoint.
	From uint64
	// Unrepaired says why it is still damaged, or is nil.
	Unrepaired error
}

// Scrubber is the caller's part in a Scrub.
type Scrubber struct {
	// Checkpoint saves a new checkpoint, so that a restart needs nothing that is damaged.
	Checkpoint func(context.Context) error
	// Checked is called after each file, and may slow the scrub down.
	Checked func(bytes int64)
}

// Scrub checks every stored checkpoint and entry, newest first, and repairs what it can. It also fetches what is missing.
func (l *Ledger) Scrub(ctx context.Context, s Scrubber) (found []Damage) {
	disk := l.store()
	for _, index := range slices.Backward(disk.Checkpoints()) {
		var size int64
		cause := disk.ReadCheckpoint(index, func(r io.Reader) (err error) {
			size, err = io.Copy(io.Discard, r)
			return err
		})
		if errors.Is(cause, ErrNoCheckpoint) {
			cause = fmt.Errorf("the checkpoint at entry %d is missing from %s", index, l.cfg.Dir)
		}
		if cause != nil && slices.Contains(disk.Checkpoints(), index) { // It may have been trimmed meanwhile.
			found = append(found, Damage{Cause: cause, Unrepaired: errors.Join(l.outgrow(ctx, s, index), disk.DropCheckpoint(index))})
		}
		s.Checked(size)
	}
	l.fillGaps(ctx, disk, s.Checked)
	for _, segment := range slices.Backward(disk.Segments()) {
		if ctx.Err() != nil {
			break
		}
		switch rot, err := disk.Inspect(segment, l.applied.get()); {
		case err != nil:
			found = append(found, Damage{Cause: err, Unrepaired: errors.New("a new segment cannot be started")})
		case rot != nil && errors.Is(rot.Cause, store.ErrDiverged):
			found = append(found, Damage{rot.Cause, rot.From, l.disown(disk, rot)})
			l.fillGaps(ctx, disk, s.Checked)
		case rot != nil:
			if err = l.mend(ctx, disk, rot); err != nil {
				err = errors.Join(err, l.outgrow(ctx, s, rot.To))
			}
			found = append(found, Damage{rot.Cause, rot.From, err})
		}
		s.Checked(segment.Bytes)
	}
	return found
}

// outgrow makes sure of a checkpoint after the given entry.
func (l *Ledger) outgrow(ctx context.Context, s Scrubber, index uint64) error {
	// It can take more than one try, as not every entry is the state machine's.
	for next := index + 1; ; next = l.applied.get() + 1 {
		if newest, _ := l.store().Checkpoint(); newest.Index > index {
			return nil
		}
		if err := l.awaitApplied(ctx, next); err != nil {
			return err
		}
		if err := s.Checkpoint(ctx); err != nil {
			return err
		}
	}
}

func (l *Ledger) awaitApplied(ctx context.Context, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, applyPatience)
	defer cancel()
	if err := l.applied.wait(ctx, l.done, index); err != nil {
		return fmt.Errorf("entry %d is not applied yet: %w", index, err)
	}
	return nil
}

func (l *Ledger) mend(ctx context.Context, disk *store.Store, rot *store.Rot) error {
	if err := l.awaitApplied(ctx, rot.To); err != nil {
		return err
	}
	_, err := l.fetch(ctx, transport.Item{From: rot.From, To: rot.To}, func(copied io.Reader) error { return disk.Mend(rot, copied) })
	return err
}

// fetch tries each other node in turn, and the leader last: it has the least time to spare.
// A failure is open if some member may yet have the entries whole.
func (l *Ledger) fetch(ctx context.Context, wanted transport.Item, use func(io.Reader) error) (open bool, _ error) {
	status := l.status.Load()
	wanted.Cluster = status.Cluster
	failures := fmt.Errorf("no other node could give entries %d to %d", wanted.From, wanted.To)
	members := slices.Clone(status.Members)
	if i := slices.IndexFunc(members, func(m Member) bool { return m.Addr == status.Leader }); i >= 0 {
		members = slices.Concat(members[i+1:], members[:i+1])
	}
	for _, m := range members {
		if m.Addr == status.Self || !m.Reachable {
			open = open || !m.Reachable
			continue
		}
		err := l.transport.Fetch(ctx, m.Addr, wanted, use)
		if err == nil {
			return false, nil
		}
		open = open || !errors.Is(err, ErrTrimmed) && !errors.Is(err, store.ErrPartial)
		failures = fmt.Errorf("%w; %s: %w", failures, m.Addr, err)
	}
	return open, failures
}

// CopyItem serves another node's fetch.
func (p peerEvents) CopyItem(ctx context.Context, item transport.Item, w io.Writer) error {
	if item.Cluster == 0 || item.Cluster != p.status.Load().Cluster {
		return errors.New("this node has not joined that cluster")
	}
	if err := p.awaitApplied(ctx, item.To); err != nil {
		return err
	}
	if item.Piece {
		now, _ := p.noteTime(p.store())
		return p.store().CopyPiece(now, item.From, item.To, w)
	}
	return p.store().CopyEntries(item.From, item.To, w)
}
