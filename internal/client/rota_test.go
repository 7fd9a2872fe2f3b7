package client

import (
	"testing"
	"time"
)

// ask makes four requests a second for ten minutes, and returns how many each node got and how often the client moved. A node with no time is down.
func ask(took map[string]time.Duration, addrs ...string) (got map[string]int, moves int) {
	return askBy(rotaOf(addrs), took)
}

func askBy(r *rota, took map[string]time.Duration) (got map[string]int, moves int) {
	last := r.addrs[0]
	got = map[string]int{}
	for i, now := 0, time.Unix(1e9, 0); i < 2400; i, now = i+1, now.Add(250*time.Millisecond) {
		order, _ := r.next(now)
		if got[order[0]]++; order[0] != last {
			moves, last = moves+1, order[0]
		}
		for _, node := range order {
			if took[node] != 0 {
				r.answered(order[0], node, took[node], now)
				break
			}
		}
	}
	return got, moves
}

func TestAClientLeavesASlowNode(t *testing.T) {
	const quick, slow = 15 * time.Millisecond, 420 * time.Millisecond
	if got, _ := ask(map[string]time.Duration{"a": slow, "b": quick, "c": quick}, "a", "b", "c"); got["a"] > 24 || got["c"] > 0 {
		t.Errorf("with one slow node: %v", got)
	}
	if got, _ := ask(map[string]time.Duration{"a": slow, "c": quick}, "a", "b", "c"); got["c"] < 2370 {
		t.Errorf("with one slow node and one down: %v", got)
	}
	if got, moves := ask(map[string]time.Duration{"a": 150 * time.Millisecond, "b": quick}, "a", "b"); moves > 0 {
		t.Errorf("with no slow node: %v", got)
	}
	if got, moves := ask(map[string]time.Duration{"a": slow, "b": slow, "c": slow}, "a", "b", "c"); moves > 16 {
		t.Errorf("with all slow it moved %d times: %v", moves, got)
	}
	if got, _ := ask(map[string]time.Duration{"a": slow}, "a", "b"); got["b"] > 4 {
		t.Errorf("with the only other node down: %v", got)
	}
}

func TestAClientGoesHomeUnlessThatIsSlowOrDown(t *testing.T) {
	const quick, slow = 15 * time.Millisecond, 420 * time.Millisecond
	for name, c := range map[string]struct {
		took        map[string]time.Duration
		least, most int
	}{
		"quick":    {map[string]time.Duration{"a": quick, "b": quick, "c": quick}, 2400, 2400},
		"all far":  {map[string]time.Duration{"a": slow, "b": slow, "c": slow}, 2360, 2400},
		"slow":     {map[string]time.Duration{"a": quick, "b": slow, "c": quick}, 1, 24},
		"down":     {map[string]time.Duration{"a": quick, "c": quick}, 1, 10},
		"far down": {map[string]time.Duration{"a": slow, "c": slow}, 1, 20},
	} {
		r := rotaOf([]string{"a", "b", "c"})
		r.prefer("b")
		r.prefer("a stranger")
		if got, _ := askBy(r, c.took); got["b"] < c.least || got["b"] > c.most {
			t.Errorf("%s: %v", name, got)
		}
	}
}
