package server

import (
	"crypto/tls"
	"net/http"
	"time"

	"hopscope/internal/ledger"
)

const (
	// nodeProtocol is offered in a handshake, and never chosen. It says that the caller is a node, before a certificate can.
	nodeProtocol = "hopscope-node"
	// A shared connection that is silent for pingAfter is tested, and given up after dialTimeout more.
	pingAfter = time.Second
	// lookConnections bounds the dials that a burst of questions starts, before the first has given them all a connection.
	lookConnections = 2
	lookIdleTimeout = time.Minute
)

// peers reaches the other nodes.
type peers struct {
	// streams gives each request a connection, so that neither the log nor a transfer waits for another.
	streams *http.Transport
	// looks carries the questions to shards. They come in bursts and are often called off, which under HTTP/1 would cost a handshake each.
	looks *http.Transport
}

func newPeers(c *connections) peers {
	var shared http.Protocols
	shared.SetHTTP2(true)
	shared.SetUnencryptedHTTP2(true)
	return peers{
		streams: &http.Transport{DialContext: c.dial, TLSHandshakeTimeout: dialTimeout, WriteBufferSize: ledger.WriteBuffer, MaxIdleConnsPerHost: 8},
		looks: &http.Transport{
			DialContext: c.dial, TLSHandshakeTimeout: dialTimeout, MaxConnsPerHost: lookConnections, IdleConnTimeout: lookIdleTimeout,
			Protocols: &shared, HTTP2: &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: dialTimeout},
		},
	}
}

func (p peers) secure(config *tls.Config) {
	p.streams.TLSClientConfig, p.looks.TLSClientConfig = config.Clone(), config.Clone()
	p.streams.TLSClientConfig.NextProtos = []string{"http/1.1", nodeProtocol}
	p.looks.TLSClientConfig.NextProtos = []string{"h2", nodeProtocol}
}

func (p peers) close() {
	p.streams.CloseIdleConnections()
	p.looks.CloseIdleConnections()
}

// acceptLooks has a server speak HTTP/2, but only to a caller that offers nothing else. Its TLS may be nil.
func acceptLooks(web *http.Server, serverTLS *tls.Config) {
	web.Protocols = new(http.Protocols)
	web.Protocols.SetHTTP1(true)
	web.Protocols.SetHTTP2(true)
	web.Protocols.SetUnencryptedHTTP2(serverTLS == nil)
	if serverTLS != nil {
		serverTLS.NextProtos = []string{"http/1.1", "h2"}
	}
}
