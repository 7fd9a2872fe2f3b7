package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"hopscope/internal/steer"
	"hopscope/internal/steer/speaker"
)

const bgpPort = 179

type steerCommand struct {
	clusterFlags
	Site     string   `required:"" placeholder:"NAME" help:"The site whose traffic to steer."`
	ASN      uint32   `required:"" name:"asn" placeholder:"N" help:"The AS number of the site's routers. The sessions are internal BGP."`
	Neighbor []string `required:"" placeholder:"ADDR" help:"A router to announce to, as ADDR or ADDR:PORT. Repeat it for more."`
	Via      []string `required:"" placeholder:"EGRESS=NEXTHOP" help:"An egress that may take traffic, and its next hop. Repeat it for each egress and IP version."`
	// Apply is off so that an operator can first watch what it would do. See journal/steering-by-bgp.md.
	Apply bool `help:"Announce the moves. Without it, no session is opened, and they are only printed."`
	// Routers hold 1,000 more routes with ease. A second provider is sized to take all traffic, and loses its moves if it does not.
	MaxPrefixes  uint       `default:"1000" placeholder:"N" help:"The most prefixes to have moved at once."`
	MaxShare     float64    `default:"1" placeholder:"SHARE" help:"The most of the site's traffic to have moved at once, by the targets' weights."`
	Community    string     `default:"64512:7400" placeholder:"N:N" help:"Marks the routes, beside NO_EXPORT."`
	LocalPref    uint32     `default:"1000" placeholder:"N" help:"The routes' local preference, which must beat that of the routers' own."`
	LocalAddress netip.Addr `placeholder:"ADDR" help:"The address to open sessions from."`
	RouterID     netip.Addr `placeholder:"ADDR" help:"The BGP identifier. The default is the local address."`
	PasswordFile string     `placeholder:"FILE" help:"A file with the sessions' TCP MD5 password."`
}

func (c *steerCommand) Run(ctx context.Context) error {
	policy, err := c.policy()
	if err != nil {
		return err
	}
	sessions, err := c.sessions()
	if err != nil {
		return err
	}
	cluster, err := c.Client()
	if err != nil {
		return err
	}
	defer cluster.Close()
	run := steering{site: c.Site, policy: policy, cluster: cluster, controller: steer.New(policy), neighbors: len(sessions.Neighbors)}
	if !c.Apply {
		slog.Info("this is a dry run; give --apply to announce the moves")
		return run.loop(ctx)
	}
	run.routers, err = speaker.Start(ctx, sessions)
	if err != nil {
		return err
	}
	defer run.routers.Close()
	return run.loop(ctx)
}

func (c *steerCommand) policy() (steer.Config, error) {
	policy := steer.Config{NextHops: map[string][]netip.Addr{}, MaxPrefixes: int(c.MaxPrefixes), MaxShare: c.MaxShare}
	if !(c.MaxShare > 0 && c.MaxShare <= 1) || policy.MaxPrefixes < 1 {
		return policy, errors.New("--max-share must be above 0 and at most 1, and --max-prefixes at least 1")
	}
	for _, text := range c.Via {
		egress, addr, _ := strings.Cut(text, "=")
		hop, err := netip.ParseAddr(addr)
		hop = hop.Unmap()
		if egress == "" || err != nil || !hop.IsGlobalUnicast() || hop.Zone() != "" {
			return policy, fmt.Errorf("--via %q must be an egress and a next hop that is not link-local, as in transit-b=198.51.100.1", text)
		}
		if slices.ContainsFunc(policy.NextHops[egress], func(other netip.Addr) bool { return other.Is4() == hop.Is4() }) {
			return policy, fmt.Errorf("--via gives %s two next hops of one IP version", egress)
		}
		for other, hops := range policy.NextHops {
			if slices.Contains(hops, hop) {
				return policy, fmt.Errorf("--via gives %s and %s the same next hop, so a router could not tell them apart", other, egress)
			}
		}
		policy.NextHops[egress] = append(policy.NextHops[egress], hop)
	}
	return policy, nil
}

func (c *steerCommand) sessions() (speaker.Config, error) {
	config := speaker.Config{ASN: c.ASN, LocalAddress: c.LocalAddress, RouterID: c.RouterID, LocalPref: c.LocalPref, Log: slog.Default()}
	if c.ASN == 0 {
		return config, errors.New("--asn must be above 0")
	}
	if c.RouterID.Is6() {
		return config, errors.New("--router-id must be an IPv4 address")
	}
	for _, text := range c.Neighbor {
		neighbor, err := netip.ParseAddrPort(text)
		if err != nil {
			addr, _ := netip.ParseAddr(text)
			neighbor = netip.AddrPortFrom(addr, bgpPort)
		}
		if !neighbor.IsValid() || neighbor.Port() == 0 || neighbor.Addr().IsUnspecified() {
			return config, fmt.Errorf("--neighbor %q must be a router's address, with or without a port", text)
		}
		config.Neighbors = append(config.Neighbors, neighbor)
	}
	high, low, _ := strings.Cut(c.Community, ":")
	for _, half := range []string{high, low} {
		n, err := strconv.ParseUint(half, 10, 16)
		if err != nil {
			return config, fmt.Errorf("--community %q must be two numbers up to 65535, as in 64512:7400", c.Community)
		}
		config.Community = config.Community<<16 | uint32(n)
	}
	if c.PasswordFile == "" {
		return config, nil
	}
	text, err := os.ReadFile(c.PasswordFile)
	if err != nil {
		return config, err
	}
	const longestPassword = 80 // Linux's limit.
	config.Password = strings.TrimSpace(strings.TrimPrefix(string(text), "\ufeff"))
	if config.Password == "" || len(config.Password) > longestPassword {
		return config, fmt.Errorf("%s must hold a password of 1 to %d bytes", c.PasswordFile, longestPassword)
	}
	return config, nil
}
