package agent

import (
	"testing"

	"hopscope/internal/base/knownbug"
)

func TestKnownAFirewallAtItsHostsDistanceMiscountsForOver25Seconds(t *testing.T) {
	t.Parallel()
	var wrong error
	for seed := uint64(0); seed < 40 && wrong == nil; seed++ {
		wrong = countsAgree(t, seed, "b2.0", 2)
	}
	knownbug.Shows(t, `.* reports \{Flow:\d+ Time:18000000(6[5-9]|7[0-3]).*, and the truth is`, wrong)
}
