package command

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/alecthomas/kong"
)

func TestEveryForbiddenFileCounts(t *testing.T) {
	var args []string
	for _, ban := range []string{"192.0.2.1", "192.0.2.2"} {
		file := filepath.Join(t.TempDir(), "bans,new")
		if err := os.WriteFile(file, []byte(ban), 0o600); err != nil {
			t.Fatal(err)
		}
		args = append(args, "--forbidden", file)
	}
	var flags ProbeFlags
	if _, err := kong.Must(&flags).Parse(args); err != nil {
		t.Fatal(err)
	}
	if cfg, err := flags.Load(); err != nil || fmt.Sprint(cfg.Forbidden) != "[192.0.2.1/32 192.0.2.2/32]" {
		t.Errorf("%v are forbidden: %v", cfg.Forbidden, err)
	}
}
