package recording

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/valyala/fastjson"

	"hopscope/internal/model/evidence"
)

// hopFlagFields names the optional fields of a hop that stand for its flags.
var hopFlagFields = []struct {
	name string
	flag evidence.HopFlags
}{
	{"inferred", evidence.Inferred},
	{"per_packet", evidence.PerPacket},
	{"tunnel", evidence.Tunnel},
	{"translated", evidence.Translated},
	{"zero_ttl", evidence.ZeroTTL},
}

func (p *parser) native(value *fastjson.Value) error {
	f := fields{object: value}
	kind := f.text("type")
	if f.err != nil {
		return fmt.Errorf("%w, and this is not RIPE Atlas, scamper or mtr output", f.err)
	}
	if string(kind) != "trace" && string(kind) != "probes" {
		return fmt.Errorf("type is %.40q; it must be trace or probes", kind)
	}
	def := evidence.FlowDef{Agent: p.intern(f.text("agent")), Site: p.intern(f.text("site")), Flow: f.flow(), Loose: f.flag("loose")}
	when := fromSeconds(f.number("time", f.need("time")))
	if string(kind) == "trace" {
		p.addTrace(def, evidence.Trace{Time: when, Hops: p.nativeHops(&f), Reached: f.flag("reached")})
		return f.err
	}
	p.addProbes(def, evidence.Probes{
		Time: when, RTTs: p.nativeRTTs(&f), Sent: f.whole("sent", evidence.MaxSent),
		TTL:    uint8(f.optionalWhole("ttl", math.MaxUint8)),
		OneWay: f.get("arrived") != nil, Arrived: f.optionalWhole("arrived", evidence.MaxSent),
	})
	return f.err
}

func (p *parser) intern(name []byte) string {
	s, ok := p.names[string(name)]
	if !ok {
		s = string(name)
		p.names[s] = s
	}
	return s
}

func (p *parser) nativeRTTs(f *fields) []time.Duration {
	items := f.list("rtt_ms")
	for _, item := range items {
		p.rtts = append(p.rtts, fromMs(f.number("rtt_ms", item)))
	}
	return tail(p.rtts, len(items))
}

func (p *parser) nativeHops(trace *fields) []evidence.Hop {
	items := trace.list("hops")
	if len(items) > math.MaxUint8 {
		trace.fail(fmt.Errorf("there are %d hops; the limit is %d", len(items), math.MaxUint8))
		return nil
	}
	for i, item := range items {
		f := fields{object: item}
		p.hops = append(p.hops, f.hop())
		if f.err != nil {
			trace.fail(fmt.Errorf("hop %d: %w", i+1, f.err))
		}
	}
	hops := tail(p.hops, len(items))
	slices.SortFunc(hops, func(a, b evidence.Hop) int { return cmp.Compare(a.TTL, b.TTL) })
	return hops
}

// fields reads an object's fields, and remembers the first that was wrong.
// A null stands for a field that is left out.
type fields struct {
	object *fastjson.Value
	err    error
}

func (f *fields) flow() evidence.Flow {
	flow := evidence.Flow{
		Src: f.addr("src"), Dst: f.addr("dst"), Proto: protoOf(string(f.text("proto"))),
		SrcPort: uint16(f.whole("sport", math.MaxUint16)), DstPort: uint16(f.whole("dport", math.MaxUint16)),
		Class: uint8(f.optionalWhole("class", math.MaxUint8)), Label: f.optionalWhole("label", math.MaxUint32),
		Size: uint16(f.optionalWhole("size", math.MaxUint16)),
	}
	if flow.Proto == 0 {
		f.wrong("proto", f.get("proto"), "udp, tcp or icmp")
	}
	return flow
}

func (f *fields) hop() evidence.Hop {
	hop := evidence.Hop{TTL: uint8(f.whole("ttl", math.MaxUint8)), ReplyTTL: uint8(f.optionalWhole("reply_ttl", math.MaxUint8))}
	if f.get("addr") != nil {
		if text := f.text("addr"); len(text) > 0 && string(text) != "*" {
			hop.Addr = f.addr("addr")
		}
	}
	hop.RTT = fromMs(f.number("rtt_ms", f.get("rtt_ms")))
	for _, field := range hopFlagFields {
		if f.flag(field.name) {
			hop.Flags |= field.flag
		}
	}
	return hop
}

func (f *fields) fail(err error) {
	if f.err == nil {
		f.err = err
	}
}

func (f *fields) wrong(name string, value *fastjson.Value, want string) {
	if f.err == nil {
		f.err = fmt.Errorf("%s is %.60s; it must be %s", name, value, want)
	}
}

func (f *fields) get(name string) *fastjson.Value {
	if value := f.object.Get(name); value != nil && value.Type() != fastjson.TypeNull {
		return value
	}
	return nil
}

func (f *fields) need(name string) *fastjson.Value {
	value := f.get(name)
	if value == nil {
		f.fail(fmt.Errorf("%s is missing", name))
	}
	return value
}

func (f *fields) text(name string) []byte {
	value := f.need(name)
	if value != nil && value.Type() != fastjson.TypeString {
		f.wrong(name, value, "a string")
	}
	return value.GetStringBytes()
}

func (f *fields) addr(name string) netip.Addr {
	addr := addrOf(string(f.text(name)))
	if !addr.IsValid() {
		f.wrong(name, f.get(name), "an IP address")
	}
	return addr
}

func (f *fields) number(name string, value *fastjson.Value) float64 {
	if value == nil {
		return 0
	}
	number, err := value.Float64()
	if err != nil || math.IsNaN(number) {
		f.wrong(name, value, "a number")
		return 0
	}
	return number
}

func (f *fields) whole(name string, limit uint32) uint32 {
	f.need(name)
	return f.optionalWhole(name, limit)
}

func (f *fields) optionalWhole(name string, limit uint32) uint32 {
	value := f.get(name)
	number := f.number(name, value)
	if number < 0 || number > float64(limit) || number != math.Trunc(number) {
		f.wrong(name, value, fmt.Sprint("a whole number from 0 to ", limit))
		return 0
	}
	return uint32(number)
}

func (f *fields) flag(name string) bool {
	value := f.get(name)
	if value == nil {
		return false
	}
	set, err := value.Bool()
	if err != nil {
		f.wrong(name, value, "true or false")
	}
	return set
}

func (f *fields) list(name string) []*fastjson.Value {
	value := f.get(name)
	if value != nil && value.Type() != fastjson.TypeArray {
		f.wrong(name, value, "a list")
	}
	return value.GetArray()
}
