package host

import (
	"math"
	"time"
)

const (
	// A node is strained once its copies keep strainedShare of its cores busy, and until they fall under relievedShare.
	// The rest goes to agents and the log.
	strainedShare, relievedShare = 0.75, 0.6
	strainMemory                 = 5 * time.Second
	// It is full once it holds fullShare of its memory limit, and until that falls under roomyShare. Past that the collector takes a core.
	fullShare, roomyShare = 0.65, 0.55
	// It is short from shortShare until relievedMemory. The rest is the room of the collector, and of the flows that are still taken.
	shortShare, relievedMemory = 0.85, 0.8
	// slownessMemory is that of the shards' own loads in the book.
	slownessMemory = 30 * time.Second
	// Below measurableCores, a machine's speed cannot be told from noise, and does not matter.
	measurableCores = 0.3
	// Slowness goes in steps of this factor, since each change is an entry in the log, and may move a shard.
	slownessStep = 1.25
	mostSlowness = 8
)

// strain measures how well a node bears its copies.
type strain struct {
	at     time.Time
	worked time.Duration
	// recent and lasting are the cores that its copies keep busy. usual is what the log says that those shards take.
	recent, lasting, usual float64

	strained, full, short bool
	// slowness is 0 unless it takes longer over the same work than the twins that speak.
	slowness float64
}

// note takes all the time that the node's copies have worked, and the cores that their shards take by the book.
func (s *strain) note(worked time.Duration, usual float64, cores int, now time.Time) {
	span := now.Sub(s.at)
	busy := (worked - s.worked).Seconds() / span.Seconds()
	first := s.at.IsZero()
	s.at, s.worked = now, worked
	if first || span <= 0 {
		return
	}
	s.recent += (busy - s.recent) * fading(span, strainMemory)
	s.lasting += (busy - s.lasting) * fading(span, slownessMemory)
	s.usual += (usual - s.usual) * fading(span, slownessMemory)

	share := s.recent / float64(cores)
	s.strained = share > strainedShare || s.strained && share > relievedShare
	measured := 1.0
	if s.lasting > measurableCores && s.usual > 0 {
		measured = min(max(s.lasting/s.usual, 1), mostSlowness)
	}
	told := max(s.slowness, 1)
	switch {
	case measured < math.Sqrt(slownessStep):
		s.slowness = 0
	case measured > told*slownessStep || measured < told/slownessStep:
		s.slowness = measured
	}
}

func (s *strain) noteMemory(share float64) {
	s.full = share > fullShare || s.full && share > roomyShare
	s.short = share > shortShare || s.short && share > relievedMemory
}

func fading(span, memory time.Duration) float64 {
	return 1 - math.Exp(-span.Seconds()/memory.Seconds())
}
