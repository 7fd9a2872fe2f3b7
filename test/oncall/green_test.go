//go:build long

package oncall_test

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

func TestAPageThatIsNotUpdatedStopsBeingGreen(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.startCluster(1)
	sc := r.demoNetwork()
	sc.Events = nil
	defer r.probe(sc)()
	b := r.openBrowser("https://" + r.addrs[0])
	for page, green := range map[string]string{
		"/?paused=1":                     `document.querySelector("#calm")?.checkVisibility({visibilityProperty: true}) == true`,
		"/lookup?site=" + sc.Sites[0].ID: `[...document.querySelectorAll("#health.cleared")].some(e => getComputedStyle(e).filter == "none")`,
	} {
		b.eventually(page+" to be green", func() bool {
			time.Sleep(500 * time.Millisecond)
			b.do(chromedp.Navigate(b.base + page))
			yes, _ := chromedp.Run(b.tab, chromedp.Evaluate[bool](green))
			return yes
		})
		b.holds(`document.getAnimations().forEach(a => a.currentTime = 10000), true`)
		if still := must(chromedp.Run(b.tab, chromedp.Evaluate[bool](green))); still {
			t.Errorf("%s is green 10 s after it was drawn", page)
		}
	}
}
