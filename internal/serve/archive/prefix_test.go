package archive

import (
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/series"
)

func TestAPrefixsPastDoesNotDependOnTodaysList(t *testing.T) {
	c, prefix := newCluster(t, 1), netip.MustParsePrefix
	for _, then := range []string{"10.0.1.0/24", "10.0.2.0/24", "10.8.0.0/20"} {
		c.count(epoch, false, series.Cell{Sent: 1}, series.PrefixKey(prefix(then)))
	}
	c.settle()
	for _, q := range [][3]string{
		{"10.0.1.0/24", "10.0.0.0/16", "10.0.1.0/24"}, {"10.0.1.9/32", "10.0.0.0/16", "10.0.1.0/24"}, {"10.0.3.9/32", "10.0.0.0/16", "10.0.3.9/32"},
		{"10.8.0.1/32", "10.8.0.1/32", "10.8.0.0/20"}, {"10.9.0.0/24", "10.0.2.0/24", "10.0.2.0/24"},
	} {
		if got := must(c.nodes[0].StoredAs(c.hasty, prefix(q[0]), prefix(q[1]), api.Period{From: epoch, To: epoch.Add(time.Hour)})); got != prefix(q[2]) {
			t.Errorf("%s is read from %v", q[0], got)
		}
	}
}
