package ledger

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A start must write a new segment. The reserve is a file that makes room for
// that when something else has filled the disk.
const (
	reserveName  = "RESERVE"
	reserveBytes = 64 << 10
)

func (l *Ledger) reservePath() string { return l.path(reserveName) }

// startUsingReserve gives up the reserve if the start fails for lack of room. If that makes none, the node waits for room as it runs.
func (l *Ledger) startUsingReserve(reopened bool) error {
	if err := l.start(reopened, false); !errors.Is(err, ErrNoSpace) {
		return err
	}
	if l.cfg.FS.Remove(l.reservePath()) == nil {
		l.cfg.Logger.Warn("the disk is full, so this node starts on its reserve")
	}
	return l.start(reopened, true)
}

// keepReserve makes the reserve, unless it is there.
func (l *Ledger) keepReserve() error {
	if info, err := l.cfg.FS.Stat(l.reservePath()); err == nil && info.Size() == reserveBytes {
		return nil
	}
	f, err := l.cfg.FS.Create(l.reservePath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(make([]byte, reserveBytes))
	return errors.Join(err, f.Close())
}
