package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hopscope/internal/model/clock"
)

// WriteBuffer is a good http.Transport.WriteBufferSize for Config.Transport: a
// round of entries then takes one system call.
const WriteBuffer = 256 << 10

// Config describes a node.
type Config struct {
	Dir string
	// Listen is the address that the node's HTTP server is bound to.
	Listen string
	// Advertise is the address that the others use. By default it is the entry
	// of Peers that leads to Listen.
	Advertise string
	// Peers lists every voter, in any order. Without it the node is a cluster of one.
	Peers []string
	// Worker makes the node join Peers without a vote.
	Worker bool
	// ForceAlone makes the node a new cluster of one, with whatever its directory holds.
	ForceAlone bool
	// Retain is how long entries stay after a checkpoint has made them unnecessary.
	Retain time.Duration
	// Transport reaches the other nodes, over HTTPS if TLS is set.
	Transport http.RoundTripper
	TLS       bool
	// Admit, if set, is asked by the leader of a term whether a proposal is worth logging. It must be quick, and not call the ledger.
	Admit func(term uint64, entry []byte) bool
	// Revoked, if set, reports whether the state machine has revoked a credential, and Revokes whether an entry does.
	// Neither may call the ledger.
	Revoked func(id string) bool
	Revokes func(entry []byte, id string) bool
	// AwaitSpare, if set, holds up a removal until what that node keeps beside the log is safe elsewhere.
	AwaitSpare func(ctx context.Context, addr string) error
	// Clock gives the time that --retain goes by, and whether the voters have agreed on it yet. By default it is this machine's.
	Clock func() (clock.Time, bool)
	// ClockSkew is added to the wall clock that the node reports, to test bad clocks.
	ClockSkew time.Duration
	Logger    *slog.Logger
	FS        vfs.FS
}

func (c *Config) complete() (err error) {
	c.Logger = cmp.Or(c.Logger, slog.Default())
	c.FS = cmp.Or(c.FS, vfs.Default)
	if c.Clock == nil {
		c.Clock = func() (clock.Time, bool) { return wallClock(), true }
	}
	if c.Transport == nil {
		c.Transport = &http.Transport{WriteBufferSize: WriteBuffer} // Unlike the default one, it uses no proxy.
	}
	c.Peers = slices.Sorted(slices.Values(c.Peers))
	for i, addr := range c.Peers {
		if err := checkAddr(addr); err != nil {
			return fmt.Errorf("--peers: %w", err)
		} else if i > 0 && addr == c.Peers[i-1] {
			return fmt.Errorf("--peers lists %s twice", addr)
		}
	}
	if c.Advertise == "" {
		if c.Advertise, err = c.findSelf(); err != nil {
			return err
		}
	}
	switch listed := slices.Contains(c.Peers, c.Advertise); {
	case c.Worker && (listed || len(c.Peers) == 0):
		return errors.New("a worker needs --peers to list the voters, and not itself")
	case len(c.Peers) == 0:
		c.Peers = []string{c.Advertise}
	case !c.Worker && !listed:
		return fmt.Errorf("--peers must list this node, %s, as well as the other voters", c.Advertise)
	}
	return nil
}

// Self returns the address by which other nodes will know this one, or "" if Open will refuse the Config.
func (c Config) Self() string {
	if c.complete() != nil {
		return ""
	}
	return c.Advertise
}

func checkAddr(addr string) error {
	host, port, err := net.SplitHostPort(addr)
	if n, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil || n == 0 || host == "" || strings.ContainsAny(host, " /") {
		return fmt.Errorf("%q is not HOST:PORT", addr)
	}
	return nil
}

// findSelf works out the address by which the other nodes know this one.
func (c *Config) findSelf() (string, error) {
	host, port, err := net.SplitHostPort(c.Listen)
	if err != nil {
		return "", fmt.Errorf("--listen: %w", err)
	}
	if len(c.Peers) == 0 || slices.Contains(c.Peers, c.Listen) {
		return c.Listen, nil
	}
	own := resolve(host)
	everywhere := host == "" || slices.ContainsFunc(own, netip.Addr.IsUnspecified)
	if c.Worker && everywhere {
		return addressToward(c.Peers[0], port)
	} else if c.Worker {
		return c.Listen, nil
	}
	isOwn := func(a netip.Addr) bool { return slices.Contains(own, a) || everywhere && isLocal(a) }
	matches := slices.DeleteFunc(slices.Clone(c.Peers), func(addr string) bool { return !strings.HasSuffix(addr, ":"+port) })
	if len(matches) > 1 || !everywhere {
		matches = slices.DeleteFunc(matches, func(addr string) bool {
			name, _, _ := net.SplitHostPort(addr)
			return !slices.ContainsFunc(resolve(name), isOwn)
		})
	}
	if len(matches) != 1 {
		return "", fmt.Errorf("%d entries of --peers lead to this node's --listen %s; list it once, or name its entry with --advertise", len(matches), c.Listen)
	}
	return matches[0], nil
}

// resolve returns nothing for a name that does not resolve: that peer may not exist yet.
func resolve(host string) []netip.Addr {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	addrs, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	for i := range addrs {
		addrs[i] = addrs[i].Unmap()
	}
	return addrs
}

// isLocal uses the fact that only a machine's own addresses can be bound.
func isLocal(addr netip.Addr) bool {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(addr, 0)))
	return err == nil && conn.Close() == nil
}

// addressToward asks the routing table, and sends nothing.
func addressToward(peer, port string) (string, error) {
	conn, err := net.Dial("udp", peer)
	if err != nil {
		return "", fmt.Errorf("cannot work out this node's address; give --advertise: %w", err)
	}
	defer conn.Close()
	host, _, err := net.SplitHostPort(conn.LocalAddr().String())
	return net.JoinHostPort(host, port), err
}
