package server

import (
	"context"
	"crypto/tls"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	// handshakesPerCore take about a sixth of it each second. Twice as many may come at once.
	handshakesPerCore = 400
	// handshakePatience leaves a client, which waits for dialTimeout, time to finish. Work for one that has gone would be wasted.
	handshakePatience = 2 * time.Second
)

// paceHandshakes keeps a fleet that dials all at once from taking the cores that would serve it. Other nodes do not wait behind it.
func paceHandshakes(serverTLS *tls.Config, perSecond int) {
	limiter := rate.NewLimiter(rate.Limit(perSecond), 2*perSecond)
	serverTLS.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, nodeProtocol) {
			return nil, nil //nolint:nilnil // That keeps the listener's settings.
		}
		ctx, cancel := context.WithTimeout(hello.Context(), handshakePatience)
		defer cancel()
		return nil, limiter.Wait(ctx)
	}
}
