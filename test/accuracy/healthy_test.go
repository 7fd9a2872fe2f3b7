//go:build long

package accuracy

import (
	"testing"
)

// TestHealthyPlacesBesideAFault replays runs in which a limit or a hole got a healthy place named.
func TestHealthyPlacesBesideAFault(t *testing.T) {
	t.Parallel()
	for cause, run := range map[string]replay{
		"a router with unjoined addresses":      swept("chain", 9038, "router:r24"),
		"a policer on some flows of a way back": swept("chain", 43020, "link:l50:r27"),
		"a full policer":                        swept("internet", 9134, "link:l348:r131"),
		"a policer that fills for a moment":     swept("chain", 43018, "link:l63:r38"),
		"siblings on the link, behind a hole":   swept("internet", 41000, "link:l237:r72"),
		"siblings that cross the same router":   swept("mesh", 42009, "router:r19"),
		"siblings on a parallel link beside it": swept("mesh", 43009, "link:l70:r30"),
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			if err := wrongClaims(run(t)); err != nil {
				t.Error(err)
			}
		})
	}
}
