package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"

	"hopscope/internal/model/series"
)

// receiverOf answers each request by its number of samples, and counts those that it takes.
func receiverOf(t *testing.T, answer func(samples int, header http.Header) int) (address string, taken map[string]int) {
	taken = map[string]int{}
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		samples := fieldsOf(must(snappy.Decode(nil, must(io.ReadAll(r.Body)))), 1)
		status := answer(len(samples), w.Header())
		for i := 0; status/100 == 2 && i < len(samples); i++ {
			taken[string(samples[i])]++
		}
		w.WriteHeader(status)
	}))
	t.Cleanup(receiver.Close)
	return receiver.URL, taken
}

// outboxOf holds three requests of 1,000 samples.
func outboxOf() *outbox {
	out := new(outbox)
	for request := range 3 {
		var body []byte
		for i := range 1000 {
			body = appendSample(body, []string{"__name__", fmt.Sprint("sample_", request, "_", i)}, epoch, 1)
		}
		out.requests = append(out.requests, snappy.Encode(nil, body))
	}
	return out
}

func TestRemoteWriteDeliversEachSampleOnce(t *testing.T) {
	tries := 0
	everyOther := func(status int) func(int) int {
		return func(int) int { return []int{status, http.StatusNoContent}[tries%2] }
	}
	over := func(most, status int) func(int) int {
		return func(samples int) int { return []int{http.StatusNoContent, status}[min(samples/most, 1)] }
	}
	for name, answer := range map[string]func(samples int) int{
		"a rate limit":        everyOther(http.StatusTooManyRequests),
		"a busy receiver":     everyOther(http.StatusServiceUnavailable),
		"a limit on bodies":   over(300, http.StatusRequestEntityTooLarge),
		"a small burst":       over(600, http.StatusTooManyRequests),
		"a password, for now": func(int) int { return []int{http.StatusUnauthorized, http.StatusNoContent}[min(tries/7, 1)] },
	} {
		tries = 0
		address, taken := receiverOf(t, func(samples int, _ http.Header) int {
			tries++
			return answer(samples)
		})
		out := outboxOf()
		for tries < 100 && out.send(t.Context(), address) != nil {
			continue
		}
		total := 0
		for _, times := range taken {
			total += times
		}
		if len(taken) != 3000 || total != 3000 || out.rejected != nil {
			t.Errorf("behind %s, %d samples came %d times: %v", name, len(taken), total, out.rejected)
		}
	}
}

func TestRemoteWriteRepeatsNoRequestThatIsRefusedForGood(t *testing.T) {
	for _, status := range []int{400, 403, 409, 415, 422} {
		refusals := 0
		address, taken := receiverOf(t, func(samples int, _ http.Header) int {
			if refusals > 0 || samples == 0 {
				return http.StatusNoContent
			}
			refusals++
			return status
		})
		out := outboxOf()
		if err := out.send(t.Context(), address); err != nil || len(taken) != 2000 || !errors.Is(out.rejected, errRejected) {
			t.Errorf("after a %d, %d samples came: %v, %v", status, len(taken), err, out.rejected)
		}
	}
}

func TestRemoteWriteBacksOff(t *testing.T) {
	asked := ""
	address, _ := receiverOf(t, func(_ int, header http.Header) int {
		header.Set("Retry-After", asked)
		return http.StatusServiceUnavailable
	})
	out := outboxOf()
	var pauses []time.Duration
	for _, asked = range []string{"", "", "soon", "1", "", "", "", "120", "86400"} {
		if out.send(t.Context(), address) != nil {
			pauses = append(pauses, out.pause)
		}
	}
	if got := fmt.Sprint(pauses); got != "[1s 2s 4s 8s 16s 30s 30s 2m0s 10m0s]" {
		t.Error(got)
	}
}

func TestRemoteWriteEndsTheSeriesThatAMinuteLacks(t *testing.T) {
	c := newCluster(t, 1)
	c.count(epoch, true, series.Cell{Sent: 3, RTT: 50_000}, series.SiteKey("dead"), series.SiteKey("gone"), series.SiteKey("well"))
	c.count(minute(1), true, series.Cell{Sent: 3, Lost: 3}, series.SiteKey("dead"))
	c.count(minute(1), true, series.Cell{Sent: 3, RTT: 50_000}, series.SiteKey("well"))
	c.settle()
	address, taken := receiverOf(t, func(int, http.Header) int { return http.StatusNoContent })
	must(0, c.nodes[0].exportMinute(t.Context(), Remote{URL: address, Kinds: []string{"site"}}, present, minute(1), new(outbox)))
	var ended []string
	for sample := range taken {
		labels, value := fieldsOf([]byte(sample), 1), fieldsOf([]byte(sample), 2)[0][1:]
		if binary.LittleEndian.Uint64(value) == 0x7ff0000000000002 {
			ended = append(ended, fmt.Sprintf("%s %s", fieldsOf(labels[2], 2)[0], fieldsOf(labels[0], 2)[0][len("hopscope_site_"):]))
		}
	}
	slices.Sort(ended)
	want := []string{"dead added_seconds", "dead rtt_seconds", "gone added_seconds", "gone lost", "gone rtt_seconds", "gone sent"}
	if !slices.Equal(ended, want) {
		t.Errorf("it ends %q", ended)
	}
}
