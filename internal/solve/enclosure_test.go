//go:build long

package solve_test

import (
	"fmt"
	"strings"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/lab/score"
)

// crowd has seven faults that are soon named. Two more begin together in tunnels whose routers all answer by way of their ends, and a third follows.
func crowd() string {
	text := "targets 3\npath s0,s1,s2 in\n"
	for i := range 7 {
		text += strings.ReplaceAll("path in a#,b# d#\n", "#", fmt.Sprint(i))
		text += fmt.Sprintf("from %d link_loss link=a%d-d%d from=a%d loss=0.05\n", 20+2*i, i, i, i)
	}
	text += repeated(3, `path in p#,q#
path p# pa# pb# out#
path q# qa# qb# out# d1#
router p#,pa#,pb#,q#,qa#,qb# label_switched=true`)
	return text + "router * asn=1\n" + repeated(3, "router p#,pa#,pb#,q#,qa#,qb#,out#,d1# asn=10#") + `
from 50 to 90 link_loss link=pb0-out0 from=pb0 loss=0.05
from 50 link_loss link=pb1-out1 from=pb1 loss=0.05
from 85 link_loss link=pb2-out2 from=pb2 loss=0.05`
}

func TestInACrowdEachFaultWithNoNameHasItsOwnVerdict(t *testing.T) {
	t.Parallel()
	sc := parse(t, crowd()).network.scenario(t, 1, 130)
	result, err := lab.Virtual{Scenario: sc, Cores: 1}.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	report := score.NewJudge(sc).Score(result.History.Lines)
	if s := report.Summary(); s.Placed != 3 || s.FalseBlame+s.FalseAllClear > 0 {
		t.Errorf("%d named and %d placed:\n%s", s.InTime, s.Placed, strings.Join(report.Problems(), "\n"))
	}
}
