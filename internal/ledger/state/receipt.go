package state

import (
	"encoding/binary"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// Receipt is what the node that took an agent's batch learnt about it. It goes
// in the log before the batch, so that applying needs no decoding.
type Receipt struct {
	ID evidence.BatchID
	// Site is empty if neither the batch nor its credential says.
	Site string
	// Credential is the id of an agent's credential that names no site, and so must keep to its first.
	Credential string
	Results    uint64
	// Newest is the time of the newest result and Sent that of the request, on
	// the agent's clock. Either may be 0 for none.
	Newest, Sent clock.Time
	// The request left between NotBefore, unless that is 0, and Received. Both are cluster times.
	NotBefore, Received clock.Time
	// Growth is what the node had not seen before.
	Growth Growth
	// Version is the agent's. It is logged only with NewVersion, since it seldom changes.
	Version    string
	NewVersion bool
	// Impaired is why the agent cannot measure.
	Impaired evidence.Impairment

	Backlog bool
	// Current means that the sender claims to be the running incarnation.
	Current bool
	// Held means that the node had stalled, so the request may have waited for any time.
	Held bool
	// Targets means that the batch probes more than other agents.
	Targets bool
	// Introduces means that the batch has a hello, or defines the flow that it first probes.
	Introduces bool
	// Salvaged means that another history had counted it.
	Salvaged bool
}

// NewReceipt describes a decoded batch that arrived at the given cluster time.
func NewReceipt(b *evidence.Batch, from api.Sender, now clock.Time) Receipt {
	r := Receipt{
		ID: b.ID, Site: b.Site(), Results: b.Results(), Sent: from.Clock, NotBefore: from.NotBefore, Received: now,
		Backlog: from.Backlog, Current: from.Have != nil && !from.Backlog, Targets: probesTargets(b), Impaired: b.Impaired, Version: from.Version,
		Introduces: b.Hello != nil || len(b.Probes) > 0 &&
			slices.ContainsFunc(b.Flows, func(def evidence.FlowDef) bool { return def.Ref == b.Probes[0].Flow }),
	}
	eachResult(b, func(_ evidence.Ref, at clock.Time) { r.Newest = max(r.Newest, at) })
	return r
}

func probesTargets(b *evidence.Batch) bool {
	return slices.ContainsFunc(b.Probes, func(p evidence.Probes) bool { return p.TTL == 0 && !p.OneWay })
}

func eachResult(b *evidence.Batch, visit func(evidence.Ref, clock.Time)) {
	for i := range b.Probes {
		visit(b.Probes[i].Flow, b.Probes[i].Time)
	}
	for i := range b.Traces {
		visit(b.Traces[i].Flow, b.Traces[i].Time)
	}
}

// impairedShift puts Impaired above the flags, where earlier entries have 0.
const impairedShift = 8

// flags are in the order of their bits in an entry.
func (r *Receipt) flags() [7]*bool {
	return [...]*bool{&r.Backlog, &r.Current, &r.Held, &r.Targets, &r.Introduces, &r.Salvaged, &r.NewVersion}
}

// BatchEntry saves an agent's batch, which must have passed evidence.Decode.
func BatchEntry(ticket Ticket, r Receipt, encoded []byte) []byte {
	flags := int64(r.Impaired) << impairedShift
	for bit, set := range r.flags() {
		if *set {
			flags |= 1 << bit
		}
	}
	const numbersSize = 96
	entry := newEntry(kindBatch, ticket, len(r.ID.Agent)+len(r.Site)+len(r.Credential)+numbersSize+len(encoded))
	entry = appendText(appendText(entry, r.ID.Agent), r.Site)
	entry = appendNumbers(entry, flags, int64(r.ID.Incarnation), int64(r.ID.Seq), int64(r.Results),
		int64(r.Received), int64(r.Received-r.Sent), int64(r.Received-r.Newest))
	entry = appendNumbers(appendText(entry, r.Credential), int64(r.Received-r.NotBefore), int64(r.Growth.Flows), int64(r.Growth.Links))
	if r.NewVersion {
		entry = appendText(entry, r.Version)
	}
	return append(binary.LittleEndian.AppendUint64(entry, digestOfBatch(encoded)), encoded...)
}

// receiptHead reads the part that every version of the entry has.
func (in *entryReader) receiptHead() (r Receipt) {
	r.ID.Agent, r.Site = in.text(), in.text()
	flags := in.Varint()
	r.Impaired = evidence.Impairment(flags >> impairedShift)
	for bit, set := range r.flags() {
		*set = flags&(1<<bit) != 0
	}
	r.ID.Incarnation, r.ID.Seq, r.Results = uint64(in.Varint()), uint64(in.Varint()), uint64(in.Varint())
	r.Received = clock.Time(in.Varint())
	r.Sent = r.Received - clock.Time(in.Varint())
	r.Newest = r.Received - clock.Time(in.Varint())
	return r
}

func (in *entryReader) receipt() (r Receipt, digest uint64) {
	r = in.receiptHead()
	r.Credential = in.text()
	r.NotBefore = r.Received - clock.Time(in.Varint())
	r.Growth = Growth{Flows: int(in.Varint()), Links: int(in.Varint())}
	if r.NewVersion {
		r.Version = in.text()
	}
	return r, in.Uint64()
}
