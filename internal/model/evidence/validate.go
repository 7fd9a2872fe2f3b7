package evidence

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"hopscope/internal/model/clock"
)

// Limits on evidence, whether it comes from an agent or a file.
const (
	// MaxBatchSize bounds an encoded batch, in bytes.
	MaxBatchSize = 4 << 20
	// MaxRecords bounds each list of a batch.
	MaxRecords = 1 << 18
	// MaxBatchFlows bounds the flows that a batch defines, and the weights in a hello.
	MaxBatchFlows = 1 << 15
	// MaxAgentFlows bounds the flows that the cluster holds for one agent.
	MaxAgentFlows = 100_000
	// MaxHops bounds an agent's traces.
	MaxHops = 64
	// MaxSent bounds the packets of one probes record.
	MaxSent = 1_000_000
	// MaxName bounds an agent's or a site's name, in bytes.
	MaxName = 255
	// MaxRTT is far beyond any network, so a longer one is a wrong unit.
	MaxRTT = time.Hour
	// MaxTime is the start of the year 2200.
	MaxTime = clock.Time(7_258_118_400 * time.Second)
)

const (
	// minSize is the length of an empty UDP datagram over IPv4.
	minSize  = 28
	maxLabel = 1<<20 - 1
)

// ErrLimit is the cause of an error for a batch that is sound but holds too much.
var ErrLimit = errors.New("over the limit")

func overLimit(what string, n, limit int) error {
	if n > limit {
		return fmt.Errorf("it has %d %s, which is %w of %d", n, what, ErrLimit, limit)
	}
	return nil
}

// Validate reports the first reason why the batch may not be counted.
func (b *Batch) Validate() error {
	if err := b.validateSender(); err != nil {
		return err
	}
	site := b.Site()
	for i := range b.Flows {
		if err := b.validateFlow(&b.Flows[i], site); err != nil {
			return fmt.Errorf("flow %d: %w", i+1, err)
		}
	}
	for i := range b.Traces {
		if err := b.validateTrace(&b.Traces[i]); err != nil {
			return fmt.Errorf("trace %d: %w", i+1, err)
		}
	}
	for i := range b.Probes {
		if err := b.Probes[i].Validate(); err != nil {
			return fmt.Errorf("probes record %d: %w", i+1, err)
		}
	}
	for i := range b.Asks {
		if !b.Asks[i].Addr.IsValid() {
			return fmt.Errorf("ask %d has no address", i+1)
		}
	}
	if b.Recorded {
		return cmp.Or(b.validateAliasTests(), b.validateLoans(), b.validateRefs())
	}
	return cmp.Or(b.validateAliasTests(), b.validateLoans())
}

func (b *Batch) validateSender() error {
	if b.Recorded {
		if b.ID != (BatchID{}) || b.Hello != nil || b.Impaired != 0 {
			return errors.New("a recorded batch may not speak as an agent")
		}
		return nil
	}
	if err := ValidateName("agent", b.ID.Agent); err != nil {
		return err
	}
	if b.ID.Seq == 0 {
		return errors.New("the sequence number is 0, but counts from 1")
	}
	if b.Hello == nil {
		if site := b.Site(); site != "" {
			return ValidateName("site", site)
		}
		return nil
	}
	if rate := b.Hello.Rate; !(rate >= 0) || math.IsInf(rate, 0) {
		return fmt.Errorf("the agent's rate is %v", rate)
	}
	if err := overLimit("weights", len(b.Hello.Weights), MaxBatchFlows); err != nil {
		return fmt.Errorf("the hello: %w", err)
	}
	for _, addr := range b.Hello.Addrs {
		if !addr.IsValid() || addr.IsUnspecified() {
			return errors.New("one of the agent's addresses is missing")
		}
	}
	for _, w := range b.Hello.Weights {
		if !w.Prefix.IsValid() || !(w.Share >= 0 && w.Share <= 1) {
			return fmt.Errorf("a target's weight gives %v a share of %v", w.Prefix, w.Share)
		}
	}
	return cmp.Or(b.Hello.validateBorrows(), ValidateName("site", b.Hello.Site))
}

// An agent may leave its own names out of a flow, but may not use another's.
func (b *Batch) validateFlow(def *FlowDef, site string) error {
	switch {
	case b.Recorded:
		return def.Validate()
	case def.Agent != "" && def.Agent != b.ID.Agent:
		return fmt.Errorf("it belongs to agent %q, but the batch is from %q", def.Agent, b.ID.Agent)
	case def.Site != "" && def.Site != site:
		return fmt.Errorf("it belongs to site %q, but the batch is from %q", def.Site, site)
	case def.Flow.Dst.Unmap().IsUnspecified():
		return fmt.Errorf("dst is %v, which cannot be probed", def.Flow.Dst)
	}
	return def.Flow.Validate()
}

func (b *Batch) validateTrace(t *Trace) error {
	if err := t.Validate(); err != nil || b.Recorded {
		return err
	}
	return overLimit("hops", len(t.Hops), MaxHops)
}

func (b *Batch) validateRefs() error {
	defined := make(map[Ref]struct{}, len(b.Flows))
	for i := range b.Flows {
		defined[b.Flows[i].Ref] = struct{}{}
	}
	for i := range b.Traces {
		if _, ok := defined[b.Traces[i].Flow]; !ok {
			return fmt.Errorf("trace %d: flow %d is not defined", i+1, b.Traces[i].Flow)
		}
	}
	for i := range b.Probes {
		if _, ok := defined[b.Probes[i].Flow]; !ok {
			return fmt.Errorf("probes record %d: flow %d is not defined", i+1, b.Probes[i].Flow)
		}
	}
	return nil
}

// ValidateName checks an agent's or a site's name. Kind says which, for the message.
func ValidateName(kind, name string) error {
	switch {
	case name == "":
		return fmt.Errorf("%s is missing", kind)
	case len(name) > MaxName:
		return fmt.Errorf("%s is %d bytes long; the limit is %d", kind, len(name), MaxName)
	case !utf8.ValidString(name):
		return fmt.Errorf("%s %q is not UTF-8", kind, name)
	case strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("%s %q holds a control character", kind, name)
	}
	return nil
}

// Validate checks a definition that must stand on its own, as in a file.
func (d *FlowDef) Validate() error {
	if err := ValidateName("agent", d.Agent); err != nil {
		return err
	}
	if err := ValidateName("site", d.Site); err != nil {
		return err
	}
	return d.Flow.Validate()
}

// Validate checks that packets could carry the flow.
func (f *Flow) Validate() error {
	switch {
	case !f.Src.IsValid():
		return errors.New("src is missing")
	case !f.Dst.IsValid():
		return errors.New("dst is missing")
	case f.Src.Is4() != f.Dst.Is4():
		return fmt.Errorf("src %s and dst %s mix IPv4 and IPv6", f.Src, f.Dst)
	case f.Proto != ICMP && f.Proto != TCP && f.Proto != UDP:
		return fmt.Errorf("protocol %d is not udp, tcp or icmp", f.Proto)
	case f.Label > maxLabel:
		return fmt.Errorf("flow label %d does not fit 20 bits", f.Label)
	case f.Size != 0 && f.Size < minSize:
		return fmt.Errorf("size is %d, but IP and transport headers take %d bytes or more", f.Size, minSize)
	}
	return nil
}

// Validate checks the trace apart from its flow.
func (t *Trace) Validate() error {
	if !validTime(t.Time) {
		return errTime
	}
	if t.Reached && len(t.Hops) == 0 {
		return errors.New("reached is set, but there are no hops")
	}
	var last uint8
	for i := range t.Hops {
		hop := &t.Hops[i]
		switch {
		case hop.TTL == 0:
			return fmt.Errorf("hop %d has no ttl", i+1)
		case hop.TTL <= last:
			return fmt.Errorf("hop %d has ttl %d after ttl %d; hops must rise by ttl", i+1, hop.TTL, last)
		case !validRTT(hop.RTT):
			return fmt.Errorf("hop %d: %w", i+1, rttError(hop.RTT))
		}
		last = hop.TTL
	}
	return nil
}

// Validate checks the record apart from its flow.
func (p *Probes) Validate() error {
	switch {
	case !validTime(p.Time):
		return errTime
	case p.Sent == 0 || p.Sent > MaxSent:
		return fmt.Errorf("sent is %d; it must be from 1 to %d", p.Sent, MaxSent)
	case len(p.RTTs) > int(p.Sent):
		return fmt.Errorf("rtt_ms holds %d replies, but sent is %d", len(p.RTTs), p.Sent)
	case int(p.LostOut)+int(p.LostBack) > int(p.Sent)-len(p.RTTs):
		return fmt.Errorf("%d probes were lost on the way out and %d on the way back, but only %d in all", p.LostOut, p.LostBack, int(p.Sent)-len(p.RTTs))
	case p.OneWay && p.Arrived > p.Sent:
		return fmt.Errorf("arrived is %d, but sent is %d", p.Arrived, p.Sent)
	case p.OneWay && len(p.RTTs) > int(p.Arrived):
		return fmt.Errorf("rtt_ms holds %d replies, but arrived is %d", len(p.RTTs), p.Arrived)
	}
	for _, rtt := range p.RTTs {
		if !validRTT(rtt) {
			return rttError(rtt)
		}
	}
	return nil
}

var errTime = errors.New("time is not between 1970 and 2200; it must be in Unix seconds")

func validTime(t clock.Time) bool { return t >= 0 && t < MaxTime }

func validRTT(rtt time.Duration) bool { return rtt >= 0 && rtt <= MaxRTT }

func rttError(rtt time.Duration) error {
	if rtt < 0 {
		return errors.New("rtt_ms is negative")
	}
	return errors.New("rtt_ms is over an hour")
}
