package express

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

type serialKey struct{}

// echo is a server that describes each request, and counts those that came by the lane.
type echo struct {
	*httptest.Server
	lane          *Lane
	express, open atomic.Int64
}

func newEcho(t *testing.T, withLane, secure bool, idle time.Duration) *echo {
	e := new(echo)
	e.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, express := w.(*exchange); express {
			e.express.Add(1)
		}
		switch r.Header.Get("Do") {
		case "refuse":
			w.WriteHeader(http.StatusForbidden)
			return
		case "panic":
			panic(http.ErrAbortHandler)
		}
		body, err := io.ReadAll(r.Body)
		text := fmt.Sprintln(r.Method, r.URL, r.Host, r.Header, r.ContentLength, r.TLS != nil, r.Context().Err(), r.Context().Value(serialKey{}), string(body), err)
		if r.Header.Get("Do") == "ramble" {
			text += strings.Repeat("y", smallBytes)
		}
		w.Header().Set("Content-Length", strconv.Itoa(len(text)))
		w.Header().Set("Content-Type", "text/plain")
		_, _ = io.WriteString(w, text)
		if withLane && err == nil {
			e.lane.Take(w, r)
		}
	}))
	server, serial := e.Config, 0
	server.ReadTimeout, server.WriteTimeout, server.IdleTimeout = time.Minute, time.Minute, idle
	server.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		if ctx.Value(serialKey{}) != nil {
			return ctx
		}
		serial++
		return context.WithValue(ctx, serialKey{}, serial)
	}
	server.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			e.open.Add(-1)
		}
	}
	e.lane = New(server, Form{Path: "/b", MaxBody: 6000, Headers: []string{"Do", "Note"}})
	// httptest's own tracking of connections cannot follow one that comes back.
	listener := e.Listener
	if secure {
		certified := httptest.NewTLSServer(nil)
		certified.Close()
		listener = tls.NewListener(listener, certified.TLS)
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		server.Close()
		e.lane.Close()
	})
	return e
}

func (e *echo) dial(t *testing.T, secure bool) (net.Conn, *bufio.Reader) {
	c, err := net.Dial("tcp", e.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	e.open.Add(1)
	if secure {
		c = tls.Client(c, &tls.Config{InsecureSkipVerify: true})
	}
	t.Cleanup(func() { c.Close() })
	_ = c.SetDeadline(time.Now().Add(time.Minute))
	return c, bufio.NewReader(c)
}

func post(headers string, size int) string {
	return fmt.Sprintf("POST /b HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n%s\r\n%s", size, headers, strings.Repeat("x", size))
}

func answer(in *bufio.Reader) string {
	response, err := http.ReadResponse(in, nil)
	if err != nil {
		return "none"
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return fmt.Sprint(response.Status, response.Header.Get("Content-Type"), string(body), err)
}

func send(c net.Conn, in *bufio.Reader, request string) string {
	_, _ = io.WriteString(c, request)
	return answer(in)
}

// These leave the connection open.
var lasting = []string{
	post("", 0), post("", 10), post("", 10), post("Note: a b\r\n", 5000), post("note: lower\r\n", 3), post("Do: refuse\r\n", 5000),
	post("Do: ramble\r\n", 3), post("", 6001), post("Other: 1\r\n", 3), post("Note: 1\r\nNote: 2\r\n", 3), post("Note:  padded \r\n", 3), post("Note:tight\r\n", 3),
	post("Note: \r\n", 3), post("Note: a\r\n folded\r\n", 3), post("Note: a\nDo: refuse\r\n", 3), post("Note: é\r\n", 3),
	post("Content-Length: 3\r\n", 3), post("Note: "+strings.Repeat("n", 5000)+"\r\n", 3),
	"GET /b HTTP/1.1\r\nHost: a\r\n\r\n", "POST /b HTTP/1.1\r\nHost: a\r\n\r\n", "POST /b?q HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\nx",
	"POST /b HTTP/1.1\r\nHost: b\r\nContent-Length: 1\r\n\r\nx",
	"POST /b HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n",
}

var final = []string{
	post("Connection: close\r\n", 3), post("Content-Length: 4\r\n", 3), post("Do: panic\r\n", 3), post("Note : a\r\n", 3), post("Note: \x00\r\n", 3),
	"POST /b HTTP/1.1\r\nHost: a\r\nContent-Length: +1\r\n\r\nx", "POST /b HTTP/1.1\r\nContent-Length: 1\r\n\r\nx", "POST /b HTTP/1.1\r\n\r\n",
	"POST /b HTTP/1.0\r\nHost: a\r\nContent-Length: 1\r\n\r\nx",
}

func TestAnswersAreThoseOfNetHTTP(t *testing.T) {
	for _, secure := range []bool{false, true} {
		plain, express := newEcho(t, false, secure, time.Minute), newEcho(t, true, secure, time.Minute)
		for seed := range uint64(len(final) * 3) {
			answers := func(e *echo) (all []string) {
				dice := rand.New(rand.NewPCG(seed, 0))
				c, in := e.dial(t, secure)
				for range 20 {
					// Several at once, and cut anywhere, so that a change of hands finds bytes read ahead.
					text, count := "", 1+dice.IntN(3)
					for range count {
						text += lasting[dice.IntN(1+dice.IntN(len(lasting)))]
					}
					cut := dice.IntN(len(text))
					_, _ = io.WriteString(c, text[:cut])
					_, _ = io.WriteString(c, text[cut:])
					for range count {
						all = append(all, answer(in))
					}
				}
				return append(all, send(c, in, post("", 1)), send(c, in, final[int(seed)%len(final)]), send(c, in, post("", 1)))
			}
			want, got := answers(plain), answers(express)
			for i := range want {
				if got[i] != want[i] || got[i] == "none" && i < len(want)-2 {
					t.Fatalf("TLS %v, seed %d, answer %d:\ngot  %.300s\nwant %.300s", secure, seed, i, got[i], want[i])
				}
			}
		}
		if n := express.express.Load(); n < 100 {
			t.Errorf("only %d requests came by the lane", n)
		}
	}
}

func TestABodyThatIsCutShortIsAnError(t *testing.T) {
	e := newEcho(t, true, false, time.Minute)
	c, in := e.dial(t, false)
	send(c, in, post("", 1))
	_, _ = io.WriteString(c, strings.TrimSuffix(post("", 10), "xx"))
	_ = c.(*net.TCPConn).CloseWrite()
	if got := answer(in); !strings.Contains(got, io.ErrUnexpectedEOF.Error()) || e.express.Load() != 1 {
		t.Error(got)
	}
}

func TestConnectionsEndWhenIdleAndWithTheLane(t *testing.T) {
	for idle, end := range map[time.Duration]func(*Lane){50 * time.Millisecond: func(*Lane) {}, time.Hour: (*Lane).Close} {
		e := newEcho(t, true, false, idle)
		c, in := e.dial(t, false)
		send(c, in, post("", 1))
		end(e.lane)
		if _, err := in.ReadByte(); err == nil || os.IsTimeout(err) {
			t.Fatalf("idle %v: %v", idle, err)
		}
		for deadline := time.Now().Add(time.Minute); e.open.Load() != 0; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("idle %v: the server was not told", idle)
			}
		}
	}
}
