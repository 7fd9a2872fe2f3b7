package collate

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/base/progress"
	"hopscope/internal/model/api"
)

func line(seconds float64, agent int) string {
	return fmt.Sprintf(`{"type":"probes","time":%f,"agent":"a%d","site":"s","src":"10.0.0.1","dst":"10.1.0.1",`+
		`"proto":"udp","sport":1,"dport":2,"sent":2,"rtt_ms":[7]}`, 1799150400+seconds, agent)
}

// idsOf collates files with so little memory that a long one is sorted on disk.
func idsOf(t *testing.T, files ...[]string) (ids []api.RecordID) {
	var paths []string
	for _, lines := range files {
		paths = append(paths, filepath.Join(t.TempDir(), "evidence.jsonl"))
		if err := os.WriteFile(paths[len(paths)-1], []byte(strings.Join(lines, "\n")), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	records, err := read(t.Context(), paths, progress.New(io.Discard), newSorter(newScratch(20_000), 10_000))
	if err != nil {
		t.Fatal(err)
	}
	defer records.Close()
	if err := records.Each(t.Context(), "", func(own []api.RecordID, _ []byte) error {
		id := own[0]
		ids = append(ids, id)
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	return ids
}

func TestOrderDoesNotDependOnHowRecordsAreFiled(t *testing.T) {
	var lines []string
	for i := range 5000 {
		lines = append(lines, line(float64(i/50)/10, i%50))
	}
	want := idsOf(t, lines)
	rand.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	if got := idsOf(t, lines[3000:], nil, lines[:100], lines[50:3500], lines[:100]); len(got) != 5000 || !slices.Equal(got, want) {
		t.Errorf("got %d records, in another order", len(got))
	}
}

func TestRecordsThatDifferByLessThanABatchKeepsAreNotRepeats(t *testing.T) {
	if ids := idsOf(t, []string{line(0.0001, 1)}, []string{line(0.0002, 1)}); len(ids) != 2 || ids[0] == ids[1] {
		t.Errorf("got %x", ids)
	}
}

// Clusters keep ids for ever, so a change would count every old file again.
func TestIDsNeverChange(t *testing.T) {
	trace := `{"type":"trace","time":5,"agent":"a","site":"s","src":"2001:db8::1","dst":"2001:db8::2","proto":"tcp","sport":1,"dport":2,` +
		`"hops":[{"ttl":1},{"ttl":2,"addr":"2001:db8::2","rtt_ms":1.5,"tunnel":true}],"reached":true}`
	if got := fmt.Sprintf("%x", idsOf(t, []string{trace, line(0, 1), line(0, 1)})); got != "[bdf4347f9535b70e7677 9d84a6355b1d4a988c0a a4cf68e4d643983bae8c]" {
		t.Error(got)
	}
}
