package server

import (
	"testing"

	"hopscope/internal/ledger/state"
)

func TestCutsNameAnotherHistoryOnlyAfterAnAcceptedLoss(t *testing.T) {
	c, f := startCluster(t, 3, Config{}), feed{t: t}
	history := func(c cluster) (history uint64) {
		f.send(c)
		c.settle()
		eventually(t, "a cut", func() bool {
			c[0].inspect(func(s *state.State) { history = s.History })
			return history != 0
		})
		return history
	}
	first := history(c)
	for _, m := range c {
		m.stop()
	}
	if again := history(c.start()); again != first {
		t.Errorf("a restart took the history from %d to %d", first, again)
	}
	for _, m := range c {
		m.stop()
	}
	c[0].settings.Ledger.ForceAlone = true
	c[0].start()
	eventually(t, "another history", func() bool { return history(c[:1]) != first })
}
