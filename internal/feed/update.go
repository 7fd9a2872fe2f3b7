package feed

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"

	"github.com/osrg/gobgp/v3/pkg/packet/bgp"
	"github.com/osrg/gobgp/v3/pkg/packet/bmp"

	"hopscope/internal/offline/mrtdump"
)

// update is the part of a BGP UPDATE that bears on the Internet's origins, or why it has none.
type update struct {
	announced, withdrawn []route
	// origin is 0 for routes that say nothing of who owns their prefixes.
	origin uint32
	// defaults counts the default routes, which are passed over.
	defaults int
	err      error
}

// repeats reports what no router sends. The zeros of a path id read so, if they are taken for prefixes.
func (u update) repeats() bool { return u.defaults > 1 }

func (u update) equal(o update) bool {
	return slices.Equal(u.announced, o.announced) && slices.Equal(u.withdrawn, o.withdrawn)
}

func readUpdate(message *bmp.BMPMessage, err error) (u update) {
	if err != nil {
		return update{err: err}
	}
	body, isUpdate := message.Body.(*bmp.BMPRouteMonitoring).BGPUpdate.Body.(*bgp.BGPUpdate)
	if !isUpdate {
		return update{err: errors.New("a route monitoring message holds no UPDATE")}
	}
	u.announced = appendRoutes(nil, body.NLRI, &u.defaults)
	u.withdrawn = appendRoutes(nil, body.WithdrawnRoutes, &u.defaults)
	for _, reach := range only[*bgp.PathAttributeMpReachNLRI](body.PathAttributes) {
		if reach.SAFI != bgp.SAFI_MULTICAST {
			u.announced = appendRoutes(u.announced, reach.Value, &u.defaults)
		}
	}
	for _, unreach := range only[*bgp.PathAttributeMpUnreachNLRI](body.PathAttributes) {
		if unreach.SAFI != bgp.SAFI_MULTICAST {
			u.withdrawn = appendRoutes(u.withdrawn, unreach.Value, &u.defaults)
		}
	}
	if len(u.announced) > 0 {
		u.origin, u.err = originOf(&message.PeerHeader, body.PathAttributes)
	}
	return u
}

func originOf(from *bmp.BMPPeerHeader, attributes []bgp.PathAttributeInterface) (origin uint32, _ error) {
	paths := only[*bgp.PathAttributeAsPath](attributes)
	if paths == nil {
		return 0, errors.New("an UPDATE announces routes with no AS_PATH")
	}
	path := paths[0].Value
	if from.PeerType != bmp.BMP_PEER_TYPE_LOCAL_RIB && from.Flags&bmp.BMP_PEER_FLAG_TWO_AS != 0 {
		path = inTwoBytes(path)
	}
	origin = lastOf(path)
	for _, wide := range only[*bgp.PathAttributeAs4Path](attributes) {
		if origin == bgp.AS_TRANS {
			origin = cmp.Or(lastOf(wide.Value), origin)
		}
	}
	for _, communities := range only[*bgp.PathAttributeCommunities](attributes) {
		if origin == 0 && mrtdump.StaysAtHome(communities.Value) {
			return 0, nil
		}
	}
	// A route with an empty path began in the peer's own network.
	return cmp.Or(origin, from.PeerAS), nil
}

// inTwoBytes reads a path again with numbers of that width, if they fit. GoBGP guesses, and prefers four.
func inTwoBytes(guessed []bgp.AsPathParamInterface) (path []bgp.AsPathParamInterface) {
	var data []byte
	for _, segment := range guessed {
		part, _ := segment.Serialize() // It never fails.
		data = append(data, part...)
	}
	for len(data) > 0 {
		segment := new(bgp.AsPathParam)
		if segment.DecodeFromBytes(data) != nil || segment.Type < bgp.BGP_ASPATH_ATTR_TYPE_SET || segment.Type > bgp.BGP_ASPATH_ATTR_TYPE_CONFED_SET {
			return guessed
		}
		path, data = append(path, segment), data[segment.Len():]
	}
	return path
}

func lastOf[S bgp.AsPathParamInterface](path []S) (origin uint32) {
	for _, segment := range path {
		origin = cmp.Or(mrtdump.OriginIn(segment), origin)
	}
	return origin
}

// appendRoutes takes unicast prefixes, with a label or without.
func appendRoutes[N bgp.AddrPrefixInterface](routes []route, prefixes []N, defaults *int) []route {
	for _, nlri := range prefixes {
		var prefix netip.Prefix
		switch p := any(nlri).(type) {
		case *bgp.IPAddrPrefix:
			addr, _ := netip.AddrFromSlice(p.Prefix.To4())
			prefix = netip.PrefixFrom(addr, int(p.Length))
		case *bgp.IPv6AddrPrefix:
			addr, _ := netip.AddrFromSlice(p.Prefix)
			prefix = netip.PrefixFrom(addr, int(p.Length))
		case *bgp.LabeledIPAddrPrefix, *bgp.LabeledIPv6AddrPrefix:
			prefix, _ = netip.ParsePrefix(nlri.String())
		}
		if prefix.Bits() == 0 {
			*defaults++
		}
		if k, wanted := keyOf(prefix); wanted {
			routes = append(routes, route{k, nlri.PathIdentifier()})
		}
	}
	return routes
}
