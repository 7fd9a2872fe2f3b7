//go:build long

package linuxrouters

import (
	"errors"
	"net/netip"
	"os"
	"testing"

	"hopscope/internal/agent/rawsock"
	"hopscope/internal/lab/netns"
)

func TestALostAddressIsSeenWhereAnyAddressCanBeBound(t *testing.T) {
	ns, err := netns.New()
	if err != nil {
		t.Fatal(err)
	}
	defer ns.Close()
	for family, addr := range map[string]netip.Addr{"ipv4": netip.MustParseAddr("100.64.0.1"), "ipv6": netip.MustParseAddr("2001:db8::1")} {
		for _, change := range []string{"add", "del"} {
			_, err := ns.Output(t.Context(), "link set lo up\naddr "+change+" "+addr.String()+" dev lo\n", "ip", "-batch", "-")
			var held bool
			err = errors.Join(err, ns.Do(func() error {
				err := os.WriteFile("/proc/sys/net/"+family+"/ip_nonlocal_bind", []byte("1"), 0o600)
				held = rawsock.Holds(addr)
				return err
			}))
			if err != nil || held != (change == "add") {
				t.Errorf("after %s of %v, held is %v: %v", change, addr, held, err)
			}
		}
	}
}
