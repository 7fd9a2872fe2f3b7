//go:build long

package scripts

import (
	"errors"
	"testing"

	"hopscope/internal/base/knownbug"
)

func TestKnownSendersThatTakeNoPlansWaitLongForAVerdict(t *testing.T) {
	t.Parallel()
	const end = 55
	sc := cores(t, between(20, end, loss("c1-d2", "c1", 0.1)))
	sc.Seed = 0
	var wrong error
	if len(fixedSenders(t, sc, end, 0)[end-1]) == 0 {
		wrong = errors.New("35 s of loss got no verdict")
	}
	knownbug.MayShow(t, `35 s of loss got no verdict`, wrong)
}
