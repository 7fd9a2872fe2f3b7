package netns

import (
	"os"
	"slices"
	"time"

	"hopscope/internal/lab/scenario"
)

// Not every kernel has netem, so a slow link is a pair of TUN devices with a
// queue in this process. Timers are too coarse for less than leastDelayMs.
const (
	leastDelayMs = 10
	// inFlight is the most packets that a slow link holds in each direction.
	inFlight = 1 << 14
)

// joinSlowly is join for a link that takes time.
func (l *Lab) joinSlowly(a, b *node, device string, delayMs float64) error {
	var ends [2]*os.File
	for i, n := range []*node{a, b} {
		if err := n.Do(func() (err error) { ends[i], err = openTUN(device); return err }); err != nil {
			return err
		}
		l.held = append(l.held, ends[i])
		n.config.add("link set %s txqueuelen %d up", device, inFlight)
	}
	go l.delay(ends[0], ends[1], scenario.Millis(delayMs))
	go l.delay(ends[1], ends[0], scenario.Millis(delayMs))
	return nil
}

// lateAfter is half of the least delay that the product counts as one.
const lateAfter = 2 * time.Millisecond

// Late says how many of the packets on slow links this process held for too long. That is real delay, and agents will see it.
func (l *Lab) Late() (late, all uint64) { return l.late.Load(), l.delayed.Load() }

// delay copies packets from one device to another until the first is closed.
func (l *Lab) delay(from, to *os.File, by time.Duration) {
	type flight struct {
		due    time.Time
		packet []byte
	}
	var line []flight
	hurryThread()
	buffer := make([]byte, 1<<16)
	for {
		// The wait is bounded, since closing a device does not end it.
		wait := 100 * time.Millisecond
		if len(line) > 0 {
			wait = min(wait, max(0, time.Until(line[0].due)))
		}
		size, err := readWithin(from, buffer, wait)
		if err != nil {
			return
		}
		now := time.Now()
		if size > 0 && len(line) < inFlight {
			line = append(line, flight{now.Add(by), slices.Clone(buffer[:size])})
		}
		for ; len(line) > 0 && !line[0].due.After(now); line = line[1:] {
			if l.delayed.Add(1); now.Sub(line[0].due) > lateAfter {
				l.late.Add(1)
			}
			_, _ = to.Write(line[0].packet) // It fails only while the lab is built or taken down.
		}
	}
}
