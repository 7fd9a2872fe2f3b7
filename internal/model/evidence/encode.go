package evidence

import (
	"encoding/binary"
	"math"
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/base/fields"
	"hopscope/internal/model/clock"
)

// A batch is a version byte, a flags byte, its identity, its hello, and then
// flows, traces, probes, asks and retired refs, each list after its length.
// Records keep their order. Refs and times are differences from the record
// before, so the usual record, one probe and its reply, takes five bytes.
//
// A batch is written in the first version that can hold it, so equal batches stay equal bytes in every release.
const (
	firstVersion = 1
	// shunsVersion ends a hello in shunned addresses.
	shunsVersion = 2
	// sizesVersion lets a flow state its size, and a batch have the flags batchImpaired and batchPins.
	sizesVersion = 3
	// formatVersion adds loans, and the direction of lost probes.
	formatVersion = 4
)

func versionFor(b *Batch) byte {
	switch {
	case b.takesLoans(), len(b.Loans) > 0, slices.ContainsFunc(b.Probes, func(p Probes) bool { return p.LostOut|p.LostBack != 0 }):
		return formatVersion
	case b.Impaired != 0, b.takesPins(), slices.ContainsFunc(b.Flows, func(def FlowDef) bool { return def.Flow.Size != 0 }):
		return sizesVersion
	case b.Hello != nil && len(b.Hello.Shuns) > 0:
		return shunsVersion
	}
	return firstVersion
}

func (b *Batch) takesPins() bool { return b.Hello != nil && b.Hello.Pins }

func (b *Batch) takesLoans() bool {
	return b.Hello != nil && (b.Hello.Listens || len(b.Hello.Borrows) > 0)
}

// TimeStep is the resolution of encoded times.
const TimeStep = time.Millisecond

// Batch flags.
const (
	batchRecorded = 1 << iota
	batchHello
	// batchWeights says that weights follow the hello.
	batchWeights
	// batchAliasTests says that such tests follow the retired refs.
	batchAliasTests
	// batchImpaired says that an Impairment follows those.
	batchImpaired
	batchPins
	// batchLending ends a hello in Listens and Borrows, and batchLoans a batch in its loans.
	batchLending
	batchLoans
)

// Flow flags.
const (
	flowLoose = 1 << iota
	// flowSameOrigin repeats the agent, site and source of the flow before.
	flowSameOrigin
	flowClassAndLabel
	flowSized
)

// The low bits of a probes record's ref give its shape.
const (
	shapeAnswered = iota
	shapeLost
	shapeAnsweredOneWay
	shapeGeneral
	shapeBits = 2
)

// A hop's flags share their byte with these.
const (
	hopHasReplyTTL = 1 << (5 + iota)
	hopHasAddr
	hopHasRTT
	hopFlagMask = hopHasReplyTTL - 1
)

// Append encodes b at the end of dst. Times are rounded down to TimeStep, and
// RTTs to a microsecond or 0.05%, whichever is more.
func Append(dst []byte, b *Batch) []byte {
	e := encoder{buf: dst}
	version, weighted := versionFor(b), b.Hello != nil && len(b.Hello.Weights) > 0
	e.bytes(version, flag(b.Recorded, batchRecorded)|flag(b.Hello != nil, batchHello)|flag(weighted, batchWeights)|
		flag(len(b.AliasTests) > 0, batchAliasTests)|flag(b.Impaired != 0, batchImpaired)|flag(b.takesPins(), batchPins)|
		flag(b.takesLoans(), batchLending)|flag(len(b.Loans) > 0, batchLoans))
	e.string(b.ID.Agent)
	e.buf = binary.LittleEndian.AppendUint64(e.buf, b.ID.Incarnation)
	e.uint(b.ID.Seq)
	if b.Hello != nil {
		e.hello(b.Hello)
	}
	if weighted {
		e.weights(b.Hello.Weights)
	}
	if b.Hello != nil && version >= shunsVersion {
		e.addrs(b.Hello.Shuns)
	}
	if b.takesLoans() {
		e.bytes(flag(b.Hello.Listens, 1))
		e.prefixes(b.Hello.Borrows)
	}
	e.flows(b.Flows)
	e.traces(b.Traces)
	e.probes(b.Probes)
	e.count(len(b.Asks))
	for _, ask := range b.Asks {
		e.addr(ask.Addr)
		e.uint(uint64(ask.Asked))
		e.uint(uint64(ask.Answered))
	}
	e.count(len(b.Retired))
	for _, ref := range b.Retired {
		e.uint(e.refStep(ref))
	}
	if len(b.AliasTests) > 0 {
		e.aliasTests(b.AliasTests)
	}
	if b.Impaired != 0 {
		e.bytes(byte(b.Impaired))
	}
	if len(b.Loans) > 0 {
		e.loans(b.Loans)
	}
	return e.buf
}

type encoder struct {
	buf      []byte
	lastRef  Ref
	lastTick int64
}

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

func (e *encoder) bytes(b ...byte) { e.buf = append(e.buf, b...) }
func (e *encoder) uint(v uint64)   { e.buf = binary.AppendUvarint(e.buf, v) }
func (e *encoder) count(n int)     { e.uint(uint64(n)) }
func (e *encoder) uint16(v uint16) { e.buf = binary.LittleEndian.AppendUint16(e.buf, v) }

func (e *encoder) string(s string) {
	e.count(len(s))
	e.buf = append(e.buf, s...)
}

func (e *encoder) addr(a netip.Addr) { e.buf = fields.AppendAddr(e.buf, a) }

// refStep returns the zigzag difference from the last ref.
func (e *encoder) refStep(ref Ref) uint64 {
	step := int32(ref - e.lastRef)
	e.lastRef = ref
	return uint64(uint32(step<<1 ^ step>>31))
}

func (e *encoder) time(t clock.Time) {
	tick := int64(t) / int64(TimeStep)
	e.buf = binary.AppendVarint(e.buf, tick-e.lastTick)
	e.lastTick = tick
}

// An RTT is a 16-bit float of microseconds, with no sign.
const mantissaBits = 11

func (e *encoder) rtt(d time.Duration) {
	us := uint64(min(max(d, 0), 2*MaxRTT) / time.Microsecond)
	shift := max(bits.Len64(us)-mantissaBits-1, 0)
	e.uint16(uint16(uint64(shift)<<mantissaBits + us>>shift))
}

func (e *encoder) addrs(addrs []netip.Addr) {
	e.count(len(addrs))
	for _, addr := range addrs {
		e.addr(addr)
	}
}

func (e *encoder) hello(h *Hello) {
	e.string(h.Site)
	e.addrs(h.Addrs)
	e.buf = binary.LittleEndian.AppendUint64(e.buf, math.Float64bits(h.Rate))
	e.uint16(h.ReflectPort)
}

func (e *encoder) weights(weights []Weight) {
	e.count(len(weights))
	for _, w := range weights {
		e.addr(w.Prefix.Addr())
		e.bytes(byte(w.Prefix.Bits()))
		e.buf = binary.LittleEndian.AppendUint64(e.buf, math.Float64bits(w.Share))
	}
}

func (e *encoder) flows(defs []FlowDef) {
	e.count(len(defs))
	last := &FlowDef{}
	for i := range defs {
		def, f := &defs[i], &defs[i].Flow
		same := def.Agent == last.Agent && def.Site == last.Site && f.Src == last.Flow.Src
		marked := f.Class != 0 || f.Label != 0
		e.uint(e.refStep(def.Ref))
		e.bytes(flag(def.Loose, flowLoose)|flag(same, flowSameOrigin)|flag(marked, flowClassAndLabel)|flag(f.Size != 0, flowSized), byte(f.Proto))
		if !same {
			e.string(def.Agent)
			e.string(def.Site)
			e.addr(f.Src)
		}
		e.addr(f.Dst)
		e.uint16(f.SrcPort)
		e.uint16(f.DstPort)
		if marked {
			e.bytes(f.Class)
			e.uint(uint64(f.Label))
		}
		if f.Size != 0 {
			e.uint16(f.Size)
		}
		last = def
	}
}

func (e *encoder) traces(traces []Trace) {
	hops := 0
	for i := range traces {
		hops += len(traces[i].Hops)
	}
	e.count(len(traces))
	e.count(hops)
	for i := range traces {
		t := &traces[i]
		e.uint(e.refStep(t.Flow)<<1 | uint64(flag(t.Reached, 1)))
		e.time(t.Time)
		e.count(len(t.Hops))
		for j := range t.Hops {
			e.hop(&t.Hops[j])
		}
	}
}

func (e *encoder) hop(h *Hop) {
	e.bytes(h.TTL, byte(h.Flags)&hopFlagMask|flag(h.ReplyTTL != 0, hopHasReplyTTL)|
		flag(h.Addr.IsValid(), hopHasAddr)|flag(h.RTT != 0, hopHasRTT))
	if h.ReplyTTL != 0 {
		e.bytes(h.ReplyTTL)
	}
	if h.Addr.IsValid() {
		e.addr(h.Addr)
	}
	if h.RTT != 0 {
		e.rtt(h.RTT)
	}
}

func (e *encoder) probes(records []Probes) {
	replies := 0
	for i := range records {
		replies += len(records[i].RTTs)
	}
	e.count(len(records))
	e.count(replies)
	for i := range records {
		p := &records[i]
		shape := shapeOf(p)
		e.uint(e.refStep(p.Flow)<<shapeBits | shape)
		e.time(p.Time)
		if shape == shapeGeneral {
			split := p.TTL == 0 && p.LostOut|p.LostBack != 0
			e.uint(uint64(p.Sent)<<2 | uint64(flag(p.TTL != 0 || split, 2)|flag(p.OneWay, 1)))
			e.count(len(p.RTTs))
			if p.TTL != 0 {
				e.bytes(p.TTL)
			} else if split {
				e.bytes(0, p.LostOut, p.LostBack)
			}
			if p.OneWay {
				e.uint(uint64(p.Arrived))
			}
		}
		for _, rtt := range p.RTTs {
			e.rtt(rtt)
		}
	}
}

func shapeOf(p *Probes) uint64 {
	switch {
	case p.Sent != 1 || p.TTL|p.LostOut|p.LostBack != 0:
		return shapeGeneral
	case !p.OneWay && len(p.RTTs) == 1:
		return shapeAnswered
	case !p.OneWay && len(p.RTTs) == 0:
		return shapeLost
	case p.OneWay && len(p.RTTs) == 1 && p.Arrived == 1:
		return shapeAnsweredOneWay
	}
	return shapeGeneral
}
