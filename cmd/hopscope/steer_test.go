package main

import (
	"errors"
	"strings"
	"testing"
)

func TestSteerRefusesBadOptions(t *testing.T) {
	for want, spoil := range map[string]func(*steerCommand){
		"":                  func(*steerCommand) {},
		"an egress and":     func(c *steerCommand) { c.Via = []string{"192.0.2.2"} },
		"not link-local":    func(c *steerCommand) { c.Via = []string{"b=fe80::1"} },
		"two next hops":     func(c *steerCommand) { c.Via = append(c.Via, "b=192.0.2.3") },
		"the same next hop": func(c *steerCommand) { c.Via = append(c.Via, "c=::ffff:192.0.2.2") },
		"--neighbor":        func(c *steerCommand) { c.Neighbor = []string{"router"} },
		"--asn":             func(c *steerCommand) { c.ASN = 0 },
		"--community":       func(c *steerCommand) { c.Community = "65536:1" },
		"--max-share":       func(c *steerCommand) { c.MaxShare = 50 },
	} {
		c := steerCommand{
			ASN: 64500, Neighbor: []string{"127.0.0.1", "[::1]:1179"}, Via: []string{"b=192.0.2.2", "b=2001:db8::2"},
			MaxPrefixes: 1, MaxShare: 1, Community: "1:2",
		}
		spoil(&c)
		_, badPolicy := c.policy()
		sessions, badSessions := c.sessions()
		err := errors.Join(badPolicy, badSessions)
		switch {
		case want != "" && (err == nil || !strings.Contains(err.Error(), want)):
			t.Errorf("got %v, want %q", err, want)
		case want == "" && (err != nil || sessions.Community != 0x10002 || sessions.Neighbors[0].Port() != 179 || sessions.Neighbors[1].Port() != 1179):
			t.Errorf("got %+v, %v", sessions, err)
		}
	}
}
