package ledger_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"hopscope/internal/ledger"
)

func TestAScrubReplacesAMissingCheckpoint(t *testing.T) {
	t.Parallel()
	n := startCluster(t, 1)[0]
	n.commit("a")
	lost := n.checkpoint()
	n.commit("b")
	files, err := filepath.Glob(filepath.Join(n.cfg.Dir, "*.checkpoint"))
	check(t, err)
	check(t, os.Remove(files[0]))
	found := n.Scrub(t.Context(), ledger.Scrubber{Checked: func(int64) {}, Checkpoint: func(context.Context) error { n.checkpoint(); return nil }})
	if left := n.Checkpoints(); len(found) != 1 || found[0].Unrepaired != nil || len(left) == 0 || slices.Contains(left, lost) {
		t.Errorf("it found %v, and left the checkpoints %v", found, left)
	}
}
