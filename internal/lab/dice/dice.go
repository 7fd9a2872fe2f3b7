// Package dice lets a test play its scenarios with other luck. The network and its faults stay as they are,
// but agents and recorders pick other flows and send at other instants, so other packets are lost.
package dice

import (
	"math/rand/v2"
	"sync/atomic"
)

var (
	throw uint64
	used  atomic.Bool
)

// Set chooses the throw for the whole process, before any run starts. Throw 0 is the usual one.
func Set(n uint64) { throw = n }

// Seed returns what stands for a scenario's seed in this throw.
func Seed(seed uint64) uint64 {
	used.Store(true)
	if throw == 0 {
		return seed
	}
	return rand.NewPCG(seed, throw).Uint64()
}

// Used reports whether anything in this process has depended on the throw.
func Used() bool { return used.Load() }
