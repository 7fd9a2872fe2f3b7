package recording

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/valyala/fastjson"

	"hopscope/internal/model/evidence"
)

type atlasResult struct {
	Probe       uint64   `json:"prb_id"`
	Measurement uint64   `json:"msm_id"`
	Timestamp   *float64 `json:"timestamp"`
	Src         string   `json:"src_addr"`
	From        string   `json:"from"`
	Dst         string   `json:"dst_addr"`
	Proto       string   `json:"proto"`
	ParisID     *uint16  `json:"paris_id"`
	Class       uint8    `json:"tos"`
	// A ping may give only its totals.
	Sent     uint32  `json:"sent"`
	Received *uint32 `json:"rcvd"`
	rttTotals
	// Each entry is a ping's packet, or a traceroute's hop with its packets.
	Result []struct {
		atlasPacket
		Hop     uint8         `json:"hop"`
		Packets []atlasPacket `json:"result"`
	} `json:"result"`
}

type atlasPacket struct {
	From      string   `json:"from"`
	RTT       *float64 `json:"rtt"`
	TTL       uint8    `json:"ttl"`
	QuotedTTL *int     `json:"ittl"`
	// These matter only by being there.
	Lost        json.RawMessage `json:"x"`
	Late        json.RawMessage `json:"late"`
	Duplicate   json.RawMessage `json:"dup"`
	Unreachable json.RawMessage `json:"err"`
	TCPFlags    json.RawMessage `json:"flags"`
	Rewritten   json.RawMessage `json:"edst"`
	TooBig      json.RawMessage `json:"mtu"`
	Extensions  struct {
		Objects []icmpExtension `json:"obj"`
	} `json:"icmpext"`
}

// packetOf returns a packet without the nulls that a table's export has for absent fields.
func (p *parser) packetOf(a atlasPacket) *atlasPacket {
	for _, field := range []*json.RawMessage{&a.Lost, &a.Late, &a.Duplicate, &a.Unreachable, &a.TCPFlags, &a.Rewritten, &a.TooBig} {
		if !p.given(*field) {
			*field = nil
		}
	}
	return &a
}

func (p *parser) given(field json.RawMessage) bool {
	return field != nil && (string(field) != "null" || p.reading != current)
}

type icmpExtension struct {
	AtlasLabels   json.RawMessage `json:"mpls"`
	ScamperLabels json.RawMessage `json:"mpls_labels"`
}

func (p *parser) hasLabels(extensions []icmpExtension) bool {
	return slices.ContainsFunc(extensions, func(e icmpExtension) bool { return p.given(e.AtlasLabels) || p.given(e.ScamperLabels) })
}

func (p *parser) atlas(value *fastjson.Value, text []byte) error {
	kind := string(value.GetStringBytes("type"))
	if kind != "ping" && kind != "traceroute" {
		p.skip("Atlas result that is neither a ping nor a traceroute")
		return nil
	}
	var result atlasResult
	if err := decodeLoosely(text, &result); err != nil {
		return err
	}
	if result.Timestamp == nil {
		return errors.New("timestamp is missing")
	}
	if !has(value, "prb_id") {
		return errors.New("prb_id is missing")
	}
	name, dst := fmt.Sprint("atlas-", result.Probe), addrOf(result.Dst)
	if !dst.IsValid() {
		p.skip("Atlas result with no destination address")
		return nil
	}
	src := cmp.Or(addrOf(result.Src), addrOf(result.From))
	if src.BitLen() != dst.BitLen() {
		src = unknownAddr(dst)
	}
	// Atlas gives no ports. The Paris id picks the flow within a measurement,
	// and is left out if the flow varies. A ping's checksum changes with each packet.
	def := evidence.FlowDef{Agent: name, Site: name, Loose: kind == "ping" || result.ParisID == nil, Flow: evidence.Flow{
		Src: src, Dst: dst, Proto: cmp.Or(protoOf(result.Proto), evidence.ICMP),
		SrcPort: *cmp.Or(result.ParisID, new(uint16)), DstPort: uint16(result.Measurement), Class: result.Class,
	}}
	return p.inEachReading(func(p *parser) error {
		if kind == "ping" {
			return p.atlasPing(def, &result)
		}
		p.atlasTrace(def, &result)
		return nil
	})
}

// measured reports whether a packet is one probe's outcome, and counts it as skipped if not.
func (p *parser) measured(packet *atlasPacket) bool {
	switch {
	case packet.Duplicate != nil:
		p.skip("duplicate reply")
	case packet.Late != nil:
		p.skip("late reply")
	case packet.Lost == nil && packet.RTT == nil:
		p.skip("packet that the Atlas probe failed to send")
	case packet.RTT != nil && *packet.RTT < 0:
		p.skip("reply with a negative RTT")
	default:
		return true
	}
	return false
}

func (p *parser) atlasPing(def evidence.FlowDef, result *atlasResult) error {
	probes := evidence.Probes{Time: fromSeconds(*result.Timestamp)}
	if len(result.Result) == 0 && result.Sent > 0 {
		if result.Received == nil {
			p.skip("Atlas ping with neither its packets nor rcvd")
			return nil
		}
		probes.Sent = result.Sent
		return p.addTotals(def, probes, *result.Received, result.rttTotals)
	}
	for i := range result.Result {
		if packet := p.packetOf(result.Result[i].atlasPacket); p.measured(packet) {
			probes.Sent++
			if packet.RTT != nil {
				probes.RTTs = append(probes.RTTs, fromMs(*packet.RTT))
			}
		}
	}
	p.addProbes(def, probes)
	return nil
}

// kind works out a reply's type, which Atlas does not give. Only an ICMP error quotes
// the probe, and the one error that has no err is "time exceeded", or for UDP "port unreachable".
func (a *atlasPacket) kind(flow evidence.Flow) replyKind {
	switch {
	case a.TCPFlags != nil, a.Unreachable != nil && addrOf(a.From) == flow.Dst:
		return arrived
	case flow.Proto != evidence.UDP && (a.QuotedTTL != nil || a.Extensions.Objects != nil):
		return expired
	}
	return untold
}

func (p *parser) atlasTrace(def evidence.FlowDef, result *atlasResult) {
	hops := path{}
	for _, entry := range result.Result {
		if len(entry.Packets) == 0 {
			p.skip("hop that the Atlas probe failed to send")
		} else if entry.Hop == 0 {
			p.skip("hop with no number")
		}
		for i := range entry.Packets {
			packet := p.packetOf(entry.Packets[i])
			if packet.Late != nil {
				hops.add(evidence.Hop{TTL: entry.Hop})
			}
			if packet.TooBig != nil && addrOf(packet.From) != def.Flow.Dst && p.reading < tooBigIsAHop {
				hops.add(p.refusedHop(entry.Hop))
				continue
			}
			if !p.measured(packet) {
				continue
			}
			hop := evidence.Hop{TTL: entry.Hop, Addr: addrOf(packet.From)}
			if packet.Unreachable != nil && hop.Addr != def.Flow.Dst {
				hop = p.refusedHop(entry.Hop)
			} else if packet.RTT != nil {
				hop.RTT, hop.ReplyTTL = fromMs(*packet.RTT), packet.TTL
				hop.Flags = quoteFlags(packet.QuotedTTL, p.hasLabels(packet.Extensions.Objects))
			}
			if packet.Rewritten != nil {
				hop.Flags |= evidence.Translated
			}
			hops.addReply(reply{hop, packet.kind(def.Flow)})
		}
	}
	p.addPath(def, hops, fromSeconds(*result.Timestamp))
}
