package feed

import (
	"bytes"
	"net/netip"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/netsampler/goflow2/v2/decoders/sflow"
	"golang.org/x/crypto/cryptobyte"
)

// goflow2 gives up a whole datagram for one part that it does not know, and sizes slices by the counts that it finds.
// So the lists are walked here, and it decodes only the records that are needed.

func appendSFlow(records []record, datagram cryptobyte.String) ([]record, error) {
	const sFlow5, ipv6Agent, agentAndUptime = 5, 2, 12
	var version, family uint32
	whole := datagram.ReadUint32(&version) && version == sFlow5 && datagram.ReadUint32(&family) && datagram.Skip(4+agentAndUptime)
	if family == ipv6Agent {
		whole = whole && datagram.Skip(16-4)
	}
	whole = whole && walkList(datagram, func(format uint32, sample cryptobyte.String) bool {
		// These count the bytes before a sample's rate, and from there to its records.
		beforeRate, afterRate := 8, 16
		switch format {
		case sflow.SAMPLE_FORMAT_FLOW:
		case sflow.SAMPLE_FORMAT_EXPANDED_FLOW:
			beforeRate, afterRate = 12, 24
		default:
			return true
		}
		var rate uint32
		var r record
		sound := sample.Skip(beforeRate) && sample.ReadUint32(&rate) && sample.Skip(afterRate) && walkList(sample, r.addSFlow)
		r.rate = float64(rate)
		records = append(records, r)
		return sound
	})
	if !whole {
		return nil, errLengths
	}
	return records, nil
}

// walkList takes a count, and then as many items of a format, a length and a body.
func walkList(list cryptobyte.String, take func(format uint32, body cryptobyte.String) bool) bool {
	var count uint32
	if !list.ReadUint32(&count) {
		return false
	}
	for range count {
		var format, length uint32
		var body []byte
		whole := list.ReadUint32(&format) && list.ReadUint32(&length) && list.ReadBytes(&body, int(length))
		if !whole || !take(format, body) {
			return false
		}
	}
	return true
}

// sampledLayers are sFlow's numbers for what a sampled header starts with.
var sampledLayers = map[uint32]gopacket.LayerType{1: layers.LayerTypeEthernet, 11: layers.LayerTypeIPv4, 12: layers.LayerTypeIPv6, 13: layers.LayerTypeMPLS}

// addSFlow takes what one of a sample's records says. One that does not decode says nothing.
func (r *record) addSFlow(format uint32, body cryptobyte.String) bool {
	switch format {
	case sflow.FLOW_TYPE_RAW, sflow.FLOW_TYPE_IPV4, sflow.FLOW_TYPE_IPV6, sflow.FLOW_TYPE_EXT_ROUTER:
	default:
		return true
	}
	decoded, _ := sflow.DecodeFlowRecord(&sflow.RecordHeader{DataFormat: format}, bytes.NewBuffer(body))
	switch data := decoded.Data.(type) {
	case sflow.SampledHeader:
		if first, known := sampledLayers[data.Protocol]; known {
			r.aim(destinationIn(data.HeaderData, first), data.FrameLength)
		}
	case sflow.SampledIPv4:
		r.aim(data.DstIP, data.Length)
	case sflow.SampledIPv6:
		r.aim(data.DstIP, data.Length)
	case sflow.ExtendedRouter:
		r.bits = int(data.DstMaskLen)
	}
	return true
}

func (r *record) aim(dst []byte, size uint32) {
	if addr, valid := netip.AddrFromSlice(dst); valid {
		r.dst, r.bytes = addr.Unmap(), float64(size)
	}
}

// destinationIn returns that of the outermost IP header behind any tags and labels, or nil.
func destinationIn(header []byte, first gopacket.LayerType) []byte {
	ip := gopacket.NewPacket(header, first, gopacket.DecodeOptions{Lazy: true, NoCopy: true}).NetworkLayer()
	if ip == nil {
		return nil
	}
	return ip.NetworkFlow().Dst().Raw()
}
