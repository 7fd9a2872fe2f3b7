package uplink

import (
	"testing"

	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
)

func TestResultsAreKeptWhileTheirHelloIsDenied(t *testing.T) {
	c := newCluster(t)
	denials := 0
	c.judge = func(id evidence.BatchID, _ api.Sender) *api.Error {
		if id.Seq != 1 {
			return nil
		}
		denials++
		return api.Errorf(api.Denied, "the credential is good for another site")
	}
	u := c.open(t, t.TempDir(), 0)
	if err := u.Submit(&evidence.Batch{ID: evidence.BatchID{Agent: "ams-1", Incarnation: 1, Seq: 1}, Hello: &evidence.Hello{Site: "amsterdam"}}); err != nil {
		t.Fatal(err)
	}
	eventually(t, func() bool { return u.deniedHello.Load() != nil })
	submit(t, u, 1, 2, 4)
	eventually(t, func() (tried bool) {
		c.with(func() { tried = denials >= 4 || len(c.saved) > 0 })
		return tried
	})
	c.with(func() {
		if len(c.saved) > 0 {
			t.Errorf("%v were sent, though no shard can know their flows", c.saved)
		}
		c.judge = takeAll
	})
	if stats := drain(t, u); stats.Batches != 4 || stats.SetAside != 0 {
		t.Errorf("once the hello is taken, %d batches are delivered and %d set aside", stats.Batches, stats.SetAside)
	}
}
