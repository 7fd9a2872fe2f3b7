//go:build long

package server_test

import "testing"

// As in grownBehindOnesBack, but the commands were brought up to date.
func TestARolledBackMajorityWaitsForTheVotersThatItsCommandsList(t *testing.T) {
	g := found(t, 3, 5)
	g.backUp(0, 1)
	g.kill(2)
	g.add(3, 4)
	g.save(0)
	g.kill(0, 1, 3, 4)
	g.loseDisks(0, 1)
	g.founders = 5
	for range 2 {
		g.kill(0, 1, 2)
		g.alerted.Store(false)
		g.boot(0, 1, 2)
		g.waitsAndSays(0, "the disk may be old; waiting for ")
	}
	g.boot(3, 4)
	g.neverLess()
}
