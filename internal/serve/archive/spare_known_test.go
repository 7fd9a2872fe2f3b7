package archive

import (
	"fmt"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
)

func TestKnownAShortDiskServesNoHistoryAfterARestart(t *testing.T) {
	c := newCluster(t, 1)
	n := c.nodes[0]
	c.tick()
	c.now = c.now.Add(3 * time.Hour)
	c.tick()
	n.short = true
	c.tick()
	before := sent(must(n.series(ams, 0, time.Hour, time.Hour)))
	n.restart(len(c.log))
	c.tick()
	var wrong error
	if got, err := n.series(ams, 0, time.Hour, time.Hour); err != nil {
		wrong = fmt.Errorf("an old hour is refused: %w", err)
	} else if sent(got) != before {
		t.Errorf("it has %d probes of %d", sent(got), before)
	}
	knownbug.Shows(t, `an old hour is refused: .*short of room`, wrong)
}
