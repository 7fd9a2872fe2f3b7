package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
)

func TestRecoverFailsOnlyIfItAcceptedNoLoss(t *testing.T) {
	resumed, served := recovery{node: "a"}, recovery{node: "b", Recovery: api.Recovery{Needless: true}}
	lost, stuck := recovery{node: "c", err: client.ErrUnreachable}, recovery{node: "d", err: errors.New("use --force-alone")}
	for i, c := range []struct {
		outcomes []recovery
		want     string
	}{
		{[]recovery{stuck, served, resumed, lost}, "<nil>"},
		{[]recovery{served, lost}, "<nil>"},
		{[]recovery{served, stuck}, "nothing was changed; already serving: b; not serving: d;"},
		{[]recovery{lost, stuck}, "use --force-alone"},
		{[]recovery{lost}, client.ErrUnreachable.Error()},
	} {
		if got := fmt.Sprint(sumUpRecovery(c.outcomes)); !strings.HasPrefix(got, c.want) {
			t.Errorf("case %d: %s", i, got)
		}
	}
}
