package command

import (
	"fmt"
	"net"
	"net/netip"
	"slices"

	"hopscope/internal/agent"
	"hopscope/internal/model/evidence"
)

// KindFlags say what an agent's probes look like.
type KindFlags struct {
	FullShare float64         `default:"0.33" placeholder:"SHARE" help:"Up to this share of flows send full-sized probes. It is from 0 to 0.75."`
	FullSize  int             `placeholder:"BYTES" help:"The length of a full-sized probe. Default: 1500, or this host's MTU if that is less."`
	AlsoProbe []evidence.Kind `placeholder:"KIND" help:"Also keep flows of these kinds: udp, or a DSCP such as af21, ef or dscp-8."`
}

// mostFullShare leaves enough small flows to show that only large packets suffer.
const mostFullShare = 0.75

// kinds checks the flags, for a host that can send packets of up to mtu bytes.
func (f *KindFlags) kinds(mtu int) (agent.Kinds, error) {
	k := agent.Kinds{FullSize: f.FullSize, FullShare: f.FullShare}
	switch {
	case !(f.FullShare >= 0 && f.FullShare <= mostFullShare):
		return k, fmt.Errorf("--full-share is %v; it must be from 0 to %v", f.FullShare, mostFullShare)
	case f.FullSize == 0:
		k.FullSize = min(mtu, agent.DefaultFullSize)
	case f.FullSize < agent.MinFullSize || f.FullSize > agent.MaxFullSize:
		return k, fmt.Errorf("--full-size is %d; it must be from %d to %d", f.FullSize, agent.MinFullSize, agent.MaxFullSize)
	case f.FullSize > mtu:
		return k, fmt.Errorf("--full-size is %d, but this host's MTU is %d", f.FullSize, mtu)
	}
	if f.FullShare == 0 {
		k.FullShare = agent.NoPadding
	}
	for _, kind := range f.AlsoProbe {
		if kind != evidence.Datagrams && kind.Class() == 0 {
			return k, fmt.Errorf("--also-probe has %q; it takes udp, and any DSCP but 0", kind)
		}
		if !slices.Contains(k.Extra, kind) {
			k.Extra = append(k.Extra, kind)
		}
	}
	if len(k.Extra) > agent.MaxExtraKinds {
		return k, fmt.Errorf("--also-probe has %d kinds; the limit is %d", len(k.Extra), agent.MaxExtraKinds)
	}
	return k, nil
}

// hostMTU returns the MTU of the interface that holds the first of addrs, which is the one that most probes leave from.
// If it cannot tell, a probe that the kernel refuses as too long will shrink its flow.
func hostMTU(addrs []netip.Addr) int {
	links, _ := net.Interfaces()
	for _, link := range links {
		held, _ := link.Addrs()
		for _, a := range held {
			if prefix, err := netip.ParsePrefix(a.String()); err == nil && len(addrs) > 0 && prefix.Addr() == addrs[0] {
				return link.MTU
			}
		}
	}
	return agent.MaxFullSize
}
