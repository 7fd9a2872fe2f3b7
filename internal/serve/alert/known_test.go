package alert

import (
	"fmt"
	"testing"
	"time"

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

func TestKnownAPageFromALostHistoryGetsNoEnd(t *testing.T) {
	l := newListener(newStory(t).become(verdict.Named), webhook)
	l.sender().tell()
	// The nodes that recover never had that verdict.
	l.story = newStory(t).wait(time.Minute)
	for node, end := l.sender(), l.Now.Add(10*time.Minute); l.Now < end; {
		node.pass(time.Second)
	}
	var wrong error
	for _, a := range l.firing {
		if a.Name == Fault {
			wrong = fmt.Errorf("%s still fires after 10 minutes", a.key())
		}
	}
	knownbug.Shows(t, wrong)
}
