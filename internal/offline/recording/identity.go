package recording

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"

	"hopscope/internal/model/api"
)

// A record is known by what it says, and not by its spelling or its place in a
// file. Clusters keep these hashes, so what goes into them can never change.

func hash(content []byte) api.RecordID {
	sum := sha256.Sum256(content)
	return api.RecordID(sum[:])
}

// idOfCopy tells equal records of one file apart: each is a measurement of its own.
func idOfCopy(digest api.RecordID, earlierCopies int) api.RecordID {
	if earlierCopies == 0 {
		return digest
	}
	return hash(appendNumbers(digest[:], int64(earlierCopies)))
}

// appendContent spells out every field, before a batch has rounded any.
func (r *Record) appendContent(dst []byte) []byte {
	def, flow := &r.Def, &r.Def.Flow
	if flow.Size != 0 {
		// No time is negative, so this cannot be the start of a record without a size.
		dst = appendNumbers(dst, -int64(flow.Size))
	}
	dst = appendNumbers(dst, int64(r.Time()), bit(r.IsTrace), bit(def.Loose), int64(len(def.Agent)), int64(len(def.Site)),
		int64(flow.Proto), int64(flow.SrcPort), int64(flow.DstPort), int64(flow.Class), int64(flow.Label))
	dst = appendAddr(appendAddr(append(append(dst, def.Agent...), def.Site...), flow.Src), flow.Dst)
	if r.IsTrace {
		dst = appendNumbers(dst, bit(r.Trace.Reached))
		for _, hop := range r.Trace.Hops {
			dst = appendAddr(appendNumbers(dst, int64(hop.TTL), int64(hop.ReplyTTL), int64(hop.Flags), int64(hop.RTT)), hop.Addr)
		}
		return dst
	}
	dst = appendNumbers(dst, int64(r.Probes.Sent), int64(r.Probes.TTL), bit(r.Probes.OneWay), int64(r.Probes.Arrived))
	for _, rtt := range r.Probes.RTTs {
		dst = appendNumbers(dst, int64(rtt))
	}
	return dst
}

func appendNumbers(dst []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		dst = binary.AppendVarint(dst, n)
	}
	return dst
}

func appendAddr(dst []byte, addr netip.Addr) []byte {
	return append(append(dst, byte(addr.BitLen())), addr.AsSlice()...)
}

func bit(set bool) int64 {
	if set {
		return 1
	}
	return 0
}
