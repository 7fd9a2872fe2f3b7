// Package speaker announces a controller's routes to a site's routers, by internal BGP. It opens every session, and listens on no port.
//
// It uses GoBGP 3, since GoBGP 4 builds only with an older bart than the rest of the program needs.
package speaker

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"time"

	api "github.com/osrg/gobgp/v3/api"
	"github.com/osrg/gobgp/v3/pkg/apiutil"
	"github.com/osrg/gobgp/v3/pkg/packet/bgp"
	"github.com/osrg/gobgp/v3/pkg/server"
)

const (
	// holdS is how long a router keeps the routes of a controller that has frozen, or lost its host. Graceful restart is never offered.
	holdS, keepaliveS = 9, 3
	// retryS is short, since a router has no moves until its session is back.
	retryS   = 2
	noListen = -1
)

// Config says whom to tell, and how routes are marked.
type Config struct {
	ASN       uint32
	Neighbors []netip.AddrPort
	// LocalAddress and RouterID may be unset.
	LocalAddress, RouterID netip.Addr
	// Password turns on TCP MD5.
	Password             string
	LocalPref, Community uint32
	Log                  *slog.Logger
}

// Speaker keeps its routes while a session is down, and sends them again when that is back.
type Speaker struct {
	config Config
	bgp    *server.BgpServer
}

// Start opens the sessions in the background.
func Start(ctx context.Context, config Config) (*Speaker, error) {
	s := &Speaker{config, server.NewBgpServer(server.LoggerOption(logger{config.Log}))}
	go s.bgp.Serve()
	if err := s.start(ctx); err != nil {
		s.Close()
		return nil, fmt.Errorf("start BGP: %w", err)
	}
	return s, nil
}

func (s *Speaker) start(ctx context.Context) error {
	global := &api.Global{Asn: s.config.ASN, RouterId: s.config.routerID().String(), ListenPort: noListen}
	if err := s.bgp.StartBgp(ctx, &api.StartBgpRequest{Global: global}); err != nil {
		return err
	}
	for _, neighbor := range s.config.Neighbors {
		if err := s.bgp.AddPeer(ctx, &api.AddPeerRequest{Peer: s.config.peer(neighbor)}); err != nil {
			return err
		}
	}
	return nil
}

// routerID is the address that reaches the first neighbor. On the router itself that may be the router's own id, which it would refuse.
func (c *Config) routerID() netip.Addr {
	if c.RouterID.IsValid() {
		return c.RouterID
	}
	own := c.LocalAddress
	// To connect a UDP socket sends nothing.
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(c.Neighbors[0]))
	if err == nil {
		defer conn.Close()
	}
	if err == nil && !own.IsValid() {
		own = conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
	}
	if own.Is4() && own != c.Neighbors[0].Addr() {
		return own
	}
	return netip.AddrFrom4([4]byte{192, 0, 0, 8}) // The dummy address of RFC 7600.
}

func (c *Config) peer(neighbor netip.AddrPort) *api.Peer {
	peer := &api.Peer{
		Conf:      &api.PeerConf{NeighborAddress: neighbor.Addr().String(), PeerAsn: c.ASN, AuthPassword: c.Password},
		Timers:    &api.Timers{Config: &api.TimersConfig{ConnectRetry: retryS, HoldTime: holdS, KeepaliveInterval: keepaliveS, IdleHoldTimeAfterReset: retryS}},
		Transport: &api.Transport{RemotePort: uint32(neighbor.Port())},
	}
	if c.LocalAddress.IsValid() {
		peer.Transport.LocalAddress = c.LocalAddress.String()
	}
	for _, afi := range []api.Family_Afi{api.Family_AFI_IP, api.Family_AFI_IP6} {
		family := &api.Family{Afi: afi, Safi: api.Family_SAFI_UNICAST}
		peer.AfiSafis = append(peer.AfiSafis, &api.AfiSafi{Config: &api.AfiSafiConfig{Family: family, Enabled: true}})
	}
	return peer
}

// Announce sends a route, or replaces the prefix's last.
func (s *Speaker) Announce(ctx context.Context, prefix netip.Prefix, nextHop netip.Addr) error {
	path, err := s.path(prefix, nextHop)
	if err != nil {
		return err
	}
	_, err = s.bgp.AddPath(ctx, &api.AddPathRequest{Path: path})
	return err
}

// Withdraw takes back what Announce sent.
func (s *Speaker) Withdraw(ctx context.Context, prefix netip.Prefix, nextHop netip.Addr) error {
	path, err := s.path(prefix, nextHop)
	if err != nil {
		return err
	}
	return s.bgp.DeletePath(ctx, &api.DeletePathRequest{Path: path})
}

func (s *Speaker) path(prefix netip.Prefix, nextHop netip.Addr) (*api.Path, error) {
	var nlri bgp.AddrPrefixInterface
	var reach bgp.PathAttributeInterface
	if prefix.Addr().Is4() {
		nlri = bgp.NewIPAddrPrefix(uint8(prefix.Bits()), prefix.Addr().String())
		reach = bgp.NewPathAttributeNextHop(nextHop.String())
	} else {
		nlri = bgp.NewIPv6AddrPrefix(uint8(prefix.Bits()), prefix.Addr().String())
		reach = bgp.NewPathAttributeMpReachNLRI(nextHop.String(), []bgp.AddrPrefixInterface{nlri})
	}
	return apiutil.NewPath(nlri, false, []bgp.PathAttributeInterface{
		bgp.NewPathAttributeOrigin(bgp.BGP_ORIGIN_ATTR_TYPE_INCOMPLETE),
		bgp.NewPathAttributeLocalPref(s.config.LocalPref),
		bgp.NewPathAttributeCommunities([]uint32{s.config.Community, uint32(bgp.COMMUNITY_NO_EXPORT)}),
		reach,
	}, time.Now())
}

// Established counts the sessions that are up.
func (s *Speaker) Established(ctx context.Context) (up int, err error) {
	err = s.bgp.ListPeer(ctx, &api.ListPeerRequest{}, func(peer *api.Peer) {
		if peer.GetState().GetSessionState() == api.PeerState_ESTABLISHED {
			up++
		}
	})
	return up, err
}

// Close ends the sessions, and so withdraws every route.
func (s *Speaker) Close() { s.bgp.Stop() }
