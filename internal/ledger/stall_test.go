package ledger

import (
	"log/slog"
	"strings"
	"testing"
	"time"
)

func TestOnlyALateTickIsLoggedAndWithItsCauses(t *testing.T) {
	var text strings.Builder
	var w stallWatch
	log, start := slog.New(slog.NewTextHandler(&text, nil)), time.Now()
	for _, at := range []time.Duration{0, stallLimit, stallLimit + time.Second} {
		w.tick(log, start.Add(at), 700*time.Millisecond)
	}
	if got := text.String(); strings.Count(got, "\n") != 1 || !strings.Contains(got, "for=1s cpu_in_program=") || !strings.Contains(got, "held_by_log=700ms") {
		t.Error(got)
	}
}
