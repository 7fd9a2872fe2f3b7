package archive

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"hopscope/internal/model/series"
)

func TestTheScrubLeavesNoHistoryInTheProcess(t *testing.T) {
	c := newCluster(t, 1)
	var block series.Block
	for n := range 400_000 {
		block.Add(series.SlotOf(epoch, true), series.PrefixKey(nthPrefix(n)), &series.Cell{Sent: 100, RTT: 1 << 40})
	}
	c.commit(block.End())
	c.settle()
	n := c.nodes[0]
	n.Check(t.Context(), func(int64) {})
	mapping := regexp.MustCompile(regexp.QuoteMeta(n.Path) + `\n(?s:.*?)Rss: +(\d+) kB`).FindSubmatch(must(os.ReadFile("/proc/self/smaps")))
	if kB := must(strconv.Atoi(string(mapping[1]))); kB > 1<<10 || n.Bytes() < leastForgotten {
		t.Errorf("%d kB are resident, of %d", kB, n.Bytes()>>10)
	}
}
