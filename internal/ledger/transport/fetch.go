package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"hopscope/internal/ledger/store"
)

const (
	// fetchLimit bounds the transfer of one segment's worth of entries.
	fetchLimit      = 2 * time.Minute
	fetchQuietLimit = 15 * time.Second
)

// Item names the committed entries From to To of a cluster's log.
type Item struct {
	Cluster, From, To uint64
	// Piece asks only for the last of them, as many as one file holds.
	Piece bool
}

const itemFormat = "%d:%d-%d"

// Fetch hands use what the peer's Node.CopyItem writes.
func (t *Transport) Fetch(ctx context.Context, addr string, item Item, use func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, fetchLimit)
	defer cancel()
	// A peer that is paused or cut off must not keep the caller from the next one.
	quiet := time.AfterFunc(fetchQuietLimit, cancel)
	defer quiet.Stop()
	key := "item"
	if item.Piece {
		key = "piece"
	}
	query := url.Values{key: {fmt.Sprintf(itemFormat, item.Cluster, item.From, item.To)}}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, t.url(addr, storedPath, query), nil)
	if err != nil {
		return err
	}
	resp, err := t.RoundTripper.RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if err := t.recheck(resp); err != nil {
		return err
	}
	if resp.StatusCode == http.StatusGone {
		return store.ErrTrimmed
	} else if resp.StatusCode != http.StatusOK {
		return refusal(resp)
	}
	return use(bufio.NewReader(watchedReader{resp.Body, quiet}))
}

// watchedReader runs a timer only while it waits for bytes.
type watchedReader struct {
	io.Reader
	quiet *time.Timer
}

func (r watchedReader) Read(p []byte) (int, error) {
	r.quiet.Reset(fetchQuietLimit)
	defer r.quiet.Stop()
	return r.Reader.Read(p)
}

func refusal(resp *http.Response) error {
	reason, _ := io.ReadAll(io.LimitReader(resp.Body, 512))
	return fmt.Errorf("the peer refused (%s): %s", resp.Status, strings.TrimSpace(string(reason)))
}

func (t *Transport) serveItem(w http.ResponseWriter, req *http.Request) {
	item := Item{Piece: req.FormValue("piece") != ""}
	_, err := fmt.Sscanf(req.FormValue("item")+req.FormValue("piece"), itemFormat, &item.Cluster, &item.From, &item.To)
	if err == nil {
		control, deadline := http.NewResponseController(w), time.Now().Add(fetchLimit)
		err = errors.Join(control.SetReadDeadline(deadline), control.SetWriteDeadline(deadline))
	}
	if err == nil {
		err = t.Node.CopyItem(req.Context(), item, w)
	}
	if errors.Is(err, store.ErrTrimmed) && item.Piece {
		http.Error(w, err.Error(), http.StatusGone)
	} else if err != nil {
		// If some frames have gone already, this text fails the receiver's checksum.
		http.Error(w, err.Error(), http.StatusNotFound)
	}
}
