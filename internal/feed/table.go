package feed

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/osrg/gobgp/v3/pkg/packet/bgp"
	"github.com/osrg/gobgp/v3/pkg/packet/bmp"

	"hopscope/internal/offline/mrtdump"
)

// maxPeers is more than the largest exchange's route server has.
const maxPeers = 16_384

// table holds the origin of each route that one router has told of.
type table struct {
	peers map[peerID]*peer
	size  int
}

type peerID struct {
	addr netip.Addr
	// kind tells the router's own table from a peer's.
	kind uint8
}

type peer struct {
	// options say in which families its routes have path ids.
	options []*bgp.MarshallingOption
	// offered routes are as the peer sent them, and accepted ones have passed the router's filters.
	offered, accepted map[route]uint32
}

type route struct {
	prefix key
	path   uint32
}

type announcement struct {
	prefix key
	origin uint32
}

func idOf(h *bmp.BMPPeerHeader) peerID {
	addr, _ := netip.AddrFromSlice(h.PeerAddress)
	return peerID{addr, h.PeerType}
}

// take changes nothing if it fails.
func (t *table) take(data []byte) error {
	var header bmp.BMPHeader
	_ = header.DecodeFromBytes(data) // It has been framed.
	if !slices.Contains([]uint8{bmp.BMP_MSG_ROUTE_MONITORING, bmp.BMP_MSG_PEER_UP_NOTIFICATION, bmp.BMP_MSG_PEER_DOWN_NOTIFICATION}, header.Type) {
		return nil
	}
	message, err := bmp.ParseBMPMessageWithOptions(data, t.optionsOf)
	if err != nil {
		return err
	}
	from := &message.PeerHeader
	// A VRF's addresses are not the Internet's, and what the router sends out says nothing new.
	if from.PeerDistinguisher != 0 || from.PeerType != bmp.BMP_PEER_TYPE_LOCAL_RIB && from.IsAdjRIBOut() {
		return nil
	}
	if t.peers[idOf(from)] == nil && len(t.peers) == maxPeers {
		return fmt.Errorf("the router has over %d peers", maxPeers)
	}
	switch body := message.Body.(type) {
	case *bmp.BMPPeerUpNotification:
		// A router may send one for each family and view, so the routes stay.
		t.peer(from).options = pathIDs(from, body)
	case *bmp.BMPPeerDownNotification:
		p := t.peer(from)
		t.size -= len(p.offered) + len(p.accepted)
		delete(t.peers, idOf(from))
	case *bmp.BMPRouteMonitoring:
		return t.monitor(from, body.BGPUpdate)
	}
	return nil
}

func (t *table) optionsOf(h bmp.BMPPeerHeader) []*bgp.MarshallingOption {
	if p := t.peers[idOf(&h)]; p != nil {
		return p.options
	}
	return nil
}

func (t *table) peer(h *bmp.BMPPeerHeader) *peer {
	if t.peers == nil {
		t.peers = map[peerID]*peer{}
	}
	id := idOf(h)
	if t.peers[id] == nil {
		t.peers[id] = &peer{offered: map[route]uint32{}, accepted: map[route]uint32{}}
	}
	return t.peers[id]
}

// pathIDs finds the families in which the two ends agreed on ADD-PATH. For the router's own table, it is enough that it lists them (RFC 9069).
func pathIDs(from *bmp.BMPPeerHeader, up *bmp.BMPPeerUpNotification) []*bgp.MarshallingOption {
	agreed, theirs := map[bgp.RouteFamily]bgp.BGPAddPathMode{}, addPathModes(up.ReceivedOpenMsg)
	for family, own := range addPathModes(up.SentOpenMsg) {
		if from.PeerType == bmp.BMP_PEER_TYPE_LOCAL_RIB || own&bgp.BGP_ADD_PATH_RECEIVE != 0 && theirs[family]&bgp.BGP_ADD_PATH_SEND != 0 {
			agreed[family] = bgp.BGP_ADD_PATH_RECEIVE
		}
	}
	return []*bgp.MarshallingOption{{AddPath: agreed}}
}

func addPathModes(message *bgp.BGPMessage) map[bgp.RouteFamily]bgp.BGPAddPathMode {
	modes := map[bgp.RouteFamily]bgp.BGPAddPathMode{}
	open, isOpen := message.Body.(*bgp.BGPOpen)
	if !isOpen {
		return modes
	}
	for _, parameter := range only[*bgp.OptionParameterCapability](open.OptParams) {
		for _, capability := range only[*bgp.CapAddPath](parameter.Capability) {
			for _, tuple := range capability.Tuples {
				modes[tuple.RouteFamily] = tuple.Mode
			}
		}
	}
	return modes
}

// only returns the items of one type.
func only[T, Any any](items []Any) (some []T) {
	for _, item := range items {
		if one, is := any(item).(T); is {
			some = append(some, one)
		}
	}
	return some
}

func (t *table) monitor(from *bmp.BMPPeerHeader, message *bgp.BGPMessage) error {
	body, isUpdate := message.Body.(*bgp.BGPUpdate)
	if !isUpdate {
		return errors.New("a route monitoring message holds no UPDATE")
	}
	u := readUpdate(body)
	if len(u.announced) > 0 && !u.hasPath {
		return errors.New("an UPDATE announces routes with no AS_PATH")
	}
	routes := t.peer(from).offered
	if from.PeerType == bmp.BMP_PEER_TYPE_LOCAL_RIB || from.IsPostPolicy() {
		routes = t.peer(from).accepted
	}
	t.size -= len(routes)
	for _, r := range u.withdrawn {
		delete(routes, r)
	}
	for _, r := range u.announced {
		// A route with an empty path began in the peer's own network.
		routes[r] = cmp.Or(u.origin, from.PeerAS)
	}
	t.size += len(routes)
	return nil
}

// update is the part of a BGP UPDATE that bears on unicast origins.
type update struct {
	announced, withdrawn []route
	origin               uint32
	hasPath              bool
}

func readUpdate(body *bgp.BGPUpdate) update {
	u := update{announced: appendRoutes(nil, body.NLRI), withdrawn: appendRoutes(nil, body.WithdrawnRoutes)}
	var wideOrigin uint32
	for _, attribute := range body.PathAttributes {
		switch a := attribute.(type) {
		case *bgp.PathAttributeAsPath:
			u.origin, u.hasPath = originOf(a.Value), true
		case *bgp.PathAttributeAs4Path:
			wideOrigin = originOf(a.Value)
		case *bgp.PathAttributeMpReachNLRI:
			if a.SAFI == bgp.SAFI_UNICAST {
				u.announced = appendRoutes(u.announced, a.Value)
			}
		case *bgp.PathAttributeMpUnreachNLRI:
			if a.SAFI == bgp.SAFI_UNICAST {
				u.withdrawn = appendRoutes(u.withdrawn, a.Value)
			}
		}
	}
	if u.origin == bgp.AS_TRANS {
		u.origin = cmp.Or(wideOrigin, u.origin)
	}
	return u
}

func originOf[S bgp.AsPathParamInterface](path []S) (origin uint32) {
	for _, segment := range path {
		origin = cmp.Or(mrtdump.OriginIn(segment), origin)
	}
	return origin
}

func appendRoutes[N bgp.AddrPrefixInterface](routes []route, prefixes []N) []route {
	for _, nlri := range prefixes {
		var addr netip.Addr
		var bits uint8
		switch p := any(nlri).(type) {
		case *bgp.IPAddrPrefix:
			addr, _ = netip.AddrFromSlice(p.Prefix.To4())
			bits = p.Length
		case *bgp.IPv6AddrPrefix:
			addr, _ = netip.AddrFromSlice(p.Prefix)
			bits = p.Length
		}
		if k, wanted := keyOf(netip.PrefixFrom(addr, int(bits))); wanted {
			routes = append(routes, route{k, nlri.PathIdentifier()})
		}
	}
	return routes
}

// appendTo leaves out the routes that were only offered, if the router tells which it has accepted. A hijack is among the rest.
func (t *table) appendTo(all []announcement) []announcement {
	filtered := false
	for _, p := range t.peers {
		filtered = filtered || len(p.accepted) > 0
	}
	for _, p := range t.peers {
		routes := p.offered
		if filtered {
			routes = p.accepted
		}
		for r, origin := range routes {
			if origin != 0 {
				all = append(all, announcement{r.prefix, origin})
			}
		}
	}
	return all
}
