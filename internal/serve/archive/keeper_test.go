package archive

import (
	"testing"
	"testing/synctest"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/series"
)

func TestASlowDiskAnswersWithAllThatCameBeforeTheReadOrNotAtAll(t *testing.T) {
	for write, want := range map[time.Duration]api.Code{2 * time.Second: "", 20 * time.Second: api.NoQuorum} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 1)
			n := c.nodes[0]
			c.tick()
			c.count(epoch, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
			go func() {
				if n.hurry.Wait(t.Context()) {
					time.Sleep(write)
					n.work()
					n.moved.Fire()
				}
			}()
			if _, err := n.Series(t.Context(), present, ams, api.Period{From: epoch, To: epoch.Add(time.Hour), MayLag: true}); err != nil {
				t.Errorf("with writes of %v a chart is refused: %v", write, err)
			}
			got, err := n.Series(t.Context(), present, ams, api.Period{From: epoch, To: epoch.Add(time.Hour)})
			if codeOf(err) != want || err == nil && sent(got) != 2 {
				t.Errorf("with writes of %v it gives %+v, %v", write, got, err)
			}
			time.Sleep(write)
			synctest.Wait()
		})
	}
}
