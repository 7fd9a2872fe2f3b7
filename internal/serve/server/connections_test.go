package server

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"hopscope/internal/model/api"
)

func TestSlowClientsMakeWayAtTheLimit(t *testing.T) {
	tracker := newConnections()
	tracker.limit = 8
	web := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	tracker.bound(web.Config)
	web.Start()
	defer web.Close()
	var slow []net.Conn
	for range 3 * tracker.limit {
		conn := must(net.Dial("tcp", web.Listener.Addr().String()))
		defer conn.Close()
		must(fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: "))
		slow = append(slow, conn)
	}
	response, err := web.Client().Get(web.URL)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	for i, conn := range slow[:2*tracker.limit] {
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		if _, err := io.Copy(io.Discard, conn); os.IsTimeout(err) {
			t.Fatalf("slow client %d is still connected", i)
		}
	}
}

func TestWatchersMakeWayAtTheLimitAndADrainDoesNot(t *testing.T) {
	tracker := newConnections()
	tracker.limit = 8
	begun, ended := make(chan struct{}), make(chan string, 100)
	web := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/" {
			begun <- struct{}{}
			<-r.Context().Done()
			ended <- r.URL.Path
		}
	}))
	tracker.bound(web.Config)
	web.Start()
	defer web.Close()
	for i := range 3 * tracker.limit {
		conn, path := must(net.Dial("tcp", web.Listener.Addr().String())), api.PathWatch
		defer conn.Close()
		if i == 0 {
			path = api.PathDrain
		}
		must(fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: a\r\n\r\n", path))
		select {
		case <-begun:
		case <-time.After(10 * time.Second):
			t.Fatalf("client %d is shut out", i)
		}
	}
	response, err := web.Client().Get(web.URL)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	for range 2*tracker.limit + 1 {
		if path := <-ended; path != api.PathWatch {
			t.Errorf("%s was cut off", path)
		}
	}
}

// closable is a connection that knows whether it was closed.
type closable struct {
	net.Conn
	closed bool
}

func (c *closable) Close() error {
	c.closed = true
	return nil
}

func accepted(tracker *connections, count int) (clients []*closable) {
	for range count {
		clients = append(clients, new(closable))
		tracker.track(clients[len(clients)-1], http.StateNew)
	}
	return clients
}

func stillOpen(clients []*closable) (count int) {
	for _, c := range clients {
		if !c.closed {
			count++
		}
	}
	return count
}

func TestConnectionsToOtherNodesCountTowardsTheLimit(t *testing.T) {
	tracker := newConnections()
	tracker.limit = 8
	peer := must(net.Listen("tcp", "127.0.0.1:0"))
	defer peer.Close()
	clients := accepted(tracker, tracker.limit)
	var dialed []net.Conn
	for range 3 {
		dialed = append(dialed, must(tracker.dial(t.Context(), "tcp", peer.Addr().String())))
	}
	if open := stillOpen(clients); open != 5 {
		t.Errorf("%d clients are open beside 3 nodes", open)
	}
	for _, conn := range dialed {
		conn.Close()
	}
	clients = append(clients, accepted(tracker, tracker.limit)...)
	if open := stillOpen(clients); open != tracker.limit {
		t.Errorf("%d clients are open once the nodes have gone", open)
	}
}

func TestAConnectionThatMadeWayMakesWayNoSecondTime(t *testing.T) {
	tracker := newConnections()
	tracker.limit = 8
	clients := accepted(tracker, tracker.limit+1)
	// Its last request ends only now.
	tracker.track(clients[0], http.StateIdle)
	clients = append(clients, accepted(tracker, 2*tracker.limit)...)
	if open := stillOpen(clients); open != tracker.limit {
		t.Errorf("%d clients are open", open)
	}
}
