package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"hopscope/internal/ledger/replica"
	"hopscope/internal/ledger/store"
)

// ErrStray ends a node whose log turned out not to be its cluster's. The log has been
// set aside: open the node again with an empty state machine, and see Strays.
var ErrStray = errors.New("this node's log is not the cluster's, and has been set aside")

// A log that is set aside goes through three of these folders in the data directory.
const (
	movingName     = "setting-aside"
	disowningName  = "disowning"
	strayPrefix    = "stray-"
	salvagedPrefix = "salvaged-"
)

func (l *Ledger) path(names ...string) string {
	return l.cfg.FS.PathJoin(append([]string{l.cfg.Dir}, names...)...)
}

func (l *Ledger) setAside() error {
	if err := l.cfg.FS.MkdirAll(l.path(movingName), 0o700); err != nil {
		return err
	}
	if err := store.SyncDir(l.cfg.FS, l.cfg.Dir); err != nil {
		return err
	}
	return l.finishSettingAside()
}

// finishSettingAside also completes a move that a crash interrupted.
func (l *Ledger) finishSettingAside() error {
	files := l.cfg.FS
	if _, err := files.Stat(l.path(movingName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	names, err := files.List(l.cfg.Dir)
	if err != nil {
		return err
	}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !store.IsData(name) }) {
		if err := files.Rename(l.path(name), l.path(movingName, name)); err != nil {
			return err
		}
	}
	if err := errors.Join(store.SyncDir(files, l.path(movingName)), store.SyncDir(files, l.cfg.Dir)); err != nil {
		return err
	}
	return l.nameStray(movingName)
}

// disown sets aside one file of old entries that turned out to be of another history.
func (l *Ledger) disown(disk *store.Store, rot *store.Rot) error {
	l.filling.Lock()
	defer l.filling.Unlock()
	if err := l.cfg.FS.MkdirAll(l.path(disowningName), 0o700); err != nil {
		return err
	}
	if err := disk.Disown(rot, l.path(disowningName)); err != nil {
		return err
	}
	return l.nameStray(disowningName)
}

func (l *Ledger) nameStray(folder string) error {
	files, stray := l.cfg.FS, l.path(fmt.Sprint(strayPrefix, time.Now().UnixMilli()))
	if err := files.Rename(l.path(folder), stray); err != nil {
		return err
	}
	l.cfg.Logger.Warn("set this node's log aside, to rejoin the cluster that it belongs to", "folder", stray)
	return store.SyncDir(files, l.cfg.Dir)
}

// Strays lists the folders of logs that were set aside and have yet to be salvaged.
func (l *Ledger) Strays() ([]string, error) {
	names, err := l.cfg.FS.List(l.cfg.Dir)
	return slices.DeleteFunc(names, func(name string) bool {
		if !strings.HasPrefix(name, strayPrefix) {
			return true
		}
		info, err := l.cfg.FS.Stat(l.path(name))
		return err == nil && !info.IsDir()
	}), err
}

// SalvageFailed notes why a stray log could not be handed over, or with nil that it is being tried again.
func (l *Ledger) SalvageFailed(name string, cause error) { l.unsalvaged.Store(name, cause) }

// salvaging reports whether there is a stray log, and names one that waiting will not hand over.
func (l *Ledger) salvaging() (pending bool, failure string) {
	strays, _ := l.Strays() // A directory that cannot be listed stops the store.
	for _, name := range strays {
		if cause, _ := l.unsalvaged.Load(name); cause != nil {
			return true, fmt.Sprintf("%s cannot be handed over; repair it, or move it out of the data directory to give it up: %v", l.path(name), cause)
		}
	}
	return len(strays) > 0, ""
}

// ScavengeStray visits every entry that can be read in a log that was set aside, and counts the damaged places.
func (l *Ledger) ScavengeStray(ctx context.Context, name string, visit func(data []byte)) (damaged int, err error) {
	return store.Scavenge(l.cfg.FS, l.path(name), proposalsTo(ctx, visit))
}

func proposalsTo(ctx context.Context, visit func(data []byte)) func(*pb.Entry) error {
	return func(e *pb.Entry) error {
		if replica.IsProposal(e) {
			visit(e.GetData())
		}
		return ctx.Err()
	}
}

// ReplayStray gives a state machine a log that was set aside, up to its end or its first damage.
// The entries that can be read after that go to beyond, in order.
func (l *Ledger) ReplayStray(ctx context.Context, name string, machine StateMachine, beyond func(data []byte)) error {
	last, err := l.replayToDamage(ctx, name, machine)
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return err
	}
	return store.ScavengeAfter(l.cfg.FS, l.path(name), last, proposalsTo(ctx, beyond))
}

func (l *Ledger) replayToDamage(ctx context.Context, name string, machine StateMachine) (store.Position, error) {
	stray, err := store.Open(store.Options{FS: l.cfg.FS, Dir: l.path(name)})
	if err != nil {
		return store.Position{}, err
	}
	applier := replica.Applier{Machine: machine}
	_, last := stray.Durable() // The last entries may have been confirmed without this node's knowing.
	for more := true; more && err == nil; err = cmp.Or(err, ctx.Err()) {
		more, err = applier.Step(stray, last.Index)
	}
	term, _ := stray.Term(applier.Applied) // With no term, no entry is left out for its term.
	return store.Position{Term: term, Index: applier.Applied}, errors.Join(err, stray.Close())
}

// LeaveInStray writes a file for the operator beside a log that was set aside.
func (l *Ledger) LeaveInStray(name, file string, content []byte) error {
	f, err := l.cfg.FS.Create(l.path(name, file), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	return errors.Join(err, f.Sync(), f.Close())
}

// Salvaged takes a folder off the list of Strays, and leaves it for an operator to delete.
func (l *Ledger) Salvaged(name string) (folder string, err error) {
	plain := l.path(salvagedPrefix + strings.TrimPrefix(name, strayPrefix))
	folder = plain
	for n := 2; ; n++ { // An operator may use a name again.
		if _, err := l.cfg.FS.Stat(folder); err != nil {
			return folder, l.cfg.FS.Rename(l.path(name), folder)
		}
		folder = fmt.Sprint(plain, "-", n)
	}
}
