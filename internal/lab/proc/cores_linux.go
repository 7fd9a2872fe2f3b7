package proc

import (
	"errors"
	"runtime"

	"golang.org/x/sys/unix"
)

// StartOn is Start for a process that is held to some of this one's cores.
// They are counted from 0 among those, and to is excluded.
func (g *Group) StartOn(from, to int, name string, args ...string) (*Process, error) {
	// A child takes the cores of the thread that starts it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, some unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return nil, err
	}
	for core, n := 0, 0; n < min(to, all.Count()); core++ {
		if all.IsSet(core) {
			if n++; n > from {
				some.Set(core)
			}
		}
	}
	if err := unix.SchedSetaffinity(0, &some); err != nil {
		return nil, err
	}
	p, err := g.Start(name, args...)
	return p, errors.Join(err, unix.SchedSetaffinity(0, &all))
}
