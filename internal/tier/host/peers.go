package host

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime/debug"
	"strconv"
	"time"

	"hopscope/internal/tier"
)

// PathPrefix is where Handler must be mounted, for other nodes only.
const PathPrefix = "/tier/"

const (
	headerCluster = "Hopscope-Cluster"
	// maxRequest is far above any question or bundle of plans.
	maxRequest = 32 << 20
	// slowestRate bounds the time that a peer may take over an answer.
	slowestRate = 256 << 10
)

type handler func(http.ResponseWriter, *http.Request, tier.ID) error

// Handler serves the other nodes.
func (h *Host) Handler() http.Handler {
	mux := http.NewServeMux()
	handle := func(pattern string, serve handler) {
		mux.HandleFunc("POST "+PathPrefix+pattern, func(w http.ResponseWriter, r *http.Request) {
			<-h.started
			var id tier.ID
			var err error
			if r.Header.Get(headerCluster) != h.cluster() {
				err = errors.New("this node is of another cluster")
			} else if name := r.PathValue("shard"); name != "" {
				id, err = tier.ParseID(name)
			}
			if r.Body = http.MaxBytesReader(w, r.Body, maxRequest); err == nil {
				err = serve(w, r, id)
			}
			if err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
			}
		})
	}
	handle("{shard}/snapshot", h.serveSnapshot)
	handle("{shard}/answer", h.inOneHistory(h.serveAnswer))
	handle("{shard}/atlas", h.inOneHistory(h.serveAtlas))
	handle("plans", h.inOneHistory(h.servePlans))
	handle("past", h.inOneHistory(func(w http.ResponseWriter, r *http.Request, _ tier.ID) error { return h.Past.ServePeer(w, r) }))
	return mux
}

func (h *Host) cluster() string { return strconv.FormatUint(h.ledger.Status().Cluster, 10) }

func writeBytes(w http.ResponseWriter, body []byte) {
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	// These fail only if the caller has gone.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(applyWait + time.Duration(len(body)/slowestRate)*time.Second))
	_, _ = w.Write(body)
}

func (h *Host) call(ctx context.Context, addr, path string, body []byte, read func(*http.Response) error) error {
	return h.callBy(ctx, h.Peers, addr, path, body, read)
}

func (h *Host) callBy(ctx context.Context, network http.RoundTripper, addr, path string, body []byte, read func(*http.Response) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, h.Scheme+"://"+addr+PathPrefix+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set(headerCluster, h.cluster())
	h.stampApplied(request.Header)
	response, err := network.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("%s: %w", addr, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(response.Body, 256))
		return fmt.Errorf("%s: %s", addr, bytes.TrimSpace(text))
	}
	if err := h.checkApplied(response.Header); err != nil {
		return fmt.Errorf("%s: %w", addr, err)
	}
	return read(response)
}

// survive keeps a bug in a look-up from ending the node.
func survive(do func()) (crash error) {
	defer func() {
		if cause := recover(); cause != nil {
			crash = fmt.Errorf("a look at a shard crashed: %v\n%s", cause, debug.Stack())
		}
	}()
	do()
	return nil
}
