package command

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"slices"

	"hopscope/internal/agent"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/plan"
)

// The data directory may hold the operator's own lists, so this is a name that nobody would give one.
const recalledFile = "recalled.hopscope"

// recaller keeps the cluster's do-not-probe list on disk, for a start at which the cluster is away.
type recaller struct {
	agent.Uplink
	path  string
	saved []netip.Prefix
}

func (r *recaller) load() (_ []netip.Prefix, err error) {
	if r.saved, err = listfile.Load(r.path, listfile.StoredForbidden); errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return r.saved, err
}

// Plan passes on the cluster's plan, once it has saved any new list in it.
func (r *recaller) Plan() plan.Update {
	u := r.Uplink.Plan()
	if u.Assignment != nil && !slices.Equal(u.Assignment.Forbidden, r.saved) {
		if err := r.save(u.Assignment.Forbidden); err != nil {
			slog.Warn("cannot keep the cluster's forbidden list for the next start", "error", err)
		}
	}
	return u
}

func (r *recaller) save(list []netip.Prefix) error {
	var text []byte
	for _, prefix := range list {
		text = fmt.Appendln(text, prefix)
	}
	f, err := os.Create(r.path + ".new")
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	if err = errors.Join(err, f.Sync(), f.Close()); err == nil {
		err = os.Rename(f.Name(), r.path)
	}
	if err == nil {
		r.saved = list
	}
	return err
}
