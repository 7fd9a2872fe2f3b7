package alert

import (
	"fmt"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/verdict"
)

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
