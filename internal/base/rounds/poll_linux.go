package rounds

import (
	"cmp"
	"io"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"hopscope/internal/base/wait"
)

// sweepEvery is how late a deadline may be noticed by a call that is already waiting.
const sweepEvery = 500 * time.Millisecond

// poller watches sockets that the runtime does not know of. It lasts as long as the process.
type poller struct {
	epoll   int
	mu      sync.Mutex
	sockets map[int32]*polled
}

var sharedPoller = sync.OnceValues(func() (*poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	p := &poller{epoll: epoll, sockets: map[int32]*polled{}}
	go p.run()
	return p, nil
})

// adopt returns a second handle on a socket. The runtime forgets it when the first is closed.
func adopt(tcp *net.TCPConn) (socket, error) {
	p, err := sharedPoller()
	if err != nil {
		return nil, err
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &polled{poller: p, out: direction{ready: true}}
	s.changed.L = &s.mu
	closed := raw.Control(func(fd uintptr) { s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err = cmp.Or(closed, err); err != nil {
		return nil, err
	}
	p.mu.Lock()
	p.sockets[int32(s.fd)] = s
	p.mu.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(s.fd)}
	if err := unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, s.fd, &event); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// run looks once a beat while it finds something. After an empty look, the next event wakes it at once.
func (p *poller) run() {
	events, swept := make([]unix.EpollEvent, 4096), time.Now()
	var alarm wait.Alarm
	for {
		n, _ := unix.EpollWait(p.epoll, events, int(sweepEvery.Milliseconds())) // It fails only for a signal.
		for _, event := range events[:max(n, 0)] {
			p.mu.Lock()
			s := p.sockets[event.Fd]
			p.mu.Unlock()
			if s != nil {
				s.notice(event.Events)
			}
		}
		if time.Since(swept) >= sweepEvery {
			swept = time.Now()
			p.sweep(swept)
		}
		if n > 0 && n < len(events) {
			alarm.Sleep(Until(0))
		}
	}
}

func (p *poller) sweep(now time.Time) {
	p.mu.Lock()
	sockets := slices.Collect(maps.Values(p.sockets))
	p.mu.Unlock()
	for _, s := range sockets {
		s.mu.Lock()
		if s.in.expired(now) || s.out.expired(now) {
			s.changed.Broadcast()
		}
		s.mu.Unlock()
	}
}

// polled is a socket in the poller's care.
type polled struct {
	poller *poller

	mu      sync.Mutex // held during each system call, so that none meets a reused descriptor
	changed sync.Cond
	fd      int // -1 once closed
	in, out direction
	// ended means that the peer has gone, so no further event will come.
	ended bool
}

type direction struct {
	ready    bool
	deadline time.Time
}

func (d *direction) expired(now time.Time) bool {
	return !d.deadline.IsZero() && !now.Before(d.deadline)
}

func (s *polled) notice(events uint32) {
	s.mu.Lock()
	s.ended = s.ended || events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
	s.in.ready, s.out.ready = s.in.ready || s.ended || events&unix.EPOLLIN != 0, true
	s.mu.Unlock()
	s.changed.Broadcast()
}

// transfer makes one read or write that moves something or fails. It needs mu.
func (s *polled) transfer(op string, call uintptr, d *direction, p []byte) (n int, err error) {
	for err == nil {
		switch {
		case s.fd < 0:
			err = net.ErrClosed
		case d.expired(time.Now()):
			err = os.ErrDeadlineExceeded
		case !d.ready:
			s.changed.Wait()
		default:
			// The socket never blocks, and telling the runtime would wake its monitor thread.
			moved, _, errno := unix.RawSyscall(call, uintptr(s.fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
			switch errno {
			case 0:
				return int(moved), nil
			case unix.EAGAIN:
				d.ready = false
			case unix.EINTR:
			default:
				err = errno
			}
		}
	}
	return 0, &net.OpError{Op: op, Net: "tcp", Err: err}
}

func (s *polled) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	n, err := s.transfer("read", unix.SYS_READ, &s.in, p)
	if err == nil && n == 0 {
		return 0, io.EOF
	}
	// A short read has emptied the socket, which saves asking again.
	if err == nil && n < len(p) && !s.ended {
		s.in.ready = false
	}
	return n, err
}

func (s *polled) Write(p []byte) (written int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for n := 0; written < len(p) && err == nil; written += n {
		n, err = s.transfer("write", unix.SYS_WRITE, &s.out, p[written:])
	}
	return written, err
}

func (s *polled) SetReadDeadline(t time.Time) error  { return s.setDeadline(&s.in, t) }
func (s *polled) SetWriteDeadline(t time.Time) error { return s.setDeadline(&s.out, t) }

func (s *polled) setDeadline(d *direction, t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if d.deadline = t; d.expired(time.Now()) {
		s.changed.Broadcast()
	}
	return nil
}

func (s *polled) CloseWrite() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return unix.Shutdown(s.fd, unix.SHUT_WR)
}

func (s *polled) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd < 0 {
		return net.ErrClosed
	}
	s.poller.mu.Lock()
	delete(s.poller.sockets, int32(s.fd))
	s.poller.mu.Unlock()
	err := unix.Close(s.fd)
	s.fd = -1
	s.changed.Broadcast()
	return err
}
