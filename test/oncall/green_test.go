//go:build long

package oncall_test

import (
	"bytes"
	"image/png"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// isGreen reports whether any pixel of what the tab shows has the colour of an all clear.
func (b *browser) isGreen() bool {
	picture := must(png.Decode(bytes.NewReader(must(chromedp.Run(b.tab, chromedp.CaptureScreenshot())))))
	for y := range picture.Bounds().Dy() {
		for x := range picture.Bounds().Dx() {
			if r, g, b, _ := picture.At(x, y).RGBA(); r>>8 == 0x1f && g>>8 == 0x7a && b>>8 == 0x4d {
				return true
			}
		}
	}
	return false
}

// It waits on the wall clock and looks at pixels. To wind the page's animations forward would wake a page that the browser lets sleep.
func TestAPageThatIsNotUpdatedStopsBeingGreen(t *testing.T) {
	t.Parallel()
	for name, page := range map[string]string{"paused": "/?paused=1", "look-up": "/lookup?site=ams"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.startCluster(1)
			stop := r.probe(threeTransits(600))
			b := r.openBrowser("https://" + r.addrs[0])
			b.eventually(page+" to be green", func() bool {
				time.Sleep(500 * time.Millisecond)
				b.do(chromedp.Navigate(b.base + page))
				return b.isGreen()
			})
			b.nodes[b.addrs[0]].Signal(syscall.SIGSTOP)
			time.Sleep(10 * time.Second)
			if b.shoot("green-" + name); b.isGreen() {
				t.Errorf("%s is green 10 s after it was drawn", page)
			}
			if name == "paused" {
				b.expect("the warning", b.shown("#outdated"), "state is unknown")
			}
			b.nodes[b.addrs[0]].Signal(syscall.SIGCONT)
			stop()
		})
	}
}
