package rawsock

import (
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestTheHostsConnectionsCannotHaveAClaimedPort(t *testing.T) {
	const port = 61007
	held, err := claim(port, port, 1024, 65535)
	if err != nil {
		t.Fatal(err)
	}
	defer held.Close()
	from := net.Dialer{LocalAddr: &net.TCPAddr{Port: port}}
	if _, err := from.DialContext(t.Context(), "tcp4", "127.0.0.1:0"); !errors.Is(err, unix.EADDRINUSE) {
		t.Errorf("a connection from it gives %v", err)
	}
}

func TestAPortThatWasInUseIsClaimedOnceItIsFree(t *testing.T) {
	const port = 61008
	holder, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err := errors.Join(err, unix.Bind(holder, &unix.SockaddrInet4{Port: port})); err != nil {
		t.Fatal(err)
	}
	held, err := claim(port, port, 1024, 65535)
	if err := errors.Join(err, unix.Close(holder)); err != nil {
		t.Fatal(err)
	}
	defer held.Close()
	for end := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if addr, err := unix.Getsockname(held.(*claimed).sockets[0]); err == nil && addr.(*unix.SockaddrInet4).Port == port {
			return
		} else if time.Now().After(end) {
			t.Fatalf("its socket has %v, %v", addr, err)
		}
	}
}

func TestNoPortIsClaimedThatTheHostDoesNotUseOrCannotSpare(t *testing.T) {
	if held, err := claim(61000, 65095, 32768, 60999); err != nil || len(held.(*claimed).sockets) > 0 {
		t.Errorf("with Linux's own range it holds %v, %v", held, err)
	}
	if _, err := claim(61000, 61099, 61000, 61199); err == nil {
		t.Error("it took half of the host's ports")
	}
}
