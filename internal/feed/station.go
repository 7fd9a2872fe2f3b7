package feed

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/osrg/gobgp/v3/pkg/packet/bmp"
)

const (
	// longestMessage holds two extended BGP messages, as a Peer Up may.
	longestMessage = 256 << 10
	// maxRoutes are about twenty full tables, and take 1 GiB.
	maxRoutes = 20_000_000
	// tablesArriveIn is how long a new session may take to send its accepted routes, after all that were offered.
	tablesArriveIn = 30 * time.Minute
)

// station takes routers' BMP sessions.
type station struct {
	routers Routers
	metrics *metrics
	log     *slog.Logger

	mu       sync.Mutex
	sessions map[netip.Addr]*session
	// routes counts those of all sessions.
	routes int
	// filters says of each router whether it told what it accepts, when its routes were last taken.
	filters map[netip.Addr]bool
}

type session struct {
	conn  net.Conn
	began time.Time
	table table
}

func newStation(routers Routers, m *metrics, log *slog.Logger) *station {
	return &station{routers: routers, metrics: m, log: log, sessions: map[netip.Addr]*session{}, filters: map[netip.Addr]bool{}}
}

func (s *station) serve(ctx context.Context, listener net.Listener) error {
	var following sync.WaitGroup
	defer following.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		conn, err := listener.Accept()
		if err != nil {
			return unlessEnded(ctx, err)
		}
		router := plain(conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr())
		if _, told := s.routers[router]; !told {
			s.metrics.stranger(protocolBMP, router)
			conn.Close()
			continue
		}
		session := s.begin(router, conn)
		following.Go(func() {
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			err := s.follow(router, session)
			s.end(router, session)
			if ctx.Err() == nil {
				s.log.Warn("a BMP session has ended; its prefixes stay listed for now", "router", router, "cause", err)
			}
		})
	}
}

// unlessEnded drops the error of a listener that was closed on purpose.
func unlessEnded(ctx context.Context, err error) error {
	select {
	case <-ctx.Done():
		return nil
	default:
		return err
	}
}

// begin ends the router's last session, which it may have left with no word.
func (s *station) begin(router netip.Addr, conn net.Conn) *session {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := s.sessions[router]; last != nil {
		last.conn.Close()
	}
	s.sessions[router] = &session{conn: conn, began: time.Now()}
	s.log.Info("a BMP session has begun", "router", router)
	return s.sessions[router]
}

func (s *station) end(router netip.Addr, ended *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ended.conn.Close()
	s.routes -= ended.table.size
	if s.sessions[router] == ended {
		delete(s.sessions, router)
		s.metrics.of[router].routes.Set(0)
	}
}

var errFraming = errors.New("the stream is cut short, or is not BMP of version 3")

// follow passes over a message that does not decode. It gives up only once it cannot find the next.
func (s *station) follow(router netip.Addr, session *session) error {
	stream, counts := bufio.NewReaderSize(session.conn, longestMessage), s.metrics.of[router]
	for {
		message, err := nextMessage(stream)
		if errors.Is(err, errFraming) {
			s.metrics.malformed(protocolBMP, router, err)
		}
		if err != nil {
			return err
		}
		s.mu.Lock()
		before := session.table.size
		err = session.table.take(message)
		s.routes += session.table.size - before
		full := s.routes > maxRoutes && session.table.size > before
		s.mu.Unlock()
		counts.routes.Set(float64(session.table.size))
		switch {
		case full:
			return fmt.Errorf("the routers have over %d routes; have them send only their own best routes, or fewer peers'", maxRoutes)
		case err != nil:
			s.metrics.malformed(protocolBMP, router, err)
		default:
			counts.heard(protocolBMP)
		}
	}
}

// nextMessage returns bytes that are good until the next call.
func nextMessage(stream *bufio.Reader) ([]byte, error) {
	start, err := stream.Peek(bmp.BMP_HEADER_SIZE)
	if len(start) == 0 {
		return nil, err
	}
	var header bmp.BMPHeader
	if err != nil || header.DecodeFromBytes(start) != nil || header.Length < bmp.BMP_HEADER_SIZE || header.Length > longestMessage {
		return nil, errFraming
	}
	message, err := stream.Peek(int(header.Length))
	if errors.Is(err, io.EOF) {
		return nil, errFraming
	}
	if err != nil {
		return nil, err
	}
	_, err = stream.Discard(len(message))
	// GoBGP slices past the end of a short message where it can.
	return slices.Clip(message), err
}

// announcements returns one for each route that any router has now. Only accepted routes count from a router that tells which those are.
// Misled says that an earlier call took the offered routes of such a router, before that was known.
func (s *station) announcements() (all []announcement, misled bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	all = make([]announcement, 0, s.routes)
	for router, session := range s.sessions {
		filtered, known := s.filters[router]
		filters := session.table.filters || filtered && time.Since(session.began) < tablesArriveIn
		misled = misled || known && !filtered && filters
		s.filters[router] = filters
		all = session.table.appendTo(all, filters)
	}
	return all, misled
}
