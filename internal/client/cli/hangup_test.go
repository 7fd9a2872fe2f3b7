//go:build unix

package cli

import (
	"bufio"
	"io"
	"log/slog"
	"strings"
	"syscall"
	"testing"
)

func TestAHangUpIsLoggedAndEndsNothing(t *testing.T) {
	lines, log := io.Pipe()
	OutliveHangUps(t.Context(), slog.New(slog.NewTextHandler(log, nil)))
	if err := syscall.Kill(syscall.Getpid(), syscall.SIGHUP); err != nil {
		t.Fatal(err)
	}
	line, err := bufio.NewReader(lines).ReadString('\n')
	if !strings.Contains(line, "SIGHUP") {
		t.Error(line, err)
	}
}
