//go:build long

package accuracy

import (
	"testing"

	"hopscope/internal/base/knownbug"
)

// TestKnownDeadLinksGetOthersNamed replays cases of lab sweep --kind black-hole. Any change to the solver may hide one by luck.
func TestKnownDeadLinksGetOthersNamed(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]replay{
		"the link before it, in a tunnel": sweptCase("internet", 24105, "link:l98:r58", "black-hole"),
		"a link in a mesh":                sweptCase("mesh", 24101, "link:l104:r35", "black-hole"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.MayShow(t, wrongClaims(run(t)))
		})
	}
}
