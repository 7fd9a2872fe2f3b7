package feed

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"github.com/osrg/gobgp/v3/pkg/packet/bgp"
	"github.com/osrg/gobgp/v3/pkg/packet/bmp"
)

const (
	// maxPeers is more than the largest exchange's route server has.
	maxPeers = 16_384
	// Most messages fit only one way, so few ever wait.
	maxWaiting = 64
)

// table holds the origin of each route that one router has told of.
type table struct {
	peers map[peerID]*peer
	size  int
	// filters is set once it has told of a route that it accepted.
	filters bool
}

type peerID struct {
	addr netip.Addr
	// kind tells the router's own table from a peer's.
	kind uint8
}

type peer struct {
	// pathIDs has the families in which the two ends agreed on ADD-PATH.
	pathIDs map[bgp.RouteFamily]bgp.BGPAddPathMode
	// offered routes are as the peer sent them, and accepted ones have passed the router's filters.
	offered, accepted view
}

// view is one of a peer's tables.
type view struct {
	routes map[route]uint32
	// Some routers leave out the path ids that they agreed on. withIDs counts the messages that fit only with them, less those that fit only without.
	withIDs int
	// waiting has both readings of the messages that fit either way, while that count is 0.
	waiting []readings
}

// readings are of one message, with path ids and without.
type readings struct{ with, without update }

type route struct {
	prefix key
	path   uint32
}

type announcement struct {
	prefix  key
	origin  uint32
	offered bool
}

func idOf(h *bmp.BMPPeerHeader) peerID {
	addr, _ := netip.AddrFromSlice(h.PeerAddress)
	return peerID{addr, h.PeerType}
}

// take changes no route if it fails.
func (t *table) take(data []byte) error {
	var header bmp.BMPHeader
	_ = header.DecodeFromBytes(data) // It has been framed.
	if !slices.Contains([]uint8{bmp.BMP_MSG_ROUTE_MONITORING, bmp.BMP_MSG_PEER_UP_NOTIFICATION, bmp.BMP_MSG_PEER_DOWN_NOTIFICATION}, header.Type) {
		return nil
	}
	message, err := bmp.ParseBMPMessage(data)
	// GoBGP returns the header of an UPDATE that it cannot read, which may only need its path ids.
	if message == nil {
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
		maps.Copy(t.peer(from).pathIDs, pathIDs(from, body))
	case *bmp.BMPPeerDownNotification:
		p := t.peer(from)
		t.size -= len(p.offered.routes) + len(p.accepted.routes)
		delete(t.peers, idOf(from))
	case *bmp.BMPRouteMonitoring:
		return t.monitor(from, data, readUpdate(message, err))
	}
	return nil
}

func (t *table) peer(h *bmp.BMPPeerHeader) *peer {
	if t.peers == nil {
		t.peers = map[peerID]*peer{}
	}
	id := idOf(h)
	if t.peers[id] == nil {
		t.peers[id] = &peer{pathIDs: map[bgp.RouteFamily]bgp.BGPAddPathMode{}}
	}
	return t.peers[id]
}

// pathIDs finds the families in which the two ends agreed on ADD-PATH. For the router's own table, it is enough that it lists them (RFC 9069).
func pathIDs(from *bmp.BMPPeerHeader, up *bmp.BMPPeerUpNotification) map[bgp.RouteFamily]bgp.BGPAddPathMode {
	agreed, theirs := map[bgp.RouteFamily]bgp.BGPAddPathMode{}, addPathModes(up.ReceivedOpenMsg)
	for family, own := range addPathModes(up.SentOpenMsg) {
		if from.PeerType == bmp.BMP_PEER_TYPE_LOCAL_RIB || own&bgp.BGP_ADD_PATH_RECEIVE != 0 && theirs[family]&bgp.BGP_ADD_PATH_SEND != 0 {
			agreed[family] = bgp.BGP_ADD_PATH_RECEIVE
		}
	}
	return agreed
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

// monitor takes an UPDATE, which has been read without path ids.
func (t *table) monitor(from *bmp.BMPPeerHeader, data []byte, plain update) error {
	p, accepted := t.peer(from), from.PeerType == bmp.BMP_PEER_TYPE_LOCAL_RIB || from.IsPostPolicy()
	v := &p.offered
	if accepted {
		v = &p.accepted
	}
	updates, err := []update{plain}, plain.err
	if len(p.pathIDs) > 0 {
		options := func(bmp.BMPPeerHeader) []*bgp.MarshallingOption {
			return []*bgp.MarshallingOption{{AddPath: p.pathIDs}}
		}
		updates, err = v.choose(readings{readUpdate(bmp.ParseBMPMessageWithOptions(data, options)), plain})
	}
	if err != nil {
		return err
	}
	t.size -= len(v.routes)
	for _, u := range updates {
		v.apply(u)
	}
	t.size += len(v.routes)
	t.filters = t.filters || accepted && len(v.routes) > 0
	return nil
}

var errTwoReadings = errors.New("an UPDATE fits both with path ids and without, and waits for one that shows which the router sends")

// choose returns the reading that the peer's other messages bear out, after those of the messages that waited for this one.
func (v *view) choose(both readings) (updates []update, _ error) {
	with, without := both.with.err == nil, both.without.err == nil && !both.without.repeats()
	switch {
	case !with && !without:
		return nil, both.with.err
	case with && without && both.with.equal(both.without):
		return []update{both.with}, nil
	case !without:
		v.withIDs++
	case !with:
		v.withIDs--
	}
	if v.withIDs == 0 {
		if with && without && len(v.waiting) < maxWaiting {
			v.waiting = append(v.waiting, both)
		}
		return nil, errTwoReadings
	}
	for _, r := range append(v.waiting, both) {
		if v.withIDs < 0 {
			r.with = r.without
		}
		updates = append(updates, r.with)
	}
	v.waiting = nil
	return updates, updates[len(updates)-1].err
}

func (v *view) apply(u update) {
	if v.routes == nil {
		v.routes = map[route]uint32{}
	}
	for _, r := range u.withdrawn {
		delete(v.routes, r)
	}
	for _, r := range u.announced {
		v.routes[r] = u.origin
	}
}

// appendTo adds the accepted routes, or else those that were offered. A hijack may be among the latter.
func (t *table) appendTo(all []announcement, accepted bool) []announcement {
	for _, p := range t.peers {
		routes := p.offered.routes
		if accepted {
			routes = p.accepted.routes
		}
		for r, origin := range routes {
			if origin != 0 {
				all = append(all, announcement{r.prefix, origin, !accepted})
			}
		}
	}
	return all
}
