// Package sleepy runs the tests of a package that mostly waits for elections and timers.
package sleepy

import (
	"flag"
	"log"
	"runtime"
	"strconv"
	"testing"
)

// atOnce is how many of them CI runs together. One for each core would leave a machine of two idle for minutes.
const atOnce = 4

// Main stands in for m.Run in a package's TestMain. A -parallel on the command line still holds.
func Main(m *testing.M) {
	err := flag.Set("test.parallel", strconv.Itoa(max(atOnce, runtime.GOMAXPROCS(0))))
	if err != nil {
		log.Fatal(err)
	}
	m.Run()
}
