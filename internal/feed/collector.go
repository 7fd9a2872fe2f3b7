package feed

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/netsampler/goflow2/v2/decoders/netflow"
)

// socketBytes hold a second of 100,000 records, if net.core.rmem_max allows.
const socketBytes = 16 << 20

// These are a datagram's first two bytes. sFlow's version has four.
const (
	versionSFlow = 0
	version5     = 5
	version9     = 9
	versionIPFIX = 10
)

var errLengths = errors.New("the datagram is cut short, or its lengths do not add up")

// collector decodes routers' flow records, on one goroutine.
type collector struct {
	exporters map[netip.Addr]*exporter
	sampling  uint32
	traffic   *traffic
	metrics   *metrics
	records   []record
}

func newCollector(routers Routers, sampling uint32, t *traffic, m *metrics) *collector {
	c := &collector{exporters: map[netip.Addr]*exporter{}, sampling: sampling, traffic: t, metrics: m}
	for router, site := range routers {
		c.exporters[router] = &exporter{site: site, templates: map[stated]any{}, rates: map[stated]float64{}}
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
		c.take(plain(from.Addr()), from.Port(), datagram[:size:size])
	}
}

// take counts nothing of a damaged datagram. In a sound one, a part that is not understood costs only itself.
func (c *collector) take(router netip.Addr, port uint16, datagram []byte) {
	e := c.exporters[router]
	if e == nil {
		c.metrics.stranger(protocolFlows, router)
		return
	}
	err := c.decode(e, port, datagram)
	if errors.Is(err, netflow.ErrorTemplateNotFound) {
		c.metrics.untemplated.Inc()
	} else if err != nil {
		c.metrics.malformed(protocolFlows, router, err)
		return
	}
	for i := range c.records {
		r := &c.records[i]
		r.bytes *= cmp.Or(r.rate, float64(c.sampling))
	}
	c.metrics.of[router].heard(protocolFlows)
	if outcomes := c.traffic.add(e.site, c.records); len(c.records) > 0 && outcomes[unusable] == len(c.records) {
		c.metrics.useless(router)
	}
}

func (c *collector) decode(e *exporter, port uint16, datagram []byte) (err error) {
	// goflow2 expects its caller to do this: some of its parsers index past a short field.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("it does not decode: %v", cause)
		}
	}()
	if len(datagram) < 2 {
		return errLengths
	}
	switch version := binary.BigEndian.Uint16(datagram); version {
	case versionSFlow:
		c.records, err = appendSFlow(c.records[:0], datagram)
	case version5:
		c.records, err = appendNetFlow5(c.records[:0], datagram)
	case version9, versionIPFIX:
		c.records, err = process{exporter: e, port: port}.appendRecords(c.records[:0], version, datagram)
	default:
		err = errors.New("it is not sFlow 5, NetFlow 5 or 9, or IPFIX")
	}
	return err
}
