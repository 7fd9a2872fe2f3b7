package recording

import (
	"cmp"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math"
	"net/netip"
	"strconv"
	"strings"

	"hopscope/internal/model/evidence"
)

type mtrOutput struct {
	Report struct {
		Run struct {
			Src   string     `json:"src"`
			Dst   string     `json:"dst"`
			Tests *mtrNumber `json:"tests"`
		} `json:"mtr"`
		Hubs []mtrColumns `json:"hubs"`
	} `json:"report"`
}

// mtrColumns is a hub as written. The user picks its columns, so any may be missing.
type mtrColumns struct {
	TTL                          mtrNumber  `json:"count"`
	Host                         string     `json:"host"`
	LossPercent                  *mtrNumber `json:"Loss%"`
	Snt, Rcv, Drop               *mtrNumber
	Avg, Gmean, Last, Best, Wrst *mtrNumber
}

// mtrHub is what is read of a hub. A report's flow is a checksum of these, so their order and types must stay.
type mtrHub struct {
	TTL                        mtrNumber
	Host                       string
	LossPercent, Sent, MeanRTT mtrNumber
}

func (c *mtrColumns) rtt() *mtrNumber { return cmp.Or(c.Avg, c.Gmean, c.Last, c.Best, c.Wrst) }

// hub works out the counts from whichever columns there are. Sent is 0 if they do not tell.
func (c *mtrColumns) hub(tests *mtrNumber) mtrHub {
	hub, sent := mtrHub{TTL: c.TTL, Host: c.Host, MeanRTT: *cmp.Or(c.rtt(), new(mtrNumber))}, c.Snt
	if sent == nil && c.Rcv != nil && c.Drop != nil {
		sent = new(*c.Rcv + *c.Drop)
	}
	switch sent = cmp.Or(sent, tests); {
	case sent == nil || *sent == 0:
	case c.LossPercent != nil:
		hub.Sent, hub.LossPercent = *sent, *c.LossPercent
	case c.Rcv != nil:
		hub.Sent, hub.LossPercent = *sent, 100*(*sent-*c.Rcv) / *sent
	case c.Drop != nil:
		hub.Sent, hub.LossPercent = *sent, 100**c.Drop / *sent
	}
	return hub
}

// mtrNumber is a number that older versions write as a string.
type mtrNumber float64

func (n *mtrNumber) UnmarshalJSON(text []byte) error {
	var number json.Number
	if err := json.Unmarshal(text, &number); err != nil {
		return fmt.Errorf("a hub has %.40s in place of a number", text)
	}
	value, err := strconv.ParseFloat(cmp.Or(string(number), "0"), 64)
	*n = mtrNumber(value)
	return err
}

// addr reads "192.0.2.1", or "name (192.0.2.1)".
func (h *mtrHub) addr() netip.Addr {
	return addrOf(strings.Trim(h.Host[strings.LastIndexByte(h.Host, ' ')+1:], "()"))
}

// mtr changes its flow with each packet, and its report has no time and no source address.
func (p *parser) mtr(text []byte) error {
	var output mtrOutput
	if err := decode(text, &output); err != nil {
		return err
	}
	run, hubs := output.Report.Run, make([]mtrHub, len(output.Report.Hubs))
	for i := range hubs {
		hubs[i] = output.Report.Hubs[i].hub(run.Tests)
	}
	hops := path{}
	var anyAddr netip.Addr
	for i, hub := range hubs {
		if hub.TTL < 1 || hub.TTL > math.MaxUint8 || hub.Sent < 0 || hub.Sent > evidence.MaxSent || hub.LossPercent < 0 || hub.LossPercent > 100 {
			return fmt.Errorf("hub %d: count must be 1 to 255, Snt at most %d, and the loss 0 to 100%%", i+1, evidence.MaxSent)
		}
		if !hub.addr().IsValid() && hub.Host != "???" {
			p.skip("hop name with no address; run mtr with -n or -b")
		}
		anyAddr = cmp.Or(hub.addr(), anyAddr)
		hops.add(evidence.Hop{TTL: uint8(hub.TTL), Addr: hub.addr(), RTT: fromMs(float64(hub.MeanRTT))})
	}
	name, dst := "mtr-"+run.Src, cmp.Or(addrOf(run.Dst), unknownAddr(anyAddr))
	def := evidence.FlowDef{Agent: name, Site: name, Loose: true, Flow: evidence.Flow{Src: unknownAddr(dst), Dst: dst, Proto: evidence.ICMP}}
	// With no time to tell two reports apart, each gets a flow of its own.
	id := crc32.ChecksumIEEE(fmt.Append(nil, hubs))
	def.Flow.SrcPort, def.Flow.DstPort = uint16(id>>16), uint16(id)
	p.addPath(def, hops, noTime)
	for i, hub := range hubs {
		sent := math.Floor(float64(hub.Sent))
		if sent == 0 {
			p.skip("hop with no count of its loss; run mtr with -o LSA")
			continue
		}
		replies := uint32(math.Round(sent * float64(100-hub.LossPercent) / 100))
		probes := evidence.Probes{Time: noTime, TTL: uint8(hub.TTL), Sent: uint32(sent)}
		if err := p.addTotals(def, probes, replies, rttTotals{Avg: (*float64)(output.Report.Hubs[i].rtt())}); err != nil {
			return err
		}
	}
	return nil
}
