package command

import (
	"net/netip"
	"reflect"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"hopscope/internal/agent"
	"hopscope/internal/model/evidence"
)

func parseKinds(t *testing.T, args string, mtu int) (agent.Kinds, error) {
	var flags KindFlags
	parser, err := kong.New(&flags)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := parser.Parse(strings.Fields(args)); err != nil {
		return agent.Kinds{}, err
	}
	return flags.kinds(mtu)
}

func TestKindFlags(t *testing.T) {
	for _, c := range []struct {
		args string
		mtu  int
		want agent.Kinds
	}{
		{"", 9001, agent.Kinds{FullSize: agent.DefaultFullSize, FullShare: agent.DefaultFullShare}},
		{"--full-share 0", 1460, agent.Kinds{FullSize: 1460, FullShare: agent.NoPadding}},
		{"--full-size 9000 --full-share 0.1 --also-probe AF21,udp --also-probe dscp-18", 9001,
			agent.Kinds{FullSize: 9000, FullShare: 0.1, Extra: []evidence.Kind{evidence.OfDSCP(18), evidence.Datagrams}}},
	} {
		if got, err := parseKinds(t, c.args, c.mtu); err != nil || !reflect.DeepEqual(got, c.want) {
			t.Errorf("%q gives %+v: %v", c.args, got, err)
		}
	}
	for args, want := range map[string]string{
		"--full-share 25":    "from 0 to 0.75",
		"--full-share NaN":   "from 0 to 0.75",
		"--full-size 64":     "from 1280",
		"--full-size 9000":   "MTU is 1500",
		"--also-probe sctp":  "no kind of packet",
		"--also-probe large": "takes udp",
		"--also-probe cs0":   "any DSCP but 0",
		"--also-probe cs1,cs2,cs3,cs4,cs5,cs6,cs7,ef,udp": "the limit is 8",
	} {
		if _, err := parseKinds(t, args, 1500); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: want %q, got %v", args, want, err)
		}
	}
}

func TestTheMTUIsThatOfTheInterfaceWithTheAddress(t *testing.T) {
	if hostMTU([]netip.Addr{netip.MustParseAddr("127.0.0.1")}) == agent.MaxFullSize || hostMTU(nil) != agent.MaxFullSize {
		t.Error("loopback was not found, or something was found for no address")
	}
}
