package score

import (
	"testing"

	"hopscope/internal/model/verdict"
)

// One prefix meets a named fault and an unnamed one, and the other meets a third that has no verdict.
func TestAStormIsScoredByTheTrafficThatMeetsItsFaults(t *testing.T) {
	unrelated := lossy("ab1", "a")
	unrelated.AtS = 140
	judge := judgeOf(t, lossy("cd", "c"), lossy("dx", "d"), lossy("ae", "a"), unrelated)
	early, late := line(110, links(link(c, d, 0))), line(150, links(link(c, d, 0)), links(link(a, b1, 0)))
	late.Verdicts[1].ID = "v-2"
	s := judge.Storm(new(judge.Score([]verdict.Line{early, late, line(190)})), early.Verdicts, []string{"v-1", "", "v-2"})
	got := [...]float64{s.Traffic.Share(), s.Crossings.Share(), s.Sites.Share(), s.Prefixes.Share()}
	if got != [...]float64{0.5, 1. / 3, 1, 0.5} || s.Pages != 2 || !s.UnrelatedNamed || !s.UnrelatedPaged {
		t.Errorf("got %+v", s)
	}
}
