package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"hopscope/internal/base/wait"
)

// repairWait is how long a check waits for damage to be copied again.
const repairWait = 10 * time.Second

// scrubBytesPerS takes a hundredth of a core, and goes through 36 days of a large fleet in 8 hours.
const scrubBytesPerS = 4 << 20

// checkAfter checks the period that follows a name, and returns its name, or nil after the last.
func (a *Archive) checkAfter(before []byte) (name []byte, bytes int64, err error) {
	err = a.view(func(t tx) error {
		defer forgetPages(t.periods.Tx())
		key, _ := t.summaries.Cursor().Seek(append(before, 0))
		if name = append(name, key...); key == nil {
			t.manifest() // This finds a period that has lost its summary.
			return nil
		}
		return t.values(period(key), func(_, sealed []byte) { bytes += int64(len(sealed)) })
	})
	return name, bytes, err
}

// scrub checks a period a second, or scrubBytesPerS, so that rot is found while other nodes still have good copies.
func (a *Archive) scrub(ctx context.Context) {
	var name []byte
	var bytes int64
	for wait.Sleep(ctx, time.Duration(1+bytes/scrubBytesPerS)*time.Second) {
		name, bytes, _ = a.checkAfter(name) // It notices what matters.
	}
}

// Check goes through the whole file at once. It returns the damage that was copied again from another node, and the rest.
func (a *Archive) Check(ctx context.Context, checked func(bytes int64)) (repaired, left []error) {
	for before := []byte(nil); ctx.Err() == nil; {
		name, bytes, err := a.checkAfter(before)
		checked(bytes)
		if d, damaged := errors.AsType[damage](err); damaged && a.awaitRepair(ctx, d.mended) {
			repaired = append(repaired, d)
		} else if damaged {
			left = append(left, d)
		} else if errors.Is(err, errBroken) {
			// The whole file is set aside. Only another node's copy brings its periods back.
			if _, others := a.Cluster.Members(); len(others) > 0 && a.awaitRepair(ctx, func(t tx) bool { return len(t.manifest()) > 0 }) {
				return append(repaired, errBroken), left
			}
			return repaired, append(left, errBroken)
		}
		if string(name) <= string(before) {
			break
		}
		before = name
	}
	return repaired, left
}

// awaitRepair reports whether the file is whole again, and passes a check.
func (a *Archive) awaitRepair(ctx context.Context, passes func(tx) bool) (sound bool) {
	ctx, cancel := context.WithTimeout(ctx, repairWait)
	defer cancel()
	for !sound && wait.Sleep(ctx, leastRest/10) {
		a.mu.Lock()
		busy := a.found != nil || !a.follows()
		a.mu.Unlock()
		if !busy {
			_ = a.view(func(t tx) error { // It is not sound unless this says so.
				sound = passes(t)
				return nil
			})
		}
	}
	return sound
}

func (d damage) mended(t tx) bool {
	return t.summary(d.period) != summary{} && t.values(d.period, func(_, _ []byte) {}) == nil
}

// checkNewest is for a file that has just been opened. Its last writes may never have been read back from the disk.
func (t tx) checkNewest() (err error) {
	all, room := t.manifest(), 64<<20
	for _, p := range slices.SortedFunc(maps.Keys(all), func(a, b period) int { return cmp.Compare(all[b].Stamp, all[a].Stamp) }) {
		if err == nil && room > 0 {
			err = t.values(p, func(_, sealed []byte) { room -= len(sealed) })
		}
	}
	return err
}

// checkTotal has the file completed from another node if writes were lost to both of its lists of periods.
func (a *Archive) checkTotal(t tx) error {
	if total := t.number(numTotal); total == 0 || total == t.total() {
		return nil
	}
	a.Log.Error("found damage in the history, which is copied again if another node has it", "error", "its periods do not add up")
	return errors.Join(t.setNumber(numTotal, 0), t.setNumber(numMixed, max(t.number(numMixed), t.number(numStamp))))
}
