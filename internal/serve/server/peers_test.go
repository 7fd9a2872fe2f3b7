package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"hopscope/internal/model/auth"
)

// peerOf starts a server as a node does, and counts the connections that it takes.
func peerOf(t *testing.T, handshakes int, handle http.HandlerFunc) (url string, p peers, opened *atomic.Int32) {
	guard := must(auth.NewGuard(must(auth.Parse(bytes.Repeat([]byte{1}, 32))), func(string) bool { return false }))
	server, serverTLS := httptest.NewUnstartedServer(handle), must(guard.ServerTLS("127.0.0.1"))
	acceptLooks(server.Config, serverTLS)
	paceHandshakes(serverTLS, handshakes)
	opened = new(atomic.Int32)
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			opened.Add(1)
		}
	}
	server.Listener = tls.NewListener(server.Listener, serverTLS)
	server.Start()
	t.Cleanup(server.Close)
	p = newPeers(newConnections())
	p.secure(guard.PeerTLS())
	t.Cleanup(p.close)
	return "https://" + server.Listener.Addr().String(), p, opened
}

func TestQuestionsThatAreCalledOffStopAndCostNoHandshake(t *testing.T) {
	const burst = 40
	var arrived, stopped sync.WaitGroup
	url, p, opened := peerOf(t, 1, func(_ http.ResponseWriter, r *http.Request) {
		arrived.Done()
		<-r.Context().Done()
		stopped.Done()
	})
	for range 5 {
		ctx, cancel := context.WithCancel(t.Context())
		arrived.Add(burst)
		stopped.Add(burst)
		for range burst {
			stopped.Go(func() {
				if response, err := p.looks.RoundTrip(must(http.NewRequestWithContext(ctx, http.MethodPost, url, nil))); err == nil {
					response.Body.Close()
				}
			})
		}
		arrived.Wait()
		cancel()
		stopped.Wait()
	}
	if opened.Load() >= burst {
		t.Errorf("%d questions took %d connections", 5*burst, opened.Load())
	}
}

func TestHandshakesPastTheirPaceFailButNotThoseOfNodes(t *testing.T) {
	url, p, _ := peerOf(t, 0, func(w http.ResponseWriter, r *http.Request) { w.Header().Set("Protocol", r.Proto) })
	protocol := func(by *http.Transport) string {
		response, err := by.RoundTrip(must(http.NewRequest(http.MethodGet, url, nil)))
		if err != nil {
			return "none"
		}
		defer response.Body.Close()
		return response.Header.Get("Protocol")
	}
	agent := &http.Transport{TLSClientConfig: p.streams.TLSClientConfig.Clone()}
	agent.TLSClientConfig.NextProtos = nil
	if a, s, l := protocol(agent), protocol(p.streams), protocol(p.looks); a != "none" || s != "HTTP/1.1" || l != "HTTP/2.0" {
		t.Errorf("an agent got %s, the log %s, and a question %s", a, s, l)
	}
}
