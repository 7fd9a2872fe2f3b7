//go:build !linux

package rawsock

import (
	"errors"
	"io"
	"net/netip"
	"syscall"

	"hopscope/internal/agent/wire"
)

var errUnsupported = errors.New("probing a real network needs Linux")

// Open fails on this system.
func Open(Options) (wire.Conn, error) { return nil, errUnsupported }

func (Egress) control(bool) func(_, _ string, c syscall.RawConn) error { return nil }

func (Egress) table(netip.Addr) uint32 { return 0 }

// Reserve fails on this system.
func Reserve(uint16) (io.Closer, error) { return nil, errUnsupported }

// ClaimTCP fails on this system.
func ClaimTCP(_, _ uint16) (io.Closer, error) { return nil, errUnsupported }
