package pooled

import "math"

// These are the chances at which a worse count is no longer put down to luck. journal/pooled-dice.md has what they catch.
const (
	// missChance is just above that of six misses in ten against none.
	missChance = 0.006
	// lieChance is just above that of five in ten. Few cases show a false claim, so they can be held tighter.
	lieChance = 0.02
	// totalChance is for a package's first plays. Its test takes them as more variable than they are.
	totalChance = 0.01
	// riseChance keeps a floor from rising on a lucky measurement, which later changes could not match.
	riseChance = 0.1
)

// limit returns the least count of a kind, in as many throws as the floor had, that fails the case.
// It is past those throws if the floor is too low to tell anything from it.
func (f floor) limit(k kind) int {
	chance := missChance
	switch {
	case k == broke && f.flaws[k] == 0:
		return 1
	case k != missed && k != gone:
		chance = lieChance
	}
	n := f.flaws[k] + 1
	for n <= f.throws && fisher(n, f.flaws[k], f.throws) > chance {
		n++
	}
	if k == gone {
		return max(n, f.throws)
	}
	return n
}

// totalLimit returns the least count of a kind, in one throw of a whole package, that fails it.
func (f floor) totalLimit(k kind) int {
	n := 1
	for binomialTail(n, n+f.flaws[k], 1/float64(f.throws+1)) > totalChance {
		n++
	}
	return n
}

// fisher is the chance that luck puts at least now of all the flaws in one of two equal sets of throws.
func fisher(now, before, throws int) (p float64) {
	all := now + before
	for n := now; n <= min(all, throws); n++ {
		p += math.Exp(logChoose(throws, n) + logChoose(throws, all-n) - logChoose(2*throws, all))
	}
	return p
}

func binomialTail(least, tries int, chance float64) (p float64) {
	for n := least; n <= tries; n++ {
		p += math.Exp(logChoose(tries, n) + float64(n)*math.Log(chance) + float64(tries-n)*math.Log1p(-chance))
	}
	return p
}

func logChoose(n, k int) float64 { return logFactorial(n) - logFactorial(k) - logFactorial(n-k) }

func logFactorial(n int) float64 {
	log, _ := math.Lgamma(float64(n + 1))
	return log
}
