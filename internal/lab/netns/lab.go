package netns

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"

	"golang.org/x/sync/errgroup"

	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
)

const (
	maxNamespaces = 1000
	// With one hardware address everywhere and ARP off, no packet waits for a
	// neighbour, and any next hop will do.
	hardwareAddr = "02:00:00:00:00:01"
	nextHop4     = "169.254.0.1"
	nextHop6     = "fe80::1"
)

// Options say how a lab is built.
type Options struct {
	// Defaults leaves every sysctl but forwarding as the kernel has it, whatever
	// the scenario says of hashing, ICMP limits and reply_from.
	Defaults bool
}

// Lab is a scenario made of Linux routers. It has no jitter, no delay under
// leastDelayMs and no events: SetLinkLoss makes a fault.
type Lab struct {
	Options
	sc      *scenario.Scenario
	ids     map[string]int32
	routers []*node
	agents  []*node
	// targets has the host of each prefix.
	targets []*node
	nodes   []*node
	// held is the sockets and devices that this process keeps open in the nodes.
	held []io.Closer
	// faults holds each injected loss.
	faults map[emu.Step]float64
	slow   []*slowLink
}

// node is a namespace and the commands that will set it up.
type node struct {
	*Namespace
	settings []string
	// Devices are made first, as each has its other end in another namespace.
	devices, config script
	rules           string
	// uplink is a target host's one device.
	uplink string
}

// Build makes the lab. Close it to take it down.
func Build(ctx context.Context, sc *scenario.Scenario) (*Lab, error) { return Options{}.Build(ctx, sc) }

// Build makes the lab with these options.
func (o Options) Build(ctx context.Context, sc *scenario.Scenario) (*Lab, error) {
	if err := supported(sc); err != nil {
		return nil, err
	}
	l := &Lab{Options: o, sc: sc, ids: sc.RouterIndex(), faults: map[emu.Step]float64{}}
	if err := l.build(ctx); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func supported(sc *scenario.Scenario) error {
	if count := len(sc.Routers) + len(sc.Agents()); count > maxNamespaces {
		return fmt.Errorf("%d routers and agents are more than the limit of %d for Linux routers", count, maxNamespaces)
	}
	for _, r := range sc.Routers {
		// Linux always hashes symmetrically, which shows as soon as two routers share a seed.
		if r.Balance == scenario.PerPacket || r.Tunnel || r.LabelSwitched || r.ForwardZeroTTL || r.HashSeed != 0 && !r.SymmetricHash ||
			r.AskerBurst != 0 && r.AskerBurst != scenario.DefaultAskerBurst || r.Quirks != (scenario.Quirks{}) {
			return fmt.Errorf("router %q behaves in a way that only the emulator can", r.ID)
		}
	}
	return nil
}

// Agent returns the namespace of an agent, by its index in Scenario.Agents().
func (l *Lab) Agent(index int) *Namespace { return l.agents[index].Namespace }

// Router returns the namespace of the router with an id.
func (l *Lab) Router(id string) *Namespace { return l.routers[l.ids[id]].Namespace }

// Close takes the lab down. End the processes in it first.
func (l *Lab) Close() (err error) {
	for _, c := range l.held {
		err = errors.Join(err, c.Close())
	}
	for _, n := range l.nodes {
		err = errors.Join(err, n.Close())
	}
	l.held, l.nodes, l.slow = nil, nil, nil
	return err
}

func (l *Lab) build(ctx context.Context) error {
	for _, add := range []func() error{l.addRouters, l.addAgents, l.addTargets} {
		if err := add(); err != nil {
			return err
		}
	}
	if err := l.each(func(n *node) error { return n.set(n.settings...) }); err != nil {
		return err
	}
	if err := l.addLinks(); err != nil {
		return err
	}
	l.addRoutes()
	if err := l.each(func(n *node) error { return n.ip(ctx, &n.devices) }); err != nil {
		return err
	}
	for agent, n := range l.agents {
		if err := n.Do(func() error { return finishChecksums(agentDevice(agent)) }); err != nil {
			return err
		}
	}
	for router, n := range l.routers {
		n.rules = l.rules(int32(router))
	}
	if err := l.each(func(n *node) error { return errors.Join(n.ip(ctx, &n.config), n.applyRules(ctx)) }); err != nil {
		return err
	}
	if err := l.each(func(n *node) error { return errors.Join(n.awaitCarriers(ctx), n.awaitAddresses(ctx)) }); err != nil {
		return err
	}
	return l.listen()
}

func (l *Lab) each(f func(*node) error) error {
	var group errgroup.Group
	group.SetLimit(8)
	for _, n := range l.nodes {
		group.Go(func() error { return f(n) })
	}
	return group.Wait()
}

func (l *Lab) addNode(settings ...string) (*node, error) {
	ns, err := New()
	if err != nil {
		return nil, err
	}
	n := &node{Namespace: ns}
	if !l.Defaults {
		n.settings = slices.Concat(hostSettings, settings)
	}
	n.config.add("link set lo up")
	l.nodes = append(l.nodes, n)
	return n, nil
}

func (l *Lab) addRouters() error {
	for i := range l.sc.Routers {
		n, err := l.addNode(routerSettings(&l.sc.Routers[i], uint32(l.sc.Seed)*maxNamespaces+uint32(i)+1)...)
		if err != nil {
			return err
		}
		n.settings = append(n.settings, forwarding...)
		n.addAddrs("lo", l.sc.Routers[i].ReplyAddr, l.sc.Routers[i].ReplyAddr6)
		l.routers = append(l.routers, n)
	}
	return nil
}

// join connects two nodes by a device that has the same name in both. arp is "on" or "off".
func join(a, b *node, device, arp string) {
	a.devices.add("link add %s address %s type veth peer name %[1]s address %[2]s netns %s", device, hardwareAddr, b.path())
	a.config.add("link set %s arp %s up", device, arp)
	b.config.add("link set %s arp %s up", device, arp)
}

func (n *node) addAddrs(device string, addrs ...netip.Addr) {
	for _, addr := range addrs {
		if addr.IsValid() {
			n.config.add("address replace %s dev %s", addr, device)
		}
	}
}

func (n *node) addRoute(to netip.Prefix, devices ...string) {
	via := nextHop4
	if to.Addr().Is6() {
		via = nextHop6
	}
	hops := ""
	for _, device := range devices {
		hops += fmt.Sprintf(" nexthop via %s dev %s onlink", via, device)
	}
	n.config.add("route replace %s%s", to, hops)
}

// addAgents gives agents ordinary links, as tools that write whole frames look up their gateway.
func (l *Lab) addAgents() error {
	for _, site := range l.sc.Sites {
		for i := range site.Agents {
			n, err := l.addNode()
			if err != nil {
				return err
			}
			router, device := l.routers[l.ids[site.Router]], agentDevice(len(l.agents))
			join(router, n, device, "on")
			router.addAddrs(device, site.Gateway, site.Gateway6)
			for _, addr := range site.AgentAddrs(i) {
				gateway := site.Gateway
				if addr.Is6() != gateway.Is6() {
					gateway = site.Gateway6
				}
				n.addAddrs(device, addr)
				n.config.add("route add default via %s dev %s onlink", gateway, device)
				router.config.add("route add %s dev %s", addr, device)
			}
			l.agents = append(l.agents, n)
		}
	}
	return nil
}

func agentDevice(agent int) string { return fmt.Sprint("agent", agent) }

func linkDevice(link int32) string { return fmt.Sprint("link", link) }

func (l *Lab) addLinks() error {
	for i, link := range l.sc.Links {
		a, b, device := l.routers[l.ids[link.A]], l.routers[l.ids[link.B]], linkDevice(int32(i))
		if link.DelayMs < leastDelayMs {
			join(a, b, device, "off")
		} else if err := l.joinSlowly(a, b, device, link.DelayMs); err != nil {
			return err
		}
		a.addAddrs(device, link.AAddr, link.AAddr6)
		b.addAddrs(device, link.BAddr, link.BAddr6)
	}
	return nil
}

func single(addr netip.Addr) netip.Prefix { return netip.PrefixFrom(addr, addr.BitLen()) }

// addRoutes gives every router a static route to everything that another one holds.
func (l *Lab) addRoutes() {
	homes := map[netip.Prefix]string{}
	for addr, router := range l.sc.RouterAddrs() {
		homes[single(addr)] = cmp.Or(homes[single(addr)], router)
	}
	for _, site := range l.sc.Sites {
		for _, addr := range slices.Concat(site.Agents, site.Agents6) {
			homes[single(addr)] = site.Router
		}
	}
	for _, p := range l.sc.Prefixes {
		homes[p.Prefix] = cmp.Or(homes[p.Prefix], p.Router)
	}
	network := emu.New(l.sc, 0)
	for prefix, home := range homes {
		for router, n := range l.routers {
			var devices []string
			for _, step := range network.NextSteps(router, int(l.ids[home])) {
				devices = append(devices, linkDevice(step.Link))
			}
			if devices != nil {
				n.addRoute(prefix, devices...)
			}
		}
	}
}
