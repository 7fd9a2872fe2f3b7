package scavenger

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// path is a link with one queue, which other traffic fills at a steady rate. Rates are bytes a second.
type path struct {
	rtt         time.Duration
	rate, other float64
}

// run sends for 12 s, and returns the rate and the mean queue of the last 6.
func (p path) run() (rate float64, queue time.Duration) {
	const step, half = 250 * time.Microsecond, 6 * time.Second
	type packet struct {
		size        int64
		sent, acked time.Duration
	}
	var w window
	var flying []packet
	var busyUntil time.Duration
	var acked, before int64
	s := sample{rtt: p.rtt, baseRTT: p.rtt}
	enqueue := func(now time.Duration, size float64) {
		busyUntil = max(busyUntil, now) + time.Duration(size/p.rate*float64(time.Second))
	}
	for now := time.Duration(0); now < 2*half; now += step {
		for ; len(flying) > 0 && flying[0].acked <= now; flying = flying[1:] {
			first := flying[0]
			acked, s.pending, s.rtt = acked+first.size, s.pending-first.size, s.rtt+(first.acked-first.sent-s.rtt)/8
		}
		enqueue(now, p.other*step.Seconds())
		for room := w.room(s, time.Unix(0, int64(now))); room >= leastWrite; room -= leastWrite {
			enqueue(now, leastWrite)
			flying, s.pending = append(flying, packet{leastWrite, now, busyUntil + p.rtt}), s.pending+leastWrite
		}
		if now < half {
			before = acked
		} else {
			queue += max(busyUntil-now, 0)
		}
	}
	return float64(acked-before) / half.Seconds(), queue / (half / step)
}

func TestItTakesWhatIsSpareAndKeepsTheQueueShort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 60 {
		p := path{rtt: time.Duration(1+random.IntN(200)) * time.Millisecond, rate: float64(int(2) << random.IntN(7) << 20)}
		p.other = p.rate * 0.8 * random.Float64()
		rate, queue := p.run()
		if spare := p.rate - p.other; rate < 0.8*spare || queue > 20*time.Millisecond+p.rtt*2/3 {
			t.Errorf("%+v: it got %.0f%% of what was spare, with a queue of %v", p, 100*rate/spare, queue)
		}
	}
}

func TestTheBodyArrivesWholeUnlessItsReaderLeaves(t *testing.T) {
	type connKey struct{}
	body, sent := make([]byte, 24<<20), make(chan error, 1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(body)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		sent <- Send(r.Context(), w, r.Context().Value(connKey{}).(net.Conn), body)
	}))
	server.Config.ConnContext = func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) }
	server.StartTLS()
	defer server.Close()
	for _, wanted := range []int{len(body), 1} {
		response, err := server.Client().Get(server.URL)
		if err != nil {
			t.Fatal(err)
		}
		got, _ := io.ReadAll(io.LimitReader(response.Body, int64(wanted)))
		response.Body.Close()
		if err := <-sent; !bytes.Equal(got, body[:wanted]) || (err == nil) != (wanted == len(body)) {
			t.Errorf("%d of %d bytes came, and the sender says %v", len(got), wanted, err)
		}
	}
}
