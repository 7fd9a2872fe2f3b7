package uplink

import (
	"testing"

	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

func TestAStartThatGetsNoPlanAsksForTheForbiddenList(t *testing.T) {
	c, said := newCluster(t), map[uint64]uint64{}
	c.with(func() {
		c.judge = func(id evidence.BatchID, s api.Sender) *api.Error {
			if s.Have != nil {
				said[id.Seq] = s.Have.Assignment
			}
			return nil
		}
	})
	u := c.open(t, t.TempDir(), 0)
	for seq := uint64(1); seq <= 3; seq++ {
		submit(t, u, 1, seq, seq)
		eventually(t, func() bool { return u.Stats().Pending == 0 })
		u.mu.Lock()
		u.planDue = u.planDue.Add(-planPatience)
		u.mu.Unlock()
	}
	c.with(func() {
		if said[1] != 0 || said[3] != plan.Outdated {
			t.Errorf("its batches named the versions %v", said)
		}
	})
}
