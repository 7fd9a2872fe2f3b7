package ledger_test

import (
	"context"
	"testing"
	"time"
)

func TestAnEmptyNodeJoinsTheSurvivorThatAddsItThoughAnotherGreetsIt(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 5)
	forced, other, empty := nodes[0], nodes[1], nodes[2]
	forced.commit("a")
	for _, n := range nodes[2:] {
		n.wipe()
	}
	forced.stop()
	empty.start()
	eventually(t, "the other survivor's greeting", func() bool { return empty.Status().Cluster == other.Status().Cluster })
	forced.cfg.ForceAlone = true
	forced.start()
	forced.expect("a")
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	check(t, forced.AddVoter(ctx, "", empty.cfg.Listen))
	empty.expect("a")
}
