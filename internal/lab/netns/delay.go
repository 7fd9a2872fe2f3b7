package netns

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"time"

	"hopscope/internal/lab/scenario"
)

// Not every kernel has netem, so a slow link is a pair of TUN devices with a queue between them. That runs in
// a real-time copy of this program: among ordinary threads on a busy machine, it would add delay of its own.
const (
	// Timers are too coarse for less than leastDelayMs.
	leastDelayMs = 10
	// inFlight is the most packets that a slow link holds in each direction.
	inFlight = 1 << 14
	// lateAfter is half of the least delay that the product counts as one.
	lateAfter = 2 * time.Millisecond
	// slowLinkName, as a program's name, makes it a slow link. Its argument is the delay, and files 3 and 4 are the devices.
	slowLinkName = "hopscope-slow-link"
)

func init() {
	if len(os.Args) == 2 && os.Args[0] == slowLinkName {
		if by, err := time.ParseDuration(os.Args[1]); err == nil {
			runSlowLink(os.NewFile(3, "a"), os.NewFile(4, "b"), by)
		}
		os.Exit(0)
	}
}

// slowLink is such a process. It answers each byte of its input with its counts, and ends with that input.
type slowLink struct {
	cmd    *exec.Cmd
	ask    io.WriteCloser
	counts io.Reader
}

func (s *slowLink) Close() error { return errors.Join(s.ask.Close(), s.cmd.Wait()) }

// joinSlowly is join for a link that takes time.
func (l *Lab) joinSlowly(a, b *node, device string, delayMs float64) (err error) {
	s := &slowLink{cmd: &exec.Cmd{Path: "/proc/self/exe", Args: []string{slowLinkName, scenario.Millis(delayMs).String()}}}
	for _, n := range []*node{a, b} {
		var end *os.File
		if err := n.Do(func() (err error) { end, err = openTUN(device); return err }); err != nil {
			return err
		}
		l.held, s.cmd.ExtraFiles = append(l.held, end), append(s.cmd.ExtraFiles, end)
		n.config.add("link set %s txqueuelen %d up", device, inFlight)
	}
	if s.ask, err = s.cmd.StdinPipe(); err != nil {
		return err
	}
	if s.counts, err = s.cmd.StdoutPipe(); err != nil {
		return err
	}
	if err := startRealTime(s.cmd); err != nil {
		return fmt.Errorf("starting a slow link: %w", err)
	}
	l.held, l.slow = append(l.held, s), append(l.slow, s)
	return nil
}

// Late says how many of the packets on slow links were held for too long. That is real delay, and agents will see it.
func (l *Lab) Late() (late, all uint64, err error) {
	for _, s := range l.slow {
		var some, of uint64
		if _, err = s.ask.Write([]byte{0}); err == nil {
			_, err = fmt.Fscan(s.counts, &some, &of)
		}
		if err != nil {
			return 0, 0, fmt.Errorf("a slow link has stopped: %w", err)
		}
		late, all = late+some, all+of
	}
	return late, all, nil
}

func runSlowLink(a, b *os.File, by time.Duration) {
	var late, all atomic.Uint64
	go delay(a, b, by, &late, &all)
	go delay(b, a, by, &late, &all)
	for asked := make([]byte, 1); ; fmt.Println(late.Load(), all.Load()) {
		if _, err := os.Stdin.Read(asked); err != nil {
			return
		}
	}
}

// delay copies packets from one device to another until the first is gone.
func delay(from, to *os.File, by time.Duration, late, all *atomic.Uint64) {
	type flight struct {
		due    time.Time
		packet []byte
	}
	line := make(chan flight, inFlight)
	defer close(line)
	go func() {
		for f := range line {
			time.Sleep(time.Until(f.due))
			if all.Add(1); time.Since(f.due) > lateAfter {
				late.Add(1)
			}
			_, _ = to.Write(f.packet) // It fails only while the lab is built or taken down.
		}
	}()
	buffer := make([]byte, 1<<16)
	for {
		size, err := from.Read(buffer)
		if err != nil {
			return
		}
		line <- flight{time.Now().Add(by), slices.Clone(buffer[:size])}
	}
}
