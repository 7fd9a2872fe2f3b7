//go:build long

package accuracy

import (
	"regexp"
	"testing"

	"hopscope/internal/base/knownbug"
)

// No small written network has shown this. Any change to the solver alters its probes, and may hide it by luck.
func TestKnownASegmentListsAParallelLinkThatIsWell(t *testing.T) {
	t.Parallel()
	knownbug.MayShow(t, matching(regexp.MustCompile(`CONTRADICTED`), benched("loop", "plain", "internet", 13005)(t)))
}
