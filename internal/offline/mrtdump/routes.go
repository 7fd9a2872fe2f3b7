package mrtdump

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"

	"github.com/osrg/gobgp/v3/pkg/packet/bgp"
	"github.com/osrg/gobgp/v3/pkg/packet/mrt"
	"golang.org/x/crypto/cryptobyte"
)

// GoBGP's own reader of these records refuses a whole dump for one attribute's flags, and BIRD leaves those unset where a filter wrote the attribute.
// So this steps over all but communities and the AS path, which GoBGP then decodes.

// routes are those to one prefix. Origins has one for each that has an AS path, and local is set if another began in the router's own network.
type routes struct {
	prefix  netip.Prefix
	origins []uint32
	local   bool
}

var errDamaged = errors.New("it is damaged")

// parseRoutes returns nil for a record of another kind.
func parseRoutes(kind mrt.MRTSubTypeTableDumpv2, body cryptobyte.String) (*routes, error) {
	const sequenceBytes, peerAndTimeBytes, pathIDBytes = 4, 6, 4
	addr, beforeAttributes := make([]byte, 16), peerAndTimeBytes
	switch kind {
	case mrt.RIB_IPV4_UNICAST, mrt.RIB_IPV4_UNICAST_ADDPATH:
		addr = addr[:4]
	case mrt.RIB_IPV6_UNICAST, mrt.RIB_IPV6_UNICAST_ADDPATH:
	default:
		return nil, nil
	}
	if kind >= mrt.RIB_IPV4_UNICAST_ADDPATH {
		beforeAttributes += pathIDBytes
	}
	var bits uint8
	var entries uint16
	whole := body.Skip(sequenceBytes) && body.ReadUint8(&bits) && int(bits) <= 8*len(addr) &&
		body.CopyBytes(addr[:(int(bits)+7)/8]) && body.ReadUint16(&entries)
	if !whole {
		return nil, errDamaged
	}
	first, _ := netip.AddrFromSlice(addr)
	r := &routes{prefix: netip.PrefixFrom(first, int(bits)).Masked()}
	for range entries {
		var attributes cryptobyte.String
		whole = body.Skip(beforeAttributes) && body.ReadUint16LengthPrefixed(&attributes)
		origin, communities, err := readAttributes(attributes)
		if !whole || err != nil {
			return nil, errDamaged
		}
		if origin != 0 {
			r.origins = append(r.origins, origin)
		}
		r.local = r.local || origin == 0 && !StaysAtHome(communities)
	}
	if !body.Empty() {
		return nil, errDamaged
	}
	return r, nil
}

// readAttributes gives an origin of 0 for a route with no AS path.
func readAttributes(attributes cryptobyte.String) (origin uint32, communities []uint32, err error) {
	for !attributes.Empty() && origin == 0 && err == nil {
		var flags, kind uint8
		var value cryptobyte.String
		readValue := attributes.ReadUint8LengthPrefixed
		whole := attributes.ReadUint8(&flags) && attributes.ReadUint8(&kind)
		if bgp.BGPAttrFlag(flags)&bgp.BGP_ATTR_FLAG_EXTENDED_LENGTH != 0 {
			readValue = attributes.ReadUint16LengthPrefixed
		}
		whole = whole && readValue(&value)
		if !whole {
			return 0, nil, errDamaged
		}
		switch bgp.BGPAttrType(kind) {
		case bgp.BGP_ATTR_TYPE_AS_PATH:
			origin, err = lastOf(value)
		case bgp.BGP_ATTR_TYPE_COMMUNITIES:
			for community := uint32(0); value.ReadUint32(&community); {
				communities = append(communities, community)
			}
		}
	}
	return origin, communities, err
}

// StaysAtHome reports whether a route is kept from other networks. One that has no AS path either only steers traffic, as hopscope steer's do.
func StaysAtHome(communities []uint32) bool {
	return slices.Contains(communities, uint32(bgp.COMMUNITY_NO_EXPORT))
}

func lastOf(path []byte) (origin uint32, err error) {
	for len(path) > 0 {
		var segment bgp.As4PathParam
		if err := segment.DecodeFromBytes(path); err != nil {
			return 0, err
		}
		path = path[segment.Len():]
		origin = cmp.Or(OriginIn(&segment), origin)
	}
	return origin, nil
}

// OriginIn returns 0 for a segment of an AS path that leaves the origin to the one before.
// A path that ends in a set of several is an aggregate's, which belongs to the network that made it.
func OriginIn(segment bgp.AsPathParamInterface) uint32 {
	asns, kind := segment.GetAS(), segment.GetType()
	if len(asns) > 0 && kind == bgp.BGP_ASPATH_ATTR_TYPE_SEQ || len(asns) == 1 && kind == bgp.BGP_ASPATH_ATTR_TYPE_SET {
		return asns[len(asns)-1]
	}
	return 0
}
