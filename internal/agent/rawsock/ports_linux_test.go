package rawsock

import (
	"errors"
	"net"
	"testing"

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

func TestNoPortIsClaimedThatTheHostDoesNotUseOrCannotSpare(t *testing.T) {
	if held, err := claim(61000, 65095, 32768, 60999); err != nil || len(held.(claimed)) > 0 {
		t.Errorf("with Linux's own range it holds %v, %v", held, err)
	}
	if _, err := claim(61000, 61099, 61000, 61199); err == nil {
		t.Error("it took half of the host's ports")
	}
}
