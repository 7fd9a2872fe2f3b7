package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"hopscope/internal/model/api"
)

func TestAnAuditWaitsForOneThatWasCalledOffAndForNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turn auditTurn
		first, hangUp := context.WithCancel(t.Context())
		end := must(turn.begin(first))
		if _, err := turn.begin(t.Context()); codeOf(err) != api.Conflict {
			t.Errorf("beside a running audit: %v", err)
		}
		time.AfterFunc(hangUpPatience/2, hangUp)
		time.AfterFunc(2*hangUpPatience, end)
		if _, err := turn.begin(t.Context()); err != nil {
			t.Errorf("after one that was slow to stop: %v", err)
		}
	})
}
