package server

import (
	"slices"
	"testing"

	"hopscope/internal/ledger"
)

func TestAWorkersCertificateHasTheAddressThatItWorksOut(t *testing.T) {
	c := Config{Ledger: ledger.Config{Worker: true, Listen: ":7400", Peers: []string{"127.0.0.2:7401"}}}
	if self := hostOf(c.Ledger.Self()); self == "" || !slices.Contains(c.hosts(), self) {
		t.Errorf("it joins as %q, and is certified as %q", self, c.hosts())
	}
}
