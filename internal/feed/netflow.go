package feed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"

	"github.com/gopacket/gopacket/layers"
	"github.com/netsampler/goflow2/v2/decoders/netflow"
	"github.com/netsampler/goflow2/v2/decoders/netflowlegacy"
	"golang.org/x/crypto/cryptobyte"
)

// goflow2 takes what it can of a datagram that is cut short, so lengths are checked here first.

func appendNetFlow5(records []record, datagram []byte) ([]record, error) {
	const header, each, rateBits = 24, 48, 1<<14 - 1
	if len(datagram) < header || len(datagram) != header+each*int(binary.BigEndian.Uint16(datagram[2:])) {
		return nil, errLengths
	}
	var p netflowlegacy.PacketNetFlowV5
	err := netflowlegacy.DecodeMessageVersion(bytes.NewBuffer(datagram), &p)
	for _, r := range p.Records {
		dst := netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, uint32(r.DstAddr))))
		records = append(records, record{dst: dst, bits: int(r.DstMask), asn: uint32(r.DstAS), bytes: float64(r.DOctets), rate: float64(p.SamplingInterval & rateBits)})
	}
	return records, err
}

// appendRecords reads NetFlow 9 or IPFIX. With netflow.ErrorTemplateNotFound, it has the records of the other sets.
func (p process) appendRecords(records []record, version uint16, datagram []byte) ([]record, error) {
	datagram, whole := trimSets(version, datagram)
	if !whole {
		return nil, errLengths
	}
	var v9 netflow.NFv9Packet
	var ipfix netflow.IPFIXPacket
	untemplated := netflow.DecodeMessageVersion(bytes.NewBuffer(datagram), p, &v9, &ipfix)
	if untemplated != nil && !errors.Is(untemplated, netflow.ErrorTemplateNotFound) {
		return nil, untemplated
	}
	sets, domain := slices.Concat(v9.FlowSets, ipfix.FlowSets), cmp.Or(v9.SourceId, ipfix.ObservationDomainId)
	for _, set := range only[netflow.OptionsDataFlowSet](sets) {
		for _, options := range set.Records {
			// NetFlow 9 numbers its scopes apart from its fields.
			if version == versionIPFIX {
				options.OptionsValues = append(options.OptionsValues, options.ScopesValues...)
			}
			f, err := readFields(options.OptionsValues)
			if err != nil {
				return nil, err
			}
			p.noteRate(domain, f.sampler, f.rate())
		}
	}
	for _, set := range only[netflow.DataFlowSet](sets) {
		for _, flow := range set.Records {
			f, err := readFields(flow.Values)
			if err != nil {
				return nil, err
			}
			bytes := cmp.Or(f.octets, f.postOctets, f.initiatorOctets, f.frameOctets, f.totalOctets)
			rate := cmp.Or(f.rate(), p.rateOf(domain, f.sampler))
			records = append(records, record{dst: f.dst, bits: int(f.bits), asn: uint32(f.asn), bytes: float64(bytes), rate: rate})
		}
	}
	return records, untemplated
}

// trimSets drops the zeros that some routers put after the last set, and reports whether the lengths add up.
func trimSets(version uint16, datagram []byte) (_ []byte, whole bool) {
	const header9, headerIPFIX, setHeader = 20, 16, 4
	sets, header := cryptobyte.String(datagram), header9
	if version == versionIPFIX {
		header = headerIPFIX
	}
	if !sets.Skip(header) || version == versionIPFIX && int(binary.BigEndian.Uint16(datagram[2:])) != len(datagram) {
		return nil, false
	}
	for !sets.Empty() {
		// Fewer zeros than a set's header may be the start of one that was cut, unless they fill a word.
		padding := (len(sets) >= setHeader || len(datagram)%4 == 0) && len(bytes.Trim(sets, "\x00")) == 0
		if version == version9 && padding {
			return datagram[:len(datagram)-len(sets)], true
		}
		var length uint16
		if !sets.Skip(2) || !sets.ReadUint16(&length) || length < setHeader || !sets.Skip(int(length)-setHeader) {
			return nil, false
		}
	}
	return datagram, true
}

// fields are what a record says of its destination, its bytes and its sampling. NetFlow 9 and IPFIX number them alike.
type fields struct {
	dst       netip.Addr
	bits, asn uint64

	octets, postOctets, initiatorOctets, frameOctets, totalOctets uint64

	sampler, oneIn uint64
	// A sampler takes a run of packets and skips another (RFC 5477), or draws some from a population.
	taken, skipped, drawn, population uint64
}

func (f *fields) rate() float64 {
	switch {
	case f.taken > 0 && f.skipped == 0:
		// Some routers give the whole interval here, and no space.
		return float64(f.taken)
	case f.taken > 0:
		return float64(f.taken+f.skipped) / float64(f.taken)
	case f.drawn > 0:
		return float64(f.population) / float64(f.drawn)
	}
	return float64(f.oneIn)
}

var errWideNumber = errors.New("a number has over 8 bytes")

// readFields lets no zero replace a value, since a template for both IP versions or both directions has zeros for the other.
func readFields(values []netflow.DataField) (f fields, _ error) {
	for _, v := range values {
		data, _ := v.Value.([]byte)
		if v.PenProvided {
			continue
		}
		if dst, _ := netip.AddrFromSlice(destinationOf(v.Type, data)); dst.IsValid() && !dst.IsUnspecified() {
			f.dst = dst.Unmap()
		}
		number := f.number(v.Type)
		if number == nil {
			continue
		}
		var wide [8]byte
		if len(data) > len(wide) {
			return f, errWideNumber
		}
		copy(wide[len(wide)-len(data):], data)
		*number = cmp.Or(*number, binary.BigEndian.Uint64(wide[:]))
	}
	return f, nil
}

func destinationOf(element uint16, data []byte) []byte {
	switch element {
	case netflow.IPFIX_FIELD_destinationIPv4Address, netflow.IPFIX_FIELD_destinationIPv6Address:
		return data
	case netflow.IPFIX_FIELD_dataLinkFrameSection:
		return destinationIn(data, layers.LayerTypeEthernet)
	}
	return nil
}

// number returns where an information element is kept, or nil.
func (f *fields) number(element uint16) *uint64 {
	switch element {
	case netflow.IPFIX_FIELD_destinationIPv4PrefixLength, netflow.IPFIX_FIELD_destinationIPv6PrefixLength:
		return &f.bits
	case netflow.IPFIX_FIELD_bgpDestinationAsNumber:
		return &f.asn
	case netflow.IPFIX_FIELD_octetDeltaCount:
		return &f.octets
	case netflow.IPFIX_FIELD_postOctetDeltaCount:
		return &f.postOctets
	case netflow.IPFIX_FIELD_initiatorOctets:
		return &f.initiatorOctets
	case netflow.IPFIX_FIELD_dataLinkFrameSize, netflow.IPFIX_FIELD_layer2OctetDeltaCount:
		return &f.frameOctets
	case netflow.IPFIX_FIELD_octetTotalCount:
		return &f.totalOctets
	case netflow.IPFIX_FIELD_samplerId, netflow.IPFIX_FIELD_selectorId:
		return &f.sampler
	case netflow.IPFIX_FIELD_samplingInterval, netflow.IPFIX_FIELD_samplerRandomInterval:
		return &f.oneIn
	case netflow.IPFIX_FIELD_samplingPacketInterval:
		return &f.taken
	case netflow.IPFIX_FIELD_samplingPacketSpace:
		return &f.skipped
	case netflow.IPFIX_FIELD_samplingSize:
		return &f.drawn
	case netflow.IPFIX_FIELD_samplingPopulation:
		return &f.population
	}
	return nil
}
