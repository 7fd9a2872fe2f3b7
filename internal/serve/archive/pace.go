package archive

import "time"

const (
	// A large write works for paceSlice, and then sleeps for paceRatio times as long. All nodes write at the same time,
	// and would otherwise each take a core from the shards for a second.
	paceSlice = 2 * time.Millisecond
	paceRatio = 4
	// It sleeps for mostPaced in all, so that a busy machine's history still keeps up.
	mostPaced = 5 * time.Second
	// paceRows take well under a slice.
	paceRows = 1 << 10
)

// pacer spreads one write over time. A nil pacer never sleeps.
type pacer struct {
	// urgent reports that someone waits for the write.
	urgent func() bool
	woke   time.Time
	slept  time.Duration
}

func (p *pacer) breathe() {
	if p == nil {
		return
	}
	worked := time.Since(p.woke)
	if worked < paceSlice || p.slept >= mostPaced || p.urgent() {
		return
	}
	// A slice that ran long has mostly waited for a core or the disk.
	rest := paceRatio * min(worked, 2*paceSlice)
	time.Sleep(rest)
	p.slept += rest
	p.woke = time.Now()
}
