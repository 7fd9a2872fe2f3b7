package feed

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/netsampler/goflow2/v2/decoders/netflow"
	"github.com/netsampler/goflow2/v2/decoders/netflowlegacy"
	"github.com/netsampler/goflow2/v2/decoders/sflow"
	"github.com/netsampler/goflow2/v2/producer"
	protoproducer "github.com/netsampler/goflow2/v2/producer/proto"
)

// socketBytes hold a second of 100,000 records, if net.core.rmem_max allows.
const socketBytes = 16 << 20

// collector decodes routers' flow records, on one goroutine.
type collector struct {
	exporters map[netip.Addr]*exporter
	producer  producer.ProducerInterface
	sampling  uint32
	traffic   *traffic
	metrics   *metrics
	records   []record
}

type exporter struct {
	site      string
	templates templates
}

func newCollector(routers Routers, sampling uint32, t *traffic, m *metrics) *collector {
	// Neither fails with no mappings.
	config, _ := (&protoproducer.ProducerConfig{SamplingRateFallback: true}).Compile()
	p, _ := protoproducer.CreateProtoProducer(config, protoproducer.CreateSamplingSystem)
	c := &collector{exporters: map[netip.Addr]*exporter{}, producer: p, sampling: sampling, traffic: t, metrics: m}
	for router, site := range routers {
		c.exporters[router] = &exporter{site, templates{NetFlowTemplateSystem: netflow.CreateTemplateSystem()}}
	}
	return c
}

func (c *collector) serve(ctx context.Context, conn *net.UDPConn) error {
	defer conn.Close()
	context.AfterFunc(ctx, func() { conn.Close() })
	_ = conn.SetReadBuffer(socketBytes) // With less, a pause loses samples evenly.
	datagram := make([]byte, 1<<16)
	for {
		size, from, err := conn.ReadFromUDPAddrPort(datagram)
		if err != nil {
			return unlessEnded(ctx, err)
		}
		c.take(plain(from.Addr()), datagram[:size:size])
	}
}

// take counts all of a datagram's records, or none.
func (c *collector) take(router netip.Addr, datagram []byte) {
	e := c.exporters[router]
	if e == nil {
		c.metrics.stranger(protocolFlows, router)
		return
	}
	switch err := c.decode(router, e, datagram); {
	case errors.Is(err, netflow.ErrorTemplateNotFound):
		c.metrics.untemplated.Inc()
	case err != nil:
		c.metrics.malformed(protocolFlows, router, err)
	default:
		c.metrics.of[router].heard(protocolFlows)
		c.traffic.add(e.site, c.records)
	}
}

func (c *collector) decode(router netip.Addr, e *exporter, datagram []byte) (err error) {
	// goflow2 expects its caller to do this: some of its parsers index past a short field.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("it does not decode: %v", cause)
		}
	}()
	packet, err := e.unpack(datagram)
	if err != nil {
		return err
	}
	messages, err := c.producer.Produce(packet, &producer.ProduceArgs{Src: netip.AddrPortFrom(router, 0)})
	defer c.producer.Commit(messages)
	c.records = c.records[:0]
	for _, message := range messages {
		m := message.(*protoproducer.ProtoProducerMessage)
		dst, _ := netip.AddrFromSlice(m.DstAddr)
		rate := cmp.Or(m.SamplingRate, uint64(c.sampling))
		c.records = append(c.records, record{dst.Unmap(), int(m.DstNet), float64(m.Bytes) * float64(rate)})
	}
	return err
}

func (e *exporter) unpack(datagram []byte) (packet any, _ error) {
	version, err := frame(datagram)
	if err != nil {
		return nil, err
	}
	payload := bytes.NewBuffer(datagram)
	switch version {
	case versionSFlow:
		p := new(sflow.Packet)
		return p, sflow.DecodeMessageVersion(payload, p)
	case version5:
		p := new(netflowlegacy.PacketNetFlowV5)
		return p, netflowlegacy.DecodeMessageVersion(payload, p)
	case version9:
		p := new(netflow.NFv9Packet)
		return p, netflow.DecodeMessageVersion(payload, &e.templates, p, nil)
	default:
		p := new(netflow.IPFIXPacket)
		return p, netflow.DecodeMessageVersion(payload, &e.templates, nil, p)
	}
}
