package rawsock

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"hopscope/internal/base/wait"
)

// The host keeps at least three quarters of its own ports, and the agent half of its files.
const hostPortsPerClaim, filesPerClaim = 4, 2

const rebindEvery = time.Second

// ClaimTCP keeps the host's own connections off the ports from first to last. One that had a flow's ports would turn its
// probes into loss. It binds only those that the kernel hands out, which by default are none. Servers can still listen on them.
func ClaimTCP(first, last uint16) (io.Closer, error) {
	text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if err != nil {
		return nil, err
	}
	var low, high int
	if _, err := fmt.Sscan(string(text), &low, &high); err != nil {
		return nil, err
	}
	return claim(int(first), int(last), low, high)
}

// claim binds the ports that are also in the host's range, which is from low to high.
func claim(first, last, low, high int) (io.Closer, error) {
	var files unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files); err != nil {
		return nil, err
	}
	from, to := max(low, first), min(high, last)
	switch shared := max(to-from+1, 0); {
	case shared*hostPortsPerClaim > high-low+1:
		return nil, fmt.Errorf("they are too much of the host's own range, %d to %d", low, high)
	case uint64(shared*filesPerClaim) > files.Cur:
		return nil, fmt.Errorf("the limit of %d open files is too low", files.Cur)
	}
	ctx, stop := context.WithCancel(context.Background())
	c := &claimed{stop: stop}
	taken := map[int]int{}
	for port := from; port <= to; port++ {
		fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return nil, errors.Join(err, c.Close())
		}
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
		c.sockets, taken[port] = append(c.sockets, fd), fd
	}
	// The kernel passes over a bound port in both IP versions. One that is in use is bound once its holder has gone.
	bind := func(port, fd int) bool { return unix.Bind(fd, &unix.SockaddrInet4{Port: port}) == nil }
	maps.DeleteFunc(taken, bind)
	c.binding.Go(func() {
		for len(taken) > 0 && wait.Sleep(ctx, rebindEvery) {
			maps.DeleteFunc(taken, bind)
		}
	})
	return c, nil
}

type claimed struct {
	sockets []int
	stop    context.CancelFunc
	binding sync.WaitGroup
}

func (c *claimed) Close() (err error) {
	c.stop()
	c.binding.Wait()
	for _, fd := range c.sockets {
		err = errors.Join(err, unix.Close(fd))
	}
	return err
}
