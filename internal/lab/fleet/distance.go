package fleet

import (
	"context"
	"net/http"
	"sync"
	"time"

	"hopscope/internal/base/wait"
)

// handshakes is the round trips that TCP and TLS 1.3 take before a first request.
const handshakes = 2

// distant puts a round trip between one client and the nodes. It delays whole
// requests, so it has no bandwidth, loss or slow start.
type distant struct {
	next      http.RoundTripper
	roundTrip time.Duration
	// connected holds the nodes that answered the last request to them.
	connected sync.Map
}

func (d *distant) RoundTrip(r *http.Request) (*http.Response, error) {
	there := d.roundTrip / 2
	_, connected := d.connected.Load(r.URL.Host)
	if !connected {
		there += handshakes * d.roundTrip
	}
	if !wait.Sleep(r.Context(), there) {
		return nil, context.Cause(r.Context())
	}
	response, err := d.next.RoundTrip(r)
	if err != nil {
		d.connected.Delete(r.URL.Host)
	} else if !connected {
		d.connected.Store(r.URL.Host, true)
	}
	// If the request is cancelled meanwhile, reading the body says so.
	wait.Sleep(r.Context(), d.roundTrip/2)
	return response, err
}
