package importer

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/gzip"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/base/progress"
	"hopscope/internal/client"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
)

// cluster is the real replicated state behind a network that fails at random.
type cluster struct {
	sync.Mutex
	client *client.Client
	state  *state.State
	// After its quota of chunks it has no quorum.
	quota int
	flaky bool
}

func newCluster(t *testing.T, flaky bool) *cluster {
	t.Parallel()
	c := &cluster{state: state.New(), quota: 1 << 30, flaky: flaky}
	server := httptest.NewServer(c)
	t.Cleanup(server.Close)
	var err error
	if c.client, err = client.New([]string{server.Listener.Addr().String()}, nil); err != nil {
		t.Fatal(err)
	}
	return c
}

func (c *cluster) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	c.Lock()
	defer c.Unlock()
	answer := c.answer(r.URL.Path, body)
	if refusal, ok := answer.(*api.Error); ok {
		w.WriteHeader(refusal.HTTPStatus())
	} else if c.flaky && rand.N(5) == 0 {
		panic(http.ErrAbortHandler)
	}
	_ = json.NewEncoder(w).Encode(answer)
}

func (c *cluster) answer(path string, body []byte) any {
	switch c.quota--; {
	case c.quota < 0:
		return api.Errorf(api.NoQuorum, "down")
	case c.flaky && rand.N(5) == 0:
		return &api.Error{Code: api.Throttled, RetryAfterMs: 1}
	case path == api.PathSettle:
		return api.Status{ResultsCounted: c.state.Acknowledged().Results}
	}
	var b evidence.Batch
	chunk, err := api.ParseChunk(body)
	if path == api.PathImported {
		return api.ChunkAck{Known: c.state.Known(&chunk)}
	}
	if err == nil {
		err = evidence.Decode(chunk.Batch, &b)
	}
	if err != nil {
		return api.Errorf(api.Invalid, "%v", err)
	}
	out := c.state.Apply(state.ChunkEntry(0, &chunk, &b, 0))
	return api.ChunkAck{Known: out.Known}
}

func (c *cluster) run(t *testing.T, patience time.Duration, texts ...string) (*Result, error) {
	var paths []string
	for _, text := range texts {
		paths = append(paths, filepath.Join(t.TempDir(), "evidence"))
		if err := os.WriteFile(paths[len(paths)-1], []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return Run(t.Context(), c.client, paths, patience, progress.New(io.Discard))
}

func (c *cluster) expect(t *testing.T, counted uint64, texts ...string) *Result {
	t.Helper()
	result, err := c.run(t, time.Minute, texts...)
	if err != nil || result.Status.ResultsCounted != counted {
		t.Fatalf("want %d counted, got %+v, %v", counted, result, err)
	}
	return result
}

// records makes n identical lines, which are still n measurements.
func records(n int, agent string, replies int) string {
	return strings.Repeat(fmt.Sprintf(`{"type":"probes","time":5,"agent":%q,"site":"s","src":"10.0.0.1","dst":"10.1.0.1",`+
		`"proto":"udp","sport":1,"dport":2,"sent":%d,"rtt_ms":[%s1]}`+"\n", agent, replies, strings.Repeat("1,", replies-1)), n)
}

func TestEachRecordCountsOnceHoweverItIsRepeated(t *testing.T) {
	c := newCluster(t, true)
	file := records(5000, "a", 1)
	var packed strings.Builder
	w := gzip.NewWriter(&packed)
	_, _ = io.WriteString(w, "\ufeff"+strings.ReplaceAll(file, "\n", "\r\n\r\n"))
	_ = w.Close()

	c.expect(t, 5000, file, file)
	if result := c.expect(t, 5000, packed.String()); result.Added != 0 {
		t.Errorf("added %d", result.Added)
	}
	c.expect(t, 5000, records(3000, "a", 1))
	c.expect(t, 7000, file+records(2000, "a", 1))
	c.expect(t, 7010, file+records(10, "b", 1))
	c.expect(t, 7010, "")
}

func TestWhatFilesShareIsNotSaidToHaveBeenThereAlready(t *testing.T) {
	c := newCluster(t, false)
	shared := records(10, "a", 3)
	for _, added := range []uint64{35, 0} {
		if result := c.expect(t, 35, shared, shared+records(5, "b", 1)); result.Results != 35 || result.Added != added {
			t.Errorf("added %d of %d", result.Added, result.Results)
		}
	}
}

func TestAnEditedFileCountsOnlyWhatIsNew(t *testing.T) {
	c := newCluster(t, true)
	var lines []string
	for i := range 5000 {
		lines = append(lines, records(1, fmt.Sprint("a", i), 1))
	}
	file := strings.Join(lines, "")
	c.expect(t, 5000, file)
	c.expect(t, 5000, strings.Join(lines[7:], ""))
	c.expect(t, 5000, strings.NewReplacer(`"time":5`, `"note":"x", "time":5.0`, ",", ", ").Replace(file))
	c.expect(t, 5001, strings.Replace(file, `"a3"`, `"renamed"`, 1))
	c.expect(t, 5004, records(3, "b", 1)+file)
	rand.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	c.expect(t, 5004, strings.Join(lines[:3000], ""), strings.Join(lines[2000:], ""))
}

func TestAnInterruptedImportFailsAndThenResumes(t *testing.T) {
	c := newCluster(t, false)
	c.quota = 2
	file := records(5*api.ChunkRecords, "a", 1)
	if _, err := c.run(t, 0, file); err == nil || !strings.Contains(err.Error(), "resume") {
		t.Fatal(err)
	}
	c.Lock()
	c.quota = 1 << 30
	c.Unlock()
	c.expect(t, 5*api.ChunkRecords, file)
}

func TestHugeRecordsAreSplitOverRequests(t *testing.T) {
	newCluster(t, false).expect(t, 2_500_000, records(50, "a", 50_000))
}

func TestABadLineInAnyFileImportsNothing(t *testing.T) {
	c := newCluster(t, false)
	if _, err := c.run(t, time.Minute, records(5000, "a", 1), records(5000, "b", 1)+"{"); err == nil || !strings.Contains(err.Error(), "evidence:5001:") {
		t.Fatal(err)
	}
	c.expect(t, 0, "")
}

// downFor is a network on which no node answers until a time.
type downFor struct {
	until time.Time
	then  http.Handler
}

func (d downFor) RoundTrip(r *http.Request) (*http.Response, error) {
	if time.Now().Before(d.until) {
		return nil, errors.New("connection refused")
	}
	w := httptest.NewRecorder()
	d.then.ServeHTTP(w, r)
	return w.Result(), nil
}

func TestPatienceCoversAnOutageAtTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := downFor{time.Now().Add(100 * time.Second), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "{}") })}
		c, err := client.New([]string{"127.0.0.1:1"}, nil)
		if err != nil {
			t.Fatal(err)
		}
		c.Intercept(func(http.RoundTripper) http.RoundTripper { return network })
		s := sender{client: c, patience: 30 * time.Second, meter: progress.New(io.Discard)}
		if err := s.call(t.Context(), api.PathSettle, nil, nil); !errors.Is(err, client.ErrUnreachable) {
			t.Errorf("past its patience: %v", err)
		}
		s.patience = 2 * time.Minute
		if err := s.call(t.Context(), api.PathSettle, nil, nil); err != nil {
			t.Error(err)
		}
	})
}

func TestThrottlingIsBorneOnlyWhileTheImportGetsOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := client.New([]string{"127.0.0.1:1"}, nil)
		if err != nil {
			t.Fatal(err)
		}
		c.Intercept(func(http.RoundTripper) http.RoundTripper {
			return downFor{time.Now(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == api.PathSettle {
					w.WriteHeader(http.StatusTooManyRequests)
				}
				_ = json.NewEncoder(w).Encode(api.Error{Code: api.Throttled, Message: "the disks are full", RetryAfterMs: 5000})
			})}
		})
		ctx, stop := context.WithTimeout(t.Context(), 3*time.Hour)
		defer stop()
		s, began := sender{client: c, patience: 2 * time.Minute, meter: progress.New(io.Discard)}, time.Now()
		go func() {
			for range 3 {
				time.Sleep(20 * time.Minute)
				if err := s.call(ctx, api.PathImports, nil, nil); err != nil {
					t.Error(err)
				}
			}
		}()
		err = s.call(ctx, api.PathSettle, nil, nil)
		if waited := time.Since(began).Round(5 * time.Minute); waited != 90*time.Minute || !strings.Contains(fmt.Sprint(err), "the disks are full") {
			t.Errorf("after %v: %v", waited, err)
		}
	})
}

// importedBy returns a cluster that holds the ids which a release's own code gave to a file's records. It also returns the file's mtr reports, and the rest.
func importedBy(t *testing.T, release string) (c *cluster, mtr, rest string) {
	c = newCluster(t, true)
	file, err := os.ReadFile("testdata/reread.jsonl")
	listed, listErr := os.ReadFile("testdata/reread." + release + ".ids")
	ids, hexErr := hex.DecodeString(strings.ReplaceAll(string(listed), "\n", ""))
	if err := errors.Join(err, listErr, hexErr); err != nil {
		t.Fatal(err)
	}
	var saved api.Chunk
	for id := range slices.Chunk(ids, len(api.RecordID{})) {
		saved.IDs = append(saved.IDs, api.RecordID(id))
	}
	c.state.Apply(state.ChunkEntry(0, &saved, new(evidence.Batch), 0))
	for line := range strings.Lines(string(file)) {
		if strings.Contains(line, `"mtr"`) {
			mtr += line
		} else {
			rest += line
		}
	}
	return c, mtr, rest
}

func TestWhatAnEarlierReleaseImportedIsNotCountedAgain(t *testing.T) {
	for _, release := range []string{"c4e8eda", "14f837d"} {
		t.Run(release, func(t *testing.T) {
			c, mtr, file := importedBy(t, release)
			if release != "c4e8eda" {
				file += mtr
			}
			c.expect(t, 0, file)
			c.expect(t, 2, file+records(2, "a", 1))
		})
	}
}

// c4e8eda read both alike, and the first as it is read today.
func TestAnMtrReportIsNotTakenForAnother(t *testing.T) {
	const report = `{"report":{"mtr":{"src":"h","dst":"192.0.2.9"},"hubs":[{"count":1,"host":"10.0.0.1","Snt":10,%s,"Avg":2}]}}`
	c := newCluster(t, false)
	c.expect(t, 11, fmt.Sprintf(report, `"Loss%":0`))
	c.expect(t, 22, fmt.Sprintf(report, `"Drop":5`))
}

func TestAnMtrReportThatTheFirstReleaseMisreadCountsOnce(t *testing.T) {
	c, mtr, _ := importedBy(t, "c4e8eda")
	result, err := c.run(t, time.Minute, mtr)
	if err != nil {
		t.Fatal(err)
	}
	if counted := result.Status.ResultsCounted; counted != 0 {
		err = fmt.Errorf("%d results count again", counted)
	}
	knownbug.Shows(t, `12 results count again`, err)
}

// Each file is byte for byte a renamed copy of the other, which must count once. No rule can tell the two cases apart.
func TestEqualMeasurementsInTwoFilesBothCount(t *testing.T) {
	c := newCluster(t, false)
	c.expect(t, 1, records(1, "a", 1))
	result, err := c.run(t, time.Minute, records(1, "a", 1))
	if err != nil {
		t.Fatal(err)
	}
	if counted := result.Status.ResultsCounted; counted != 2 {
		err = fmt.Errorf("two measurements count as %d", counted)
	}
	knownbug.Shows(t, `two measurements count as 1$`, err)
}
