package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"

	"hopscope/internal/model/clock"
)

const (
	requestWait = 30 * time.Second
	// The pause after a failure doubles up to longestPause, so a receiver that is back waits for under a minute's series.
	// Its own Retry-After counts up to longestAsked.
	longestPause, longestAsked = 30 * time.Second, 10 * time.Minute
	// A request that a rate limit refuses so many times in a row may be larger than the limit's burst.
	throttledTries = 3
	// A request is not split below leastSplit bytes, or a receiver that refuses all would be sent each sample alone.
	leastSplit = 16 << 10
)

var errRejected = errors.New("the receiver will never take some samples")

// An outbox holds the requests of one minute that the receiver has yet to take. None that it took is sent again.
type outbox struct {
	minute   clock.Time
	requests [][]byte
	// rejected says why a request was given up, if any was.
	rejected error
	// failures counts those of the first request, and pause is the time to let pass before its next try.
	failures int
	pause    time.Duration
}

// send posts requests until none is left, or one has to be tried again later.
func (o *outbox) send(ctx context.Context, address string) error {
	for len(o.requests) > 0 {
		answer, err := post(ctx, address, o.requests[0])
		switch {
		case err == nil:
		case answer.status == http.StatusRequestEntityTooLarge && o.split():
			continue
		case isFinal(ctx, address, answer.status):
			o.rejected = fmt.Errorf("%w: %w", errRejected, err)
		default:
			o.backOff(answer)
			return err
		}
		o.requests = o.requests[1:]
		o.failures, o.pause = 0, 0
	}
	return nil
}

func (o *outbox) backOff(answer receipt) {
	o.failures++
	doubled := min(time.Second<<min(o.failures-1, 10), longestPause)
	o.pause = max(doubled, min(answer.retryAfter, longestAsked))
	if answer.status == http.StatusTooManyRequests && o.failures%throttledTries == 0 {
		o.split()
	}
}

// split puts two halves in place of the first request, and reports whether it was large enough.
func (o *outbox) split() bool {
	whole, err := snappy.Decode(nil, o.requests[0])
	if err != nil || len(whole) < leastSplit {
		return false
	}
	cut := 0
	for cut < len(whole)/2 {
		_, _, size := protowire.ConsumeField(whole[cut:])
		cut += size
	}
	if cut == len(whole) {
		return false
	}
	o.requests = slices.Replace(o.requests, 0, 1, snappy.Encode(nil, whole[:cut]), snappy.Encode(nil, whole[cut:]))
	return true
}

// isFinal reports whether a status refuses the request for good. By the specification, every 4xx but 429 does.
// But a receiver that refuses an empty request too, as for a wrong password or path, is as good as down, and its minutes are kept.
func isFinal(ctx context.Context, address string, status int) bool {
	switch status {
	case http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusProxyAuthRequired:
		answer, err := post(ctx, address, snappy.Encode(nil, nil))
		return err == nil || answer.status == http.StatusBadRequest
	case http.StatusTooManyRequests:
		return false
	}
	return status/100 == 4
}

// A receipt is the receiver's answer. It is zero if there was none.
type receipt struct {
	status     int
	retryAfter time.Duration
}

func post(ctx context.Context, address string, body []byte) (receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, requestWait)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return receipt{}, errors.New("its address is no URL")
	}
	request.Header.Set("Content-Type", "application/x-protobuf")
	request.Header.Set("Content-Encoding", "snappy")
	request.Header.Set("User-Agent", "hopscope")
	request.Header.Set("X-Prometheus-Remote-Write-Version", "0.1.0")
	// A redirect may turn the POST into a GET, whose 200 would pass for a receipt.
	client := http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := client.Do(request)
	if failure, quotesURL := errors.AsType[*url.Error](err); quotesURL {
		return receipt{}, failure.Err // The address may hold a secret.
	} else if err != nil {
		return receipt{}, err
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, 256))
	answer := receipt{response.StatusCode, retryAfter(response.Header.Get("Retry-After"))}
	if answer.status/100 == 2 {
		return answer, nil
	}
	return answer, fmt.Errorf("the receiver answers %s: %q", response.Status, text)
}

// retryAfter reads that header, which holds seconds or a date.
func retryAfter(text string) time.Duration {
	if date, err := http.ParseTime(text); err == nil {
		return time.Until(date)
	}
	seconds, _ := strconv.ParseUint(text, 10, 31) // A header that cannot be read asks for no pause.
	return time.Duration(seconds) * time.Second
}
