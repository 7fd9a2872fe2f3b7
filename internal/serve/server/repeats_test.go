package server

import (
	"net/http"
	"testing"

	"hopscope/internal/client"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/tier"
)

func TestARepeatOfACommandThatTookEffectSucceedsAndChangesNothing(t *testing.T) {
	c := startCluster(t, 1, Config{})
	const first, later = "192.0.2.1\n", "192.0.2.2\n"
	c.do(post(testBatch("back", 1, 0)), nil)
	move := client.Request{Method: http.MethodPost, Path: api.PathShards + "/" + tier.ID(0).String(), Body: []byte(`{"to":"` + c[0].addr + `"}`)}
	commands := []client.Request{putForbidden(first), retirementOf("back"), move}
	for _, command := range commands {
		c.do(given(command, "a", 0), nil)
		c.do(given(command, "a", 0), nil)
	}
	c.do(putForbidden(later), nil)
	c.do(post(testBatch("back", 2, 0)), nil)
	for _, command := range commands {
		c.do(given(command, "a", 0), nil)
		if err := c.try(given(command, "b", 0), nil); codeOf(err) != api.Throttled {
			t.Errorf("another sender's %s: %v", command.Path, err)
		}
	}
	if err := c.try(given(putForbidden("192.0.2.3\n"), "a", 0), nil); codeOf(err) != api.Throttled {
		t.Errorf("another list under the same id: %v", err)
	}
	c.expectForbidden(later)
	c[0].inspect(func(s *state.State) {
		if s.Commands != 4 || s.Sites["back"] == nil {
			t.Errorf("after %d commands, the active sites are %v", s.Commands, s.Sites)
		}
	})
}
