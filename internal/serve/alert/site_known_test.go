package alert

import (
	"fmt"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/verdict"
)

func TestKnownUnnamedHarmPagesAgainAsOtherSitesSuffer(t *testing.T) {
	s := newStory(t)
	s.become(verdict.Undetermined, hurting(0.1, 8)).wait(time.Minute)
	s.become(verdict.Undetermined, hurting(0.1, 8)).expect("Fault/v-1 firing")
	s.become(verdict.Undetermined, hurting(0.5, 8), func(v *verdict.Verdict) { v.Impact.Sites = 6 })
	var wrong error
	if alerts := s.observe(); len(alerts) != 1 {
		wrong = fmt.Errorf("the alerts are %s", describe(alerts))
	}
	knownbug.Shows(t, `the alerts are Fault/v-1 ended replaced; Fault/v-1 firing`, wrong)
}
