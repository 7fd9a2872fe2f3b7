package uplink

import (
	"os"
	"path/filepath"
	"testing"

	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
)

func TestWhatARenamedAgentLeftIsSetAsideOnceItsNewNameIsTaken(t *testing.T) {
	c, dir, denied := newCluster(t), t.TempDir(), 0
	c.with(func() { c.judge = noQuorum })
	u := c.open(t, dir, 0)
	submit(t, u, 1, 1, 5)
	_ = abandon(u)
	c.with(func() {
		c.judge = func(id evidence.BatchID, _ api.Sender) *api.Error {
			if id.Incarnation != 1 {
				return nil
			}
			denied++
			return &api.Error{Code: api.Denied}
		}
	})
	u = c.open(t, dir, 0)
	eventually(t, func() (often bool) {
		c.with(func() { often = denied > 5 })
		return often
	})
	if stats := u.Stats(); stats.SetAside > 0 {
		t.Fatalf("the credential may be the wrong one, but %+v", stats)
	}
	if err := u.Submit(&evidence.Batch{ID: evidence.BatchID{Agent: "new", Incarnation: 2, Seq: 1}, Hello: &evidence.Hello{Site: "ams", Rate: 1}}); err != nil {
		t.Fatal(err)
	}
	eventually(t, func() bool { return u.Stats().Pending == 0 })
	if aside, _ := os.ReadDir(filepath.Join(dir, asideFolder)); len(aside) != 5 {
		t.Errorf("%d files, %+v", len(aside), u.Stats())
	}
}
