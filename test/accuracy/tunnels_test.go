//go:build long

package accuracy

import "testing"

// The branches meet at a hidden router, so they pass for one router. The well ones must not clear the faulty ones' links.
func TestBranchesIntoOneTunnelGetNoLinkBeforeThemNamed(t *testing.T) {
	t.Parallel()
	check(t, wrongClaims(played("branches-into-one-tunnel")(t)))
}

// Nearly all flows past the diamond suffer, as they would from one fault there.
func TestFaultsOnMostBranchesGetNoLinkAfterThemNamed(t *testing.T) {
	t.Parallel()
	check(t, wrongClaims(played("most-branches-lossy")(t)))
}
