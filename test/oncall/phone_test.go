//go:build long

package oncall_test

import (
	"flag"
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

// far is the far end of the link that fails.
const far = "100.65.0.9"

var screenshots = flag.String("screenshots", "", "a folder for pictures of the pages")

func (b *browser) visit(path string, width int64) {
	b.do(chromedp.EmulateViewport(width, 844), chromedp.Navigate(b.base+path))
}

func (b *browser) shoot(name string) {
	if *screenshots != "" {
		if err := os.WriteFile(filepath.Join(*screenshots, name+".png"), must(chromedp.Run(b.tab, chromedp.CaptureScreenshot())), 0o644); err != nil {
			b.Fatal(err)
		}
	}
}

// inView waits until the culprit can be read on the screen, on a page that does not scroll sideways.
func (b *browser) inView(selector string) {
	b.Helper()
	b.holds(fmt.Sprintf(`document.documentElement.scrollWidth <= innerWidth && [...document.querySelectorAll(%q)].some(e => {
		const box = e.getBoundingClientRect()
		return e.checkVisibility() && e.textContent.includes(%q) && box.height >= 12 && box.left >= 0 && box.right <= innerWidth && box.bottom <= innerHeight
	})`, selector, far))
}

func TestThePagesTellTheTruthOnAPhone(t *testing.T) {
	t.Parallel()
	const phone, desk, mute = 390, 1440, "10.13.99.0/24"
	r := newRig(t)
	r.startCluster(1)
	b := r.openBrowser("https://" + r.addrs[0])
	sc := lossThenRepair.staged()
	unanswered := scenario.NewPrefix(netip.MustParsePrefix(mute), "mob-g1", netip.MustParseAddr("10.13.99.1"))
	unanswered.Responds = false
	sc.Prefixes = append(sc.Prefixes, unanswered)
	stop := r.probe(sc)
	id := r.await(verdict.Named).ID
	r.awaitVerdict("the link's name", namesALink)

	b.visit("/", phone)
	b.inView(".call")
	b.shoot("incidents")
	b.visit("/incidents/"+id, phone)
	b.inView("#culprit")
	b.inView(".route li.marked")
	b.shoot("incident")
	b.visit("/incidents/"+id, desk)
	b.see(".graph .edge.marked", far)
	b.shoot("incident-wide")
	for _, typed := range []string{"100.65.0.8/31", "AMS", "10.13.10.1:443", "20.1% loss on link 100.65.0.5 → " + far, id} {
		b.visit("/lookup?q="+url.QueryEscape(typed), phone)
		b.see(".verdicts, .eyebrow", id)
	}
	for _, typed := range []string{"100.65.0.8/31", "AMS", "10.13.10.1:443", "AS64501", far, "loss on link 100.65.0.5 -> " + far} {
		r.expect("paths "+typed, r.ask("paths", typed), id+" ")
	}
	b.visit("/lookup?q=10.13.10.0/24", phone)
	b.inView(".verdicts td")
	b.shoot("lookup")
	b.visit("/lookup?q=no+such+thing", phone)
	b.see(".notice", "Not understood")
	b.visit("/coverage", phone)
	b.see(".chips", mute)
	b.shoot("coverage")

	r.goOn(lossThenRepair.turnS, lossThenRepair.events)
	r.await(verdict.Cleared)
	b.visit("/incidents/"+id, desk)
	b.see("#ended", "after")
	b.shoot("ended")
	report := r.ask("explain", id)
	r.expect("the report", report, "Ended:", "The crossing flows over time")
	r.Log(report)
	b.visit("/", phone)
	b.see("#calm", "No open faults")
	stop()
	time.Sleep(10 * time.Second)
	if green := b.shown("#calm"); green != "" {
		t.Errorf("10 s after the evidence stopped, the page says %q", green)
	}
	b.shoot("silence")
	b.see("#silence", "The evidence stopped")
	b.visit("/history?q=AS64501", phone)
	b.see("table", id)
	b.shoot("history")
}
