package packet

import "hopscope/internal/model/evidence"

// A mark tells two senders' probes of one flow apart, in fields that no router hashes and that every reply repeats.
// A SYN has it in the high half of its sequence number. An echo has it in place of the spare identifier, and as its IP id.

// AppendMarkedEcho is AppendProbe for an echo request with a mark, which must differ from the flow's identifier.
func AppendMarkedEcho(dst []byte, f *evidence.Flow, ttl uint8, id, mark uint16) []byte {
	start := len(dst)
	dst = appendICMP(appendIP(dst, f, ttl, mark), f.Src.Is6(), EchoRequest, uint32(f.SrcPort)<<16|uint32(id))
	dst = be.AppendUint32(dst, uint32(mark)<<16)
	sealAs(dst[start:], f.Proto, f.DstPort, len(dst)-start-2)
	return dst
}

// EchoHasMark reports whether an echo reply, or a quoted request, bears the mark.
func (p *Packet) EchoHasMark(mark uint16) bool {
	if len(p.Payload) >= tailLen && be.Uint16(p.Payload) == mark {
		return true
	}
	// A short quote has no payload, and an unmarked probe's IP id repeats its own.
	return p.Kind == EchoRequest && p.IPID == mark && p.ProbeID() != mark
}
