package proc

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// StartOn is Start for a process that is held to some cores.
func (g *Group) StartOn(cores Cores, name string, args ...string) (p *Process, err error) {
	started := make(chan struct{})
	go func() {
		// A child takes its settings from the thread that starts it, and dies with
		// that thread. This one is never unlocked, so nothing else runs on it.
		runtime.LockOSThread()
		if err = cores.holdThread(); err == nil {
			p, err = g.Start(name, args...)
		}
		child := p
		if close(started); child != nil {
			<-child.done
		}
	}()
	<-started
	return p, err
}

func (c Cores) holdThread() error {
	var all, some unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return err
	}
	for core, n := 0, 0; n < min(c.To, all.Count()); core++ {
		if all.IsSet(core) {
			if n++; n > c.From {
				some.Set(core)
			}
		}
	}
	return unix.SchedSetaffinity(0, &some)
}
