package broker

import (
	"math/rand/v2"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

const (
	origin = clock.Time(1_800_000_000 * time.Second)
	// Probes are so far apart that each count holds one, and a record covers two.
	probeGap, recordGap = 250 * time.Millisecond, 500 * time.Millisecond
)

// records makes both agents' reports of 400 probes. The listener's clock is ahead, and now and then its host drops replies.
func records(random *rand.Rand, loss float64, ahead time.Duration) (sent, heard []evidence.LoanRecord, lost map[clock.Time]bool) {
	lost = map[clock.Time]bool{}
	id := uint16(random.Uint32())
	for i := range time.Duration(200) {
		from := origin.Add(i * recordGap)
		s := evidence.LoanRecord{From: from, Until: from.Add(recordGap)}
		h := evidence.LoanRecord{From: s.From.Add(ahead), Until: s.Until.Add(ahead)}
		for at := s.From; at < s.Until; at, id = at.Add(probeGap), id+1 {
			s.Packets, lost[at] = append(s.Packets, evidence.LoanPacket{At: at, ID: id}), random.Float64() < loss
			reply := evidence.LoanPacket{At: at.Add(ahead + 40*time.Millisecond + time.Duration(random.Int64N(30e6))), ID: id}
			for copies := 1 + random.IntN(2); copies > 0 && !lost[at]; copies-- {
				h.Packets = append(h.Packets, reply)
			}
			h.Packets = append(h.Packets, evidence.LoanPacket{At: reply.At, ID: id + 1000}) // a stranger's
		}
		if random.IntN(20) == 0 {
			h.Packets, h.From = nil, h.Until
		}
		sent, heard = append(sent, s), append(heard, h)
	}
	return sent, heard, lost
}

// deliver loses some records, and lets others overtake.
func deliver(random *rand.Rand, queue *[]evidence.LoanRecord, add func(*evidence.LoanRecord)) {
	q := *queue
	if len(q) == 0 || random.IntN(8) == 0 {
		return
	}
	if other := random.IntN(30); other < min(len(q), 4) {
		q[0], q[other] = q[other], q[0]
	}
	if *queue = q[1:]; random.IntN(20) != 0 {
		add(&q[0])
	}
}

func TestEachProbeCountsAtMostOnceAndWithItsTrueFate(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		ahead := time.Duration(random.Int64N(int64(2*time.Hour))) - time.Hour
		guess := ahead + time.Duration(random.Int64N(int64(2*time.Second))) - time.Second
		sent, heard, lost := records(random, float64(seed%3)*0.15, ahead)
		var j Join
		counted := map[clock.Time]bool{}
		for len(sent)+len(heard) > 0 {
			deliver(random, &sent, j.addSent)
			deliver(random, &heard, j.addHeard)
			j.match(guess, false)
			for _, c := range j.count(0) {
				if wasLost, wasSent := lost[c.At]; !wasSent || counted[c.At] || c.Sent != 1 || (c.Lost == 1) != wasLost {
					t.Fatalf("seed %d: got %+v; sent %v, lost %v, counted before %v", seed, c, wasSent, wasLost, counted[c.At])
				}
				counted[c.At] = true
			}
		}
		if len(counted) < len(lost)/2 {
			t.Errorf("seed %d: only %d of %d probes were counted", seed, len(counted), len(lost))
		}
	}
}

func TestFilterThatComesOrGoesIsNoLoss(t *testing.T) {
	sent, heard, _ := records(rand.New(rand.NewPCG(1, 1)), 0, 0)
	var j Join
	var counted uint32
	for i := range 30 {
		if i < 10 || i >= 20 {
			heard[i].Packets = nil
		}
		j.addSent(&sent[i])
		j.addHeard(&heard[i])
		j.match(0, false)
		for _, c := range j.count(0) {
			if counted += c.Sent; c.Lost > 0 {
				t.Fatalf("record %d gave %+v", i, c)
			}
		}
	}
	if counted < 10 || j.Held < 10 {
		t.Errorf("%d probes were counted, and %d are held", counted, j.Held)
	}
}
