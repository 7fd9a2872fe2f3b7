//go:build long

package accuracy

import (
	"testing"

	"hopscope/internal/model/verdict"
)

func TestARehashOntoASlowerWayBackGetsNoName(t *testing.T) {
	t.Parallel()
	check(t, ending{
		links: plain, unusual: map[string]object{"m1-n1": {"delay_ms": 30}}, events: []object{rehashed(60, "z")}, from: 60, to: 240,
		want: func(vs []verdict.Verdict) bool { return !someNamed(vs) },
	}.run(t))
}
