// Package scrape serves the health and metrics of a program that is no node.
package scrape

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"
)

// Askers must not take the files and the time that the program's own work needs.
const (
	maxAskers    = 16
	askerTimeout = 10 * time.Second
)

// Mux serves /healthz, and at /metrics the process's with those in the registry.
func Mux(registry *prometheus.Registry) *http.ServeMux {
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	return mux
}

// Serve answers at addr until it is closed.
func Serve(addr string, handler http.Handler) (io.Closer, error) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("--metrics: %w", err)
	}
	server := &http.Server{Handler: handler, ReadTimeout: askerTimeout, WriteTimeout: askerTimeout}
	go server.Serve(netutil.LimitListener(listener, maxAskers)) //nolint:errcheck // It ends when the server is closed.
	return server, nil
}
