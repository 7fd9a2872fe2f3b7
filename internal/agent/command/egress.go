package command

import (
	"fmt"
	"log/slog"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"hopscope/internal/agent"
	"hopscope/internal/agent/rawsock"
	"hopscope/internal/model/evidence"
)

// EgressFlags name the ways out that an agent probes by, beside the one that traffic takes.
type EgressFlags struct {
	Egress      []string `sep:"none" placeholder:"NAME:HOW" help:"Also probe by this way out: NAME:src=ADDR, NAME:mark=N or NAME:dscp=N. Repeat it for each provider."`
	EgressShare float64  `default:"0.25" placeholder:"SHARE" help:"The part of --rate that all egresses have together, up to 0.9."`
}

type egress struct {
	name string
	rawsock.Egress
}

// An egress's name is also that of its directory.
var egressName = regexp.MustCompile(`^[\pL\pN][\pL\pN._-]{0,62}$`)

// egresses reads the flags. A name may come again to add to it, such as a source of the other IP version.
func (f *EgressFlags) egresses() (all []egress, err error) {
	for _, text := range f.Egress {
		name, how, _ := strings.Cut(text, ":")
		if !egressName.MatchString(name) {
			return nil, fmt.Errorf("--egress %q must start with a name of letters, digits, '.', '_' and '-', as in transit-b:mark=2", text)
		}
		i := slices.IndexFunc(all, func(e egress) bool { return e.name == name })
		if i < 0 {
			i, all = len(all), append(all, egress{name: name})
		}
		if err := all[i].set(how); err != nil {
			return nil, fmt.Errorf("--egress %q: %w", text, err)
		}
	}
	if len(all) > evidence.MaxEgresses {
		return nil, fmt.Errorf("--egress names %d ways out; the limit is %d", len(all), evidence.MaxEgresses)
	}
	for i, e := range all {
		if j := slices.IndexFunc(all[:i], func(other egress) bool { return other.Egress == e.Egress }); j >= 0 {
			return nil, fmt.Errorf("--egress %s and %s would send the same packets; give each its own src, mark or dscp", all[j].name, e.name)
		}
	}
	return all, nil
}

func (e *egress) set(how string) error {
	var repeated bool
	key, value, _ := strings.Cut(how, "=")
	switch key {
	case "src":
		addr, err := netip.ParseAddr(value)
		if addr = addr.Unmap(); err != nil || addr.Zone() != "" || !addr.IsGlobalUnicast() && !addr.IsLoopback() {
			return fmt.Errorf("%q is no address that a reply could reach", value)
		}
		src := &e.Src4
		if addr.Is6() {
			src = &e.Src6
		}
		repeated, *src = src.IsValid(), addr
	case "mark":
		mark, err := strconv.ParseUint(value, 0, 32)
		if err != nil || mark == 0 {
			return fmt.Errorf("a mark is from 1 to 0xffffffff, not %q", value)
		}
		repeated, e.Mark = e.Mark != 0, uint32(mark)
	case "dscp":
		dscp, err := strconv.ParseUint(value, 0, 6)
		if err != nil || dscp == 0 {
			return fmt.Errorf("a DSCP is from 1 to 63, not %q", value)
		}
		repeated, e.DSCP = e.DSCP != 0, uint8(dscp)
	default:
		return fmt.Errorf("want %[1]s:src=ADDR, %[1]s:mark=N or %[1]s:dscp=N", e.name)
	}
	if repeated {
		return fmt.Errorf("%s has such a %s already", e.name, key)
	}
	return nil
}

// vantages gives the agent and each egress its settings.
func (f *EgressFlags) vantages(cfg agent.Config, egresses []egress) ([]agent.Config, error) {
	const mostShare = 0.9
	if !(f.EgressShare > 0 && f.EgressShare <= mostShare) {
		return nil, fmt.Errorf("--egress-share is %v; it must be above 0, and at most %v", f.EgressShare, mostShare)
	}
	var names []string
	for _, e := range egresses {
		if err := evidence.ValidateVantage(cfg.Name, e.name); err != nil {
			return nil, err
		}
		names = append(names, e.name)
	}
	all := cfg.Vantages(names, f.EgressShare)
	if slices.ContainsFunc(all, func(v agent.Config) bool { return v.Rate < 1 }) {
		return nil, fmt.Errorf("--rate %v and --egress-share %v leave a way out less than a packet a second", cfg.Rate, f.EgressShare)
	}
	for i, e := range egresses {
		v := &all[1+i]
		if v.Source, v.MainSource = e.Source, e.Fallback; e.DSCP != 0 {
			v.Kinds.Extra = slices.DeleteFunc(slices.Clone(v.Kinds.Extra), func(k evidence.Kind) bool { return k.Class() != 0 })
		}
		if addrs := e.Addrs(); len(addrs) > 0 {
			v.Addrs, v.HostAddrs = addrs, nil
		}
		if absent := slices.DeleteFunc(e.Addrs(), cfg.Holds); len(absent) > 0 {
			slog.Warn("this host does not have an egress's address, which will be probed from once it does", "egress", e.name, "addrs", absent)
			v.Source = awaiting(absent, cfg.Holds, e.Source)
		}
	}
	return all, nil
}

// awaiting offers no route from the absent addresses until the host has them, as when a line comes up.
// One that goes again is still offered, so that its flows show the line as down.
func awaiting(absent []netip.Addr, holds func(netip.Addr) bool, source func(netip.Addr) netip.Addr) func(netip.Addr) netip.Addr {
	return func(dst netip.Addr) netip.Addr {
		absent = slices.DeleteFunc(absent, holds)
		src := source(dst)
		if slices.Contains(absent, src) {
			return netip.Addr{}
		}
		return src
	}
}

// BorrowFlags say whose addresses an agent may send with.
type BorrowFlags struct {
	BorrowSources []string `placeholder:"PREFIX" help:"May send probes with the address of another of the cluster's agents, if it lies in these prefixes."`
	NoLending     bool     `help:"Let no other agent send with this host's address."`
}

func (f *BorrowFlags) sources() (prefixes []netip.Prefix, err error) {
	if len(f.BorrowSources) > evidence.MaxBorrowPrefixes {
		return nil, fmt.Errorf("--borrow-sources has %d prefixes; the limit is %d", len(f.BorrowSources), evidence.MaxBorrowPrefixes)
	}
	for _, text := range f.BorrowSources {
		prefix, err := netip.ParsePrefix(text)
		if addr, notAddr := netip.ParseAddr(text); notAddr == nil {
			prefix, err = addr.Prefix(addr.BitLen())
		}
		if err != nil || prefix.Addr().Is4In6() {
			return nil, fmt.Errorf("--borrow-sources has %q, which is no prefix or address", text)
		}
		prefixes = append(prefixes, prefix.Masked())
	}
	return prefixes, nil
}
