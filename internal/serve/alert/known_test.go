package alert

import (
	"fmt"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/verdict"
)

func TestAPageThatStartsUnnamedGetsItsNetwork(t *testing.T) {
	s := newStory(t)
	s.become(verdict.Undetermined, hurting(0.25, 8)).wait(2*patience).become(verdict.Undetermined, hurting(0.25, 8)).expect("Fault/v-1 firing")
	alerts := s.become(verdict.Named, hurting(0.25, 8), ownedBy(7)).observe()
	var wrong error
	if labels := new(Config).labels(&alerts[len(alerts)-1]); labels["asn"] != "7" {
		wrong = fmt.Errorf("AS7 is named, and the labels are %v", labels)
	}
	knownbug.Shows(t, wrong)
}

func TestAFaultLostFromSightIsNotShownAsResolved(t *testing.T) {
	s := newStory(t).become(verdict.Named)
	var wrong error
	for _, item := range new(Config).forWebhook(s.drop().observe(), s.Now).(Message).Alerts {
		if item.Name == Fault && item.Status == "resolved" {
			wrong = fmt.Errorf("it is %s, with the outcome %s", item.Status, item.Outcome)
		}
	}
	knownbug.Shows(t, wrong)
}
