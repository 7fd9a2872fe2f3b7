package recording

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/valyala/fastjson"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

type scamperResult struct {
	Method   string      `json:"method"`
	Src      string      `json:"src"`
	Dst      string      `json:"dst"`
	SrcPort  uint16      `json:"sport"`
	DstPort  uint16      `json:"dport"`
	Checksum uint16      `json:"icmp_sum"`
	Class    uint8       `json:"tos"`
	Start    scamperTime `json:"start"`

	// A trace lists only the hops that answered.
	FirstHop uint8          `json:"firsthop"`
	HopCount uint8          `json:"hop_count"`
	Hops     []scamperReply `json:"hops"`

	Sent       uint32         `json:"ping_sent"`
	Responses  []scamperReply `json:"responses"`
	Statistics struct {
		// Pending probes could still have been answered when the ping stopped.
		Pending uint32 `json:"npend"`
		Replies uint32 `json:"replies"`
		rttTotals
	} `json:"statistics"`

	Nodes []scamperNode `json:"nodes"`
}

type scamperTime struct {
	Sec  float64 `json:"sec"`
	Usec float64 `json:"usec"`
}

func (t scamperTime) time() clock.Time { return fromSeconds(t.Sec + t.Usec/1e6) }

type scamperReply struct {
	Addr       string          `json:"addr"`
	From       string          `json:"from"`
	Seq        int             `json:"seq"`
	Sent       scamperTime     `json:"tx"`
	ProbeTTL   uint8           `json:"probe_ttl"`
	RTT        float64         `json:"rtt"`
	ReplyTTL   uint8           `json:"reply_ttl"`
	ICMPType   *int            `json:"icmp_type"`
	TCPFlags   *int            `json:"tcp_flags"`
	QuotedTTL  *int            `json:"icmp_q_ttl"`
	Extensions []icmpExtension `json:"icmpext"`
}

// scamperNode's Links has one list for each TTL after the node, up to the next node.
type scamperNode struct {
	Addr  string `json:"addr"`
	Links [][]struct {
		Addr   string `json:"addr"`
		Probes []struct {
			TTL     uint8  `json:"ttl"`
			FlowID  uint16 `json:"flowid"`
			Replies []struct {
				scamperReply
				TTL uint8 `json:"ttl"`
			} `json:"replies"`
		} `json:"probes"`
	} `json:"links"`
}

// isScamper knows scamper's records of any type, some of which have no version or no start.
func isScamper(value *fastjson.Value) bool {
	return value.Exists("list_name") || value.Exists("start") && value.Exists("version") ||
		value.Exists("type") && (value.Exists("userid") || value.Exists("start", "sec"))
}

func (p *parser) scamper(value *fastjson.Value, text []byte) error {
	kind := string(value.GetStringBytes("type"))
	switch {
	case kind == "trace", kind == "tracelb", kind == "ping":
	case strings.HasPrefix(kind, "cycle"):
		p.skip("scamper cycle marker")
		return nil
	default:
		p.skip("scamper record that is not a trace, tracelb or ping")
		return nil
	}
	var result scamperResult
	if err := decodeLoosely(text, &result); err != nil {
		return err
	}
	dst := addrOf(result.Dst)
	if !dst.IsValid() {
		p.skip("scamper result with no destination address")
		return nil
	}
	src := cmp.Or(addrOf(result.Src), unknownAddr(dst))
	proto, _, _ := strings.Cut(result.Method, "-")
	name := "scamper-" + src.String()
	def := evidence.FlowDef{Agent: name, Site: name, Flow: evidence.Flow{
		Src: src, Dst: dst, Proto: cmp.Or(protoOf(proto), evidence.ICMP), Class: result.Class,
		SrcPort: result.SrcPort, DstPort: cmp.Or(result.DstPort, result.Checksum),
	}}
	return p.inEachReading(func(p *parser) error {
		switch kind {
		case "trace":
			p.scamperTrace(def, &result)
		case "tracelb":
			p.scamperMultipath(def, &result)
		default:
			return p.scamperPing(def, &result)
		}
		return nil
	})
}

// The ICMP types that matter, as IPv4 numbers them.
const (
	notICMP      = -1
	echoReply    = 0
	unreachable  = 3
	timeExceeded = 11
	// tooBig is IPv6's own. In IPv4 it is a kind of unreachable.
	tooBig = 2
)

var typeInIPv4 = map[int]int{129: echoReply, 1: unreachable, 2: tooBig, 3: timeExceeded}

func (r *scamperReply) icmp(dst netip.Addr) int {
	if r.ICMPType == nil {
		return notICMP
	}
	if dst.Is4() {
		return *r.ICMPType
	}
	if known, ok := typeInIPv4[*r.ICMPType]; ok {
		return known
	}
	return notICMP
}

func (p *parser) scamperHop(dst netip.Addr, addr string, ttl uint8, heard *scamperReply) reply {
	r := reply{Hop: evidence.Hop{TTL: ttl, Addr: addrOf(addr)}}
	switch icmp := heard.icmp(dst); {
	case !r.Addr.IsValid():
		p.skip("reply with no address, read as a silent hop")
		return r
	case r.Addr != dst && (icmp == unreachable || icmp == tooBig && p.reading < tooBigIsAHop):
		return reply{Hop: p.refusedHop(ttl)}
	case icmp == timeExceeded:
		r.kind = expired
	case icmp == echoReply, icmp == unreachable, heard.TCPFlags != nil:
		r.kind = arrived
	}
	r.RTT, r.ReplyTTL = fromMs(heard.RTT), heard.ReplyTTL
	r.Flags = quoteFlags(heard.QuotedTTL, p.hasLabels(heard.Extensions))
	return r
}

func (p *parser) scamperTrace(def evidence.FlowDef, result *scamperResult) {
	def.Loose = !strings.HasSuffix(result.Method, "paris") && def.Flow.Proto != evidence.TCP
	hops := path{}
	for ttl := int(result.FirstHop); ttl <= int(result.HopCount) && len(result.Hops) > 0; ttl++ {
		hops.add(evidence.Hop{TTL: uint8(ttl)})
	}
	for i := range result.Hops {
		hop := &result.Hops[i]
		hops.addReply(p.scamperHop(def.Flow.Dst, hop.Addr, hop.ProbeTTL, hop))
	}
	p.addPath(def, hops, result.Start.time())
}

// A ping may change its checksum or a port with each packet, so it is loose.
func (p *parser) scamperPing(def evidence.FlowDef, result *scamperResult) error {
	def.Loose = true
	probes := evidence.Probes{Time: result.Start.time(), Sent: result.Sent}
	if pending := min(result.Statistics.Pending, result.Sent); pending > 0 {
		p.summary.skip("probe whose reply was still awaited", int(pending))
		probes.Sent -= pending
	}
	if result.Responses == nil && result.Statistics.Replies > 0 && p.reading < byAddress {
		return p.addTotals(def, probes, result.Statistics.Replies, result.Statistics.rttTotals)
	}
	answered := map[int]bool{}
	for _, reply := range result.Responses {
		switch {
		case addrOf(reply.From) != def.Flow.Dst || reply.icmp(def.Flow.Dst) == timeExceeded && p.reading < byAddress:
			p.skip("reply that is not from the destination")
		case answered[reply.Seq]:
			p.skip("duplicate reply")
		default:
			answered[reply.Seq] = true
			probes.Time = max(probes.Time, reply.Sent.time())
			probes.RTTs = append(probes.RTTs, fromMs(reply.RTT))
		}
	}
	p.addProbes(def, probes)
	return nil
}

// scamperMultipath makes one trace for each flow id, of the hops seen with that id.
func (p *parser) scamperMultipath(def evidence.FlowDef, result *scamperResult) {
	flows := map[uint16]path{}
	for i := range result.Nodes {
		p.scamperLinks(flows, def.Flow.Dst, &result.Nodes[i])
	}
	if len(flows) == 0 {
		p.skip("trace with no hops")
	}
	for _, id := range slices.Sorted(maps.Keys(flows)) {
		if strings.HasSuffix(result.Method, "sport") {
			def.Flow.SrcPort = id
		} else {
			def.Flow.DstPort = id
		}
		p.addPath(def, flows[id], result.Start.time())
	}
}

func (p *parser) scamperLinks(flows map[uint16]path, dst netip.Addr, node *scamperNode) {
	for distance, branches := range node.Links {
		for _, branch := range branches {
			for _, probe := range branch.Probes {
				if flows[probe.FlowID] == nil {
					flows[probe.FlowID] = path{}
				}
				hops := flows[probe.FlowID]
				hops.add(evidence.Hop{TTL: probe.TTL})
				for _, reply := range probe.Replies {
					reply.ReplyTTL = reply.TTL
					hops.addReply(p.scamperHop(dst, branch.Addr, probe.TTL, &reply.scamperReply))
				}
				// scamper knows that this flow crosses the node, but need not list the probe that showed it.
				if ttl, addr := int(probe.TTL)-distance-1, addrOf(node.Addr); ttl > 0 && addr.IsValid() {
					hops.add(evidence.Hop{TTL: uint8(ttl), Addr: addr, Flags: evidence.Inferred})
				}
			}
		}
	}
}
