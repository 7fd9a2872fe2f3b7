//go:build long

package linuxrouters

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"hopscope/internal/model/verdict"
)

// The controller's promises.
const movedIn, withdrawnIn = 20 * time.Second, 10 * time.Second

// The static routes stand for the connected ones that this lab's unnumbered links lack.
const birdConfig = `router id 198.18.0.254;
protocol device { scan time 1; }
protocol static { ipv4; route 100.64.1.1/32 via "link1"; }
protocol static { ipv6; route 2001:db8:f:1::3/128 via "link1"; }
protocol kernel { kernel table 100; scan time 2; ipv4 { export where source = RTS_BGP; }; }
protocol kernel { kernel table 100; scan time 2; ipv6 { export where source = RTS_BGP; }; }
protocol bgp hopscope {
	local 127.0.0.1 as 64500; neighbor 127.0.0.2 as 64500; passive; error wait time 1, 5;
	ipv4 { import where (64512, 7400) ~ bgp_community; export none; };
	ipv6 { import where (64512, 7400) ~ bgp_community; export none; };
}`

const routesToB = "ip route replace 100.64.1.1 dev link1; ip route replace 2001:db8:f:1::3 dev link1"

// steered is twoProviders with BIRD on the router of s0, whose controller may move traffic from a to b.
type steered struct {
	twoProviders
	dir string
	// output, if set, takes the decisions in place of the controller's log.
	output *os.File
}

func newSteered(t *testing.T, prepare ...func(twoProviders)) steered {
	// A socket's path is short, and a test's own folder has its name.
	f := steered{newTwoProviders(t, prepare...), must(os.MkdirTemp("", "bird")), nil}
	t.Cleanup(func() { _ = os.RemoveAll(f.dir) })
	f.relay(f.Router("s0"))
	f.sh(f.Router("s0"), routesToB)
	must(0, os.WriteFile(f.path("conf"), []byte(birdConfig), 0o600))
	bird := exec.Command("bird", "-f", "-c", f.path("conf"), "-s", f.path("socket"))
	bird.Stderr, bird.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(0, f.Router("s0").Start(bird))
	t.Cleanup(func() {
		_ = bird.Process.Kill()
		_ = bird.Wait()
	})
	return f
}

func (f steered) path(name string) string { return filepath.Join(f.dir, name) }

func (f steered) birdc(command string) string {
	return f.sh(f.Router("s0"), "birdc -s %s %s", f.path("socket"), command)
}

func (f steered) controller(flags ...string) *exec.Cmd {
	cmd := f.start(func(cmd *exec.Cmd) error {
		cmd.Stdout = cmd.Stderr
		if f.output != nil {
			cmd.Stdout = f.output
		}
		return f.Router("s0").Start(cmd)
	}, append([]string{
		"steer", "--server", f.server, "--site", "s0", "--asn", "64500", "--neighbor", "127.0.0.1", "--local-address", "127.0.0.2",
		"--via", "b=100.64.1.1", "--via", "b=2001:db8:f:1::3",
	}, flags...)...)
	f.t.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGCONT)
		if f.t.Failed() {
			fmt.Printf("In %s, the controller with %v said:\n%s\n", f.t.Name(), flags, logOf(cmd))
		}
	})
	return cmd
}

// moved counts the prefixes that the kernel sends by b.
func (f steered) moved() int {
	return strings.Count(f.sh(f.Router("s0"), "ip route show table all"), "dev link1 table 100")
}

func (f steered) lose(link, from string, loss float64) {
	must(0, f.SetLinkLoss(f.t.Context(), link, from, loss))
}

// reaches requires that so many prefixes are moved within a limit.
func (f steered) reaches(want int, limit time.Duration, after string) {
	f.t.Helper()
	start := time.Now()
	for f.moved() != want {
		if time.Since(start) > limit {
			f.t.Fatalf("%v after %s, %d prefixes are moved, and not %d: %s", limit, after, f.moved(), want, f.fetch("/v1/egresses?site=s0"))
		}
		time.Sleep(200 * time.Millisecond)
	}
	f.t.Logf("%d are moved %.1f s after %s", want, time.Since(start).Seconds(), after)
}

func (f steered) stays(want int, d time.Duration, while string) {
	f.t.Helper()
	for start := time.Now(); time.Since(start) < d; time.Sleep(200 * time.Millisecond) {
		if n := f.moved(); n != want {
			f.t.Fatalf("while %s, %d prefixes are moved, and not %d: %s", while, n, want, f.fetch("/v1/egresses?site=s0"))
		}
	}
}

func (f steered) warm() {
	f.t.Helper()
	f.staysCalm(warmUp)
	if astray := f.astray(); astray != nil || f.moved() > 0 {
		f.t.Fatalf("in the calm, %v are astray and %d prefixes are moved", astray, f.moved())
	}
}

func TestSteerMovesALossyTransitsPrefixesAwayAndBack(t *testing.T) {
	t.Parallel()
	f := newSteered(t)
	all := len(f.sc.Prefixes)
	f.controller("--apply")
	f.warm()
	f.lose("s0-a", "s0", 0.1)
	f.reaches(all, movedIn, "the fault")
	routes := f.birdc("show route all protocol hopscope")
	if strings.Count(routes, "(64512,7400) (65535,65281)") != all || strings.Count(routes, "BGP.local_pref: 1000") != all {
		t.Errorf("some routes lack the community, NO_EXPORT or the preference:\n%s", routes)
	}
	f.stays(all, 40*time.Second, "only the egress crosses the fault")
	// Replies come home by a, so b is rightly not called clear of a claim that lists both directions.
	namedOneWay := func(v verdict.Verdict) bool {
		return v.State == verdict.Named && len(v.Links) > 0 && v.Links[0].Near != v.Links[len(v.Links)-1].Far
	}
	var named string
	f.await(namedIn, func(a verdict.Answer) bool {
		if at := slices.IndexFunc(a.Verdicts, namedOneWay); at >= 0 {
			named = a.Verdicts[at].ID
		}
		return named != ""
	})
	f.showsTheMove(named)
	if page := f.fetch("/lookup?site=s0"); !strings.Contains(page, `id="moved"`) || !strings.Contains(page, "from </span>a<td>") {
		t.Errorf("the site's page lacks the move:\n%s", page)
	}
	f.lose("s0-a", "s0", 0)
	f.reaches(0, 3*namedIn, "the repair")
}

func TestSteerMovesBackWhenTheSecondTransitFails(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(steered){
		"loss": func(f steered) { f.lose("b2-out", "b2", 0.4) },
		"no route": func(f steered) {
			f.sh(f.Router("b2"), "ip rule add to 198.19.0.0/16 blackhole; ip -6 rule add to 2001:db8:9::/48 unreachable")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newSteered(t)
			f.controller("--apply")
			f.warm()
			f.lose("s0-a", "s0", 0.1)
			f.reaches(len(f.sc.Prefixes), movedIn, "the fault")
			fail(f)
			f.reaches(0, withdrawnIn, "b fails")
			f.stays(0, 30*time.Second, "b is the worse")
		})
	}
}

func TestSteerLeavesADeadProviderAndSurvivesFlaps(t *testing.T) {
	t.Parallel()
	f := newSteered(t)
	all := len(f.sc.Prefixes)
	f.controller("--apply")
	f.warm()
	f.sh(f.Router("a"), "ip rule add to 198.19.0.0/16 blackhole; ip -6 rule add to 2001:db8:9::/48 blackhole")
	f.reaches(all, movedIn, "a drops everything")

	f.birdc("disable hopscope")
	f.reaches(0, withdrawnIn, "the session ends")
	f.birdc("enable hopscope")
	f.reaches(all, movedIn, "the router takes sessions again")

	// Linux drops every route by a link that goes down. The router's own scripts put back only their own.
	f.sh(f.Router("s0"), "sysctl -qw net.ipv6.conf.link1.keep_addr_on_down=1; ip link set link1 down")
	f.reaches(0, withdrawnIn, "b's link goes down")
	time.Sleep(2 * time.Second)
	f.sh(f.Router("s0"), "ip link set link1 up; %s; ip route add default via 169.254.0.1 dev link1 onlink table 2; ip -6 route add default via fe80::1 dev link1 table 2", routesToB)
	f.reaches(all, 2*movedIn, "b's link is back")
}

func TestSteersRoutesGoWithItAndWithItsCluster(t *testing.T) {
	t.Parallel()
	f := newSteered(t)
	all := len(f.sc.Prefixes)
	dry := f.controller()
	f.warm()
	f.lose("s0-a", "s0", 0.1)
	f.stays(0, movedIn, "it is a dry run")
	if said := strings.Count(logOf(dry), " would move "); said != all || strings.Contains(f.birdc("show protocols"), "Established") {
		t.Errorf("the dry run would move %d prefixes, or has opened a session", said)
	}
	stop(dry)

	first := f.controller("--apply")
	f.reaches(all, movedIn, "a start")
	must(0, first.Process.Kill())
	f.reaches(0, withdrawnIn, "it is killed")

	second := f.controller("--apply")
	f.reaches(all, movedIn, "another start")
	must(0, second.Process.Signal(syscall.SIGSTOP))
	f.reaches(0, withdrawnIn, "it freezes")
	must(0, second.Process.Kill())

	f.controller("--apply")
	f.reaches(all, movedIn, "a third start")
	must(0, f.node.Process.Signal(syscall.SIGSTOP))
	defer f.node.Process.Signal(syscall.SIGCONT) //nolint:errcheck // It may be running already.
	f.reaches(0, withdrawnIn, "the cluster freezes")
	must(0, f.node.Process.Signal(syscall.SIGCONT))
	f.reaches(all, 2*movedIn, "the cluster is back")
}

func TestAnExchangeIsNotAstrayAndTakesOnlyItsOwnPrefixes(t *testing.T) {
	t.Parallel()
	// Its probes to the other half fall through to the main table.
	f := newSteered(t, func(f twoProviders) {
		f.sh(f.Router("s0"), `ip route flush table 2; ip -6 route flush table 2
			ip route add 198.19.0.0/22 via 169.254.0.1 dev link1 onlink table 2; ip -6 route add 2001:db8:9::/62 via fe80::1 dev link1 table 2`)
	})
	f.controller("--apply")
	f.warm()
	f.lose("s0-a", "s0", 0.1)
	f.reaches(len(f.sc.Prefixes)/2, movedIn, "the fault")
	f.stays(len(f.sc.Prefixes)/2, 20*time.Second, "the exchange has half of the routes")
	if routes := f.birdc("show route protocol hopscope"); !strings.Contains(routes, "198.19.3.0/24") || strings.Contains(routes, "198.19.4.0/24") {
		t.Errorf("the wrong half is moved:\n%s", routes)
	}
}

func TestAnAgentOutlivesAHangUpAndWaitsForAnEgressesAddress(t *testing.T) {
	t.Parallel()
	f := newTwoProviders(t, func(f twoProviders) { f.sh(f.Agent(2), "ip address del 198.18.2.2/32 dev lo") })
	probed := func(prefixes int) func(verdict.Answer) bool {
		return func(verdict.Answer) bool { return strings.Count(f.fetch("/v1/egresses?site=s2"), `"b":{`) == prefixes }
	}
	if _, ok := f.await(warmUp, probed(len(f.sc.Prefixes)/2)); !ok {
		t.Fatal("b does not probe from the IPv6 address that it has")
	}
	must(0, f.agents[2].Process.Signal(syscall.SIGHUP))
	f.sh(f.Agent(2), "ip address add 198.18.2.2 dev lo")
	took, ok := f.await(2*warmUp, probed(len(f.sc.Prefixes)))
	t.Logf("b probes all prefixes %.1f s after its address came", took.Seconds())
	if log := logOf(f.agents[2]); !ok || !strings.Contains(log, "SIGHUP") || !strings.Contains(log, "198.18.2.2") {
		t.Errorf("b probes all prefixes: %v, and the agent logged:\n%s", ok, log)
	}
}

// Its next line would block it for good, with the session up and its routes unwatched.
func TestSteerExitsIfNobodyReadsItsOutput(t *testing.T) {
	t.Parallel()
	f := newSteered(t)
	unread, full, err := os.Pipe()
	must(0, err)
	defer unread.Close()
	defer full.Close()
	must(0, full.SetWriteDeadline(time.Now().Add(time.Second)))
	_, _ = full.Write(make([]byte, 1<<20))
	f.output = full
	controller := f.controller("--apply")
	f.warm()
	f.lose("s0-a", "s0", 0.1)
	if _, said := f.await(movedIn+withdrawnIn, func(verdict.Answer) bool { return strings.Contains(logOf(controller), "is stuck") }); !said {
		t.Fatal("it goes on")
	}
	f.reaches(0, withdrawnIn, "it is stuck")
}
