package evidence

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/base/fields"
	"hopscope/internal/model/clock"
)

// Decode replaces b with the batch in data, and validates it. It keeps no
// reference to data. It reuses b's memory, so nothing that b held may still be
// in use, and a decoded record's Hops and RTTs must not be appended to.
// After an error b holds nothing meaningful.
func Decode(data []byte, b *Batch) error {
	if len(data) > MaxBatchSize {
		return fmt.Errorf("bad batch: it has %d bytes; the limit is %d", len(data), MaxBatchSize)
	}
	d := decoder{Reader: fields.NewReader(data)}
	d.batch(b)
	err := d.End()
	if err == nil {
		err = b.Validate()
	}
	if err != nil {
		return fmt.Errorf("bad batch: %w", err)
	}
	return nil
}

// DecodeFlows is Decode for a batch that has passed it before, and gives only its ID, Hello and Flows.
func DecodeFlows(data []byte, b *Batch) error {
	d := decoder{Reader: fields.NewReader(data)}
	d.head(b)
	return d.Err()
}

type decoder struct {
	fields.Reader
	lastRef  Ref
	lastTick int64
}

func (d *decoder) uint32() uint32 { return uint32(min(d.Uvarint(), math.MaxUint32)) }

// count reads a list's length. Every item takes a byte or more, so a short
// batch cannot ask for much memory.
func (d *decoder) count() int {
	return d.UpTo(min(MaxRecords, len(d.Rest())), "a list's length")
}

// name returns old, and so allocates nothing, if the name has not changed.
func (d *decoder) name(old string) string {
	if text := d.Take(d.UpTo(MaxName, "a name's length")); string(text) != old {
		return string(text)
	}
	return old
}

func (d *decoder) ref(step uint64) Ref {
	d.lastRef += refStep(step)
	return d.lastRef
}

func refStep(zigzag uint64) Ref { return Ref(zigzag>>1) ^ -Ref(zigzag&1) }

const maxTick = uint64(MaxTime) / uint64(TimeStep)

func (d *decoder) time() clock.Time {
	d.lastTick += d.Varint()
	if uint64(d.lastTick) >= maxTick {
		d.Fail(errTime)
	}
	return clock.Time(d.lastTick * int64(TimeStep))
}

func (d *decoder) rtt() time.Duration { return rttOf(d.Uint16()) }

func rttOf(packed uint16) time.Duration {
	code := int64(packed)
	shift := max(code>>mantissaBits-1, 0)
	return time.Duration((code-shift<<mantissaBits)<<shift) * time.Microsecond
}

func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

// head reads up to the end of the flows, and returns the batch's flags.
func (d *decoder) head(b *Batch) byte {
	version := d.Byte()
	if version < firstVersion || version > formatVersion {
		d.Fail(fmt.Errorf("its format is version %d, but this program reads versions %d to %d", version, firstVersion, formatVersion))
	}
	flags := d.Byte()
	if version < formatVersion && flags&(batchLending|batchLoans) != 0 || flags&batchHello == 0 && flags&(batchWeights|batchPins|batchLending) != 0 {
		d.Fail(fmt.Errorf("unknown flags %#x", flags))
	}
	b.Recorded = flags&batchRecorded != 0
	b.ID = BatchID{Agent: d.name(b.ID.Agent), Incarnation: d.Uint64(), Seq: d.Uvarint()}
	b.Hello = nil
	if flags&batchHello != 0 {
		if b.Hello = d.hello(); flags&batchWeights != 0 {
			b.Hello.Weights = d.weights()
		}
		b.Hello.Pins = flags&batchPins != 0
		if version >= shunsVersion {
			b.Hello.Shuns = d.addrs()
		}
		if flags&batchLending != 0 {
			b.Hello.Listens, b.Hello.Borrows = d.Byte() != 0, d.prefixes()
		}
	}
	d.flows(b, version)
	return flags
}

func (d *decoder) batch(b *Batch) {
	flags := d.head(b)
	d.traces(b)
	d.probes(b)
	b.Asks = resize(b.Asks, d.count())
	for i := range b.Asks {
		b.Asks[i] = Ask{Addr: d.Addr(), Asked: d.uint32(), Answered: d.uint32()}
	}
	b.Retired = resize(b.Retired, d.count())
	for i := range b.Retired {
		b.Retired[i] = d.ref(d.Uvarint())
	}
	if b.AliasTests = nil; flags&batchAliasTests != 0 {
		b.AliasTests = d.aliasTests()
	}
	if b.Impaired = 0; flags&batchImpaired != 0 {
		b.Impaired = Impairment(d.Byte())
	}
	if b.Loans = nil; flags&batchLoans != 0 {
		b.Loans = d.loans()
	}
}

func (d *decoder) addrs() (addrs []netip.Addr) {
	for range d.count() {
		addrs = append(addrs, d.Addr())
	}
	return addrs
}

func (d *decoder) hello() *Hello {
	h := &Hello{Site: d.name(""), Addrs: d.addrs()}
	h.Rate = d.Float()
	h.ReflectPort = d.Uint16()
	return h
}

func (d *decoder) weights() (weights []Weight) {
	for range d.count() {
		weights = append(weights, Weight{Prefix: netip.PrefixFrom(d.Addr(), int(d.Byte())), Share: d.Float()})
	}
	return weights
}

func (d *decoder) flows(b *Batch, version byte) {
	n := d.count()
	if err := overLimit("flows", n, MaxBatchFlows); err != nil && !b.Recorded {
		d.Fail(err)
		n = 0
	}
	b.Flows = resize(b.Flows, n)
	var def FlowDef
	for i := range b.Flows {
		f := &def.Flow
		def.Ref = d.ref(d.Uvarint())
		flags := d.Byte()
		def.Loose = flags&flowLoose != 0
		f.Proto = Proto(d.Byte())
		if flags&flowSameOrigin == 0 {
			def.Agent, def.Site, f.Src = d.name(b.Flows[i].Agent), d.name(b.Flows[i].Site), d.Addr()
		}
		f.Dst, f.SrcPort, f.DstPort = d.Addr(), d.Uint16(), d.Uint16()
		f.Class, f.Label, f.Size = 0, 0, 0
		if flags&flowClassAndLabel != 0 {
			f.Class, f.Label = d.Byte(), d.uint32()
		}
		if flags&flowSized != 0 && version >= sizesVersion {
			f.Size = d.Uint16()
		}
		b.Flows[i] = def
	}
}

// All traces' hops share one array, and so do all records' RTTs. The first
// record's slice keeps the array's whole capacity, which is how the next
// Decode finds it again.
func (d *decoder) traces(b *Batch) {
	var hops []Hop
	if cap(b.Traces) > 0 {
		hops = b.Traces[:1][0].Hops
	}
	b.Traces = resize(b.Traces, d.count())
	hops = resize(hops, d.UpTo(min(4*MaxRecords, len(d.Rest())/2), "the number of hops"))
	for i := range b.Traces {
		t := &b.Traces[i]
		head := d.Uvarint()
		t.Flow, t.Reached, t.Time = d.ref(head>>1), head&1 != 0, d.time()
		n := d.UpTo(len(hops), "a trace's length")
		t.Hops, hops = hops[:n], hops[n:]
		for j := range t.Hops {
			t.Hops[j] = d.hop()
		}
	}
}

func (d *decoder) hop() Hop {
	h := Hop{TTL: d.Byte()}
	flags := d.Byte()
	h.Flags = HopFlags(flags & hopFlagMask)
	if flags&hopHasReplyTTL != 0 {
		h.ReplyTTL = d.Byte()
	}
	if flags&hopHasAddr != 0 {
		h.Addr = d.Addr()
	}
	if flags&hopHasRTT != 0 {
		h.RTT = d.rtt()
	}
	return h
}

func (d *decoder) probes(b *Batch) {
	var rtts []time.Duration
	if cap(b.Probes) > 0 {
		rtts = b.Probes[:1][0].RTTs
	}
	b.Probes = resize(b.Probes, d.count())
	rtts = resize(rtts, d.UpTo(len(d.Rest())/2, "the number of replies"))
	for i := 0; i < len(b.Probes); i++ {
		plain := d.answered(b.Probes[i:], rtts)
		if i, rtts = i+plain, rtts[plain:]; i == len(b.Probes) {
			return
		}
		p := &b.Probes[i]
		head := d.Uvarint()
		p.Flow, p.Time = d.ref(head>>shapeBits), d.time()
		n := d.outcome(head&(1<<shapeBits-1), p)
		if n > len(rtts) {
			d.Fail(errors.New("there are more replies than declared"))
			return
		}
		p.RTTs, rtts = rtts[:n], rtts[n:]
		packed := d.Take(2 * n)
		for j := range p.RTTs {
			p.RTTs[j] = rttOf(binary.LittleEndian.Uint16(packed[2*j:]))
		}
	}
}

// answered reads records for as long as they are of the usual kind: one probe,
// its reply, and short steps in ref and time. It returns how many it read.
func (d *decoder) answered(records []Probes, rtts []time.Duration) (n int) {
	data, at, ref, tick := d.Rest(), 0, d.lastRef, d.lastTick
	for ; n < min(len(records), len(rtts)) && at+8 <= len(data); n++ {
		word := binary.LittleEndian.Uint64(data[at:])
		head, headBits := shortUvarint(word)
		step, stepBits := shortUvarint(word >> headBits)
		next := tick + (int64(step>>1) ^ -int64(step&1))
		if head&(tooLong|1<<shapeBits-1) != shapeAnswered || step&tooLong != 0 || uint64(next) >= maxTick {
			break
		}
		ref, tick, at = ref+refStep(head>>shapeBits), next, at+int(headBits+stepBits)/8+2
		rtts[n] = rttOf(uint16(word >> (headBits + stepBits)))
		p := &records[n]
		p.Flow, p.Time, p.RTTs = ref, clock.Time(tick*int64(TimeStep)), rtts[n:n+1]
		p.Sent, p.Arrived, p.OneWay, p.TTL, p.LostOut, p.LostBack = 1, 0, false, 0, 0, 0
	}
	d.Take(at)
	d.lastRef, d.lastTick = ref, tick
	return n
}

// tooLong is set in what shortUvarint reads of a longer number.
const tooLong = 1 << 14

// shortUvarint reads a number of one or two bytes from the low end of a word, without a branch.
func shortUvarint(word uint64) (value, bits uint64) {
	more := word >> 7 & 1
	return word&0x7f | (word>>8&0xff<<7)&-more, 8 + 8*more
}

// outcome fills in p's counts, and returns how many RTTs follow.
func (d *decoder) outcome(shape uint64, p *Probes) int {
	p.Sent, p.Arrived, p.OneWay, p.TTL, p.LostOut, p.LostBack = 1, 0, false, 0, 0, 0
	switch shape {
	case shapeAnswered:
		return 1
	case shapeLost:
		return 0
	case shapeAnsweredOneWay:
		p.OneWay, p.Arrived = true, 1
		return 1
	}
	head := d.Uvarint()
	p.Sent, p.OneWay = uint32(min(head>>2, math.MaxUint32)), head&1 != 0
	replies := d.UpTo(MaxSent, "a record's number of replies")
	if head&2 != 0 {
		if p.TTL = d.Byte(); p.TTL == 0 {
			p.LostOut, p.LostBack = d.Byte(), d.Byte()
		}
	}
	if p.OneWay {
		p.Arrived = d.uint32()
	}
	return replies
}
