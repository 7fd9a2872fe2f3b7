// Package client calls a cluster through whichever of its nodes answers.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

const (
	dialTimeout    = 3 * time.Second
	defaultTimeout = 8 * time.Second
	// Under overload a client uses each node now and then, and a handshake costs far more than a batch.
	idleTimeout = 30 * time.Second
	maxIdle     = 16
	// A node that takes a body slower than this is treated as down.
	slowestBytesPerSecond = 256 << 10
	maxAnswerBytes        = 2 * api.MaxSettingBytes
)

// Client has its own connections, and is safe for concurrent use.
type Client struct {
	credential atomic.Pointer[auth.Credential]
	transport  *http.Transport
	network    http.RoundTripper
	nodes      *rota
	vetter     *vetter
}

// New makes a client of the nodes at servers, each HOST:PORT. The credential may be nil.
func New(servers []string, credential *auth.Credential) (*Client, error) {
	if len(servers) == 0 {
		return nil, errors.New("no server is given")
	}
	addrs := make([]string, len(servers))
	for i, server := range servers {
		addrs[i] = strings.TrimSpace(server)
		_, port, err := net.SplitHostPort(addrs[i])
		if err == nil {
			_, err = strconv.ParseUint(port, 10, 16)
		}
		if err != nil {
			return nil, fmt.Errorf("server %q is not HOST:PORT", server)
		}
	}
	transport := &http.Transport{
		TLSClientConfig:     credential.ClientTLS(),
		TLSHandshakeTimeout: dialTimeout,
		IdleConnTimeout:     idleTimeout,
		MaxIdleConnsPerHost: maxIdle,
	}
	transport.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		return processSockets().dial(ctx, network, addr, transport.CloseIdleConnections)
	}
	c := &Client{nodes: newRota(addrs), transport: transport, network: transport}
	c.credential.Store(credential)
	if credential != nil {
		c.vetter = newVetter(addrs, credential)
		transport.TLSClientConfig.VerifyConnection = c.vetter.check
	}
	return c, nil
}

// NewOfOne makes a client that calls only node, and asks the other servers whether that node is revoked.
func NewOfOne(node string, servers []string, credential *auth.Credential) (*Client, error) {
	node = strings.TrimSpace(node)
	others := slices.DeleteFunc(slices.Clone(servers), func(server string) bool { return strings.TrimSpace(server) == node })
	c, err := New(append(others, node), credential)
	if err == nil {
		c.nodes = newRota([]string{node})
	}
	return c, err
}

// Intercept passes every attempt through wrap. It must come before the first call.
func (c *Client) Intercept(wrap func(http.RoundTripper) http.RoundTripper) {
	c.network = wrap(c.network)
}

// Use has later calls show another token of the same cluster.
func (c *Client) Use(credential *auth.Credential) { c.credential.Store(credential) }

// Prefer has calls go first to a node, if it is among the client's. The client still leaves it when it is slow or down, and moves to it at most once a minute.
func (c *Client) Prefer(node string) { c.nodes.prefer(node) }

// Close gives back the client's idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// Request is a call that is safe to repeat: it may reach several nodes.
type Request struct {
	// Path may end in a query.
	Method, Path string
	// Body may still be read after the call returns, so it must not be reused.
	Body []byte
	// Header, if set, adds headers to each attempt. It may run concurrently.
	Header func(http.Header)
	// Answered, if set, sees the headers of each 200. It may run concurrently, and after the call.
	Answered func(http.Header)
	// Timeout bounds each node's attempt, and starts again while a long answer comes. The default grows with Body from 8 s.
	Timeout time.Duration
	// Patience, if longer than the usual, is how long the first node is left to answer alone.
	Patience time.Duration
}

// Do is Call for a request with no options.
func (c *Client) Do(ctx context.Context, method, path string, body []byte, out any) error {
	return c.Call(ctx, Request{Method: method, Path: path, Body: body}, out)
}

// Call tries each node at most once, and decodes the first answer into out: a
// JSON value, an *api.Ack, a *[]byte for the raw body, or nil. A refusal is an *api.Error.
func (c *Client) Call(ctx context.Context, r Request, out any) error {
	if r.Timeout == 0 {
		r.Timeout = defaultTimeout + time.Duration(len(r.Body)/slowestBytesPerSecond)*time.Second
	}
	body, release, err := race(ctx, c.nodes, r.Timeout, r.Patience, func(ctx context.Context, node string, advance func()) ([]byte, error) {
		body, err := c.open(ctx, node, r)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		return io.ReadAll(&advancing{Reader: io.LimitReader(body, maxAnswerBytes), advance: advance})
	})
	if err != nil {
		return err
	}
	release()
	switch out := out.(type) {
	case nil:
		return nil
	case *[]byte:
		*out = body
	case *api.Ack:
		err = out.UnmarshalBinary(body)
	default:
		err = json.Unmarshal(body, out)
	}
	if err != nil {
		return fmt.Errorf("the answer to %s is not from Hopscope: %w", r.Path, err)
	}
	return nil
}

// advancing tells of each piece of an answer. A trickle of bytes must not hold a client for ever.
type advancing struct {
	io.Reader
	advance func()
	untold  int
}

func (a *advancing) Read(into []byte) (int, error) {
	const piece = 8 << 10
	n, err := a.Reader.Read(into)
	if a.untold += n; a.untold >= piece {
		a.untold = 0
		a.advance()
	}
	return n, err
}

// Stream opens a GET whose answer goes on until ctx ends or it is closed.
func (c *Client) Stream(ctx context.Context, path string) (io.ReadCloser, error) {
	body, release, err := race(ctx, c.nodes, defaultTimeout, 0, func(ctx context.Context, node string, _ func()) (io.Reader, error) {
		return c.open(ctx, node, Request{Method: http.MethodGet, Path: path})
	})
	if err != nil {
		return nil, err
	}
	return stream{body, release}, nil
}

type stream struct {
	io.Reader
	cancel func()
}

func (s stream) Close() error {
	s.cancel()
	return nil
}

// open returns the body of one node's 200.
func (c *Client) open(ctx context.Context, node string, r Request) (io.ReadCloser, error) {
	credential := c.credential.Load()
	base := url.URL{Scheme: credential.Scheme(), Host: node}
	request, err := http.NewRequestWithContext(ctx, r.Method, base.String()+r.Path, bytes.NewReader(r.Body))
	if err != nil {
		return nil, err
	}
	credential.Authorize(request.Header)
	// This lets the transport repeat the request if a kept connection has died.
	request.Header["Idempotency-Key"] = nil
	if r.Header != nil {
		r.Header(request.Header)
	}
	response, err := c.network.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.TLS != nil {
		if err := c.vetter.check(*response.TLS); err != nil {
			defer c.Close()
			return nil, errors.Join(err, response.Body.Close())
		}
	}
	if response.StatusCode == http.StatusOK {
		if r.Answered != nil {
			r.Answered(response.Header)
		}
		return response.Body, nil
	}
	defer response.Body.Close()
	err = refusal(response)
	c.leaveBalancedNode(err)
	return nil, err
}

// leaveBalancedNode hangs up on a node that has no quorum, if the client has only one address. That may be a
// load balancer's, which can give it another node only on a new connection. Each handshake comes out of the budget.
func (c *Client) leaveBalancedNode(err error) {
	refused, ok := errors.AsType[*api.Error](err)
	if !ok || refused.Code != api.NoQuorum || len(c.nodes.addrs) > 1 {
		return
	}
	if c.nodes.retries.Allow() {
		c.Close()
	}
}

func refusal(response *http.Response) error {
	text, err := io.ReadAll(io.LimitReader(response.Body, 64<<10))
	if err != nil {
		return err
	}
	var refused api.Error
	if json.Unmarshal(text, &refused) == nil && refused.Code != "" {
		return &refused
	}
	if bytes.Contains(text, []byte("HTTP request to an HTTPS server")) {
		return api.Errorf(api.Unauthorized, "this cluster needs a credential; give --secret-file")
	}
	return fmt.Errorf("%s: %.200q", response.Status, bytes.TrimSpace(text))
}
