package command

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"slices"
	"time"

	"hopscope/internal/agent"
	"hopscope/internal/agent/uplink"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/plan"
)

// The data directory may hold the operator's own lists, so this is a name that nobody would give one.
const recalledFile = "recalled.hopscope"

// recaller keeps the cluster's do-not-probe list on disk, for a start at which the cluster is away.
type recaller struct {
	agent.Uplink
	path string
	// list is the newest one. While it is not on disk, retryAt is when to try again.
	list    []netip.Prefix
	retryAt time.Time
}

// everything stands in for a list that was lost.
var everything = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0"), netip.MustParsePrefix("::/0")}

// unsaved is there from the start of a save until one succeeds. Even a full disk can say so.
func (r *recaller) unsaved() string { return r.path + ".new" }

func (r *recaller) load() (_ []netip.Prefix, err error) {
	if _, err := os.Lstat(r.unsaved()); err == nil {
		slog.Warn("the last start could not keep the cluster's newest forbidden list, so nothing is probed until the cluster answers")
		r.list = everything
		return r.list, nil
	}
	if r.list, err = listfile.Load(r.path, listfile.StoredForbidden); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return r.list, err
}

// Plan passes on the cluster's plan, once it has saved any new list in it.
func (r *recaller) Plan() plan.Update {
	u := r.Uplink.Plan()
	if u.Assignment != nil && !slices.Equal(u.Assignment.Forbidden, r.list) {
		r.list = u.Assignment.Forbidden
		if err := r.keep(); err != nil {
			slog.Warn("cannot keep the cluster's forbidden list for the next start; trying again each second", "error", err)
		}
	}
	return u
}

// Stats is asked for with every batch, whether or not the cluster answers.
func (r *recaller) Stats() uplink.Stats {
	if !r.retryAt.IsZero() && !time.Now().Before(r.retryAt) && r.keep() == nil {
		slog.Info("the cluster's forbidden list is kept for the next start")
	}
	return r.Uplink.Stats()
}

func (r *recaller) keep() error {
	err := r.save()
	if r.retryAt = (time.Time{}); err != nil {
		r.retryAt = time.Now().Add(time.Second)
	}
	return err
}

func (r *recaller) save() error {
	var text []byte
	for _, prefix := range r.list {
		text = fmt.Appendln(text, prefix)
	}
	// The old list is out of date, and renaming it needs no new inode.
	if err := os.Rename(r.path, r.unsaved()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f, err := os.Create(r.unsaved())
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return errors.Join(err, os.Truncate(f.Name(), 0)) // The spool needs the room.
	}
	return os.Rename(f.Name(), r.path)
}
