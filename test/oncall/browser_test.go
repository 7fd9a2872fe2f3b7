//go:build long

package oncall_test

import (
	"context"
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

const hostileSite = "<script>alert(1)</script>"

// browser is a tab that has only a reader's credential.
type browser struct {
	*rig
	tab  context.Context
	base string
}

func (r *rig) openBrowser(base string) *browser {
	var chromium *exec.Cmd
	options := []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(must(exec.LookPath("chromium"))), chromedp.UserDataDir(r.path("chromium")), chromedp.WindowSize(1440, 1000),
	}
	// The certificate is from the authority that this test has just made.
	for _, flag := range []string{
		"headless", "disable-gpu", "disable-quic", "no-first-run", "disable-background-networking",
		"disable-component-update", "disable-sync", "ignore-certificate-errors",
	} {
		options = append(options, chromedp.Flag(flag, true))
	}
	// With that cache, after many quick visits, Chromium now and then gives a page no mouse events at all.
	options = append(options, chromedp.Flag("disable-features", "BackForwardCache"))
	options = append(options, chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	options = append(options, chromedp.ModifyCmdFunc(func(command *exec.Cmd) {
		chromium, command.SysProcAttr = command, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	}))
	// Its children outlive it for a moment, and could write to the profile while that is removed.
	r.Cleanup(func() {
		if chromium != nil && chromium.Process != nil {
			_ = syscall.Kill(-chromium.Process.Pid, syscall.SIGKILL) // Most often none is left.
		}
	})
	process, stop := chromedp.NewExecAllocator(context.Background(), options...)
	r.Cleanup(stop)
	tab, _ := chromedp.NewContext(process)
	r.Cleanup(func() { _ = chromedp.Cancel(tab) }) // stop kills a browser that would not close.
	b, began := &browser{r, tab, base}, time.Now()
	password := "Basic " + base64.StdEncoding.EncodeToString([]byte("anyone:"+r.token))
	must(chromedp.Call(tab, network.SetExtraHTTPHeaders, network.SetExtraHTTPHeadersParams{Headers: network.Headers{"Authorization": password}}))
	r.Logf("Chromium started in %.1f s", time.Since(began).Seconds())
	requests := chromedp.Events(tab, network.RequestWillBeSent)
	go func() {
		for sent, err := range requests {
			if err == nil && !strings.HasPrefix(sent.Request.URL, b.base+"/") && !strings.HasPrefix(sent.Request.URL, "data:") {
				r.Errorf("the page asked for %s", sent.Request.URL)
			}
		}
	}()
	return b
}

func (b *browser) do(actions ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.tab, time.Minute)
	defer cancel()
	if err := chromedp.Do(ctx, actions...); err != nil {
		b.Fatal(err)
	}
}

// shown returns the text of the visible elements that match, or "" between two pages.
func (b *browser) shown(selector string) (text string) {
	ctx, cancel := context.WithTimeout(b.tab, 2*time.Second)
	defer cancel()
	script := `[...document.querySelectorAll(%q)].filter(e => e.checkVisibility({visibilityProperty: true})).map(e => e.textContent).join("\n")`
	text, _ = chromedp.Run(ctx, chromedp.Evaluate[string](fmt.Sprintf(script, selector))) // The caller asks again.
	return text
}

// see waits, without touching the page, until it shows the text.
func (b *browser) see(selector, text string) {
	b.Helper()
	b.eventually(fmt.Sprintf("%q in %s", text, selector), func() bool { return strings.Contains(b.shown(selector), text) })
}

// holds waits until a script is true. One that is run as the page changes fails, and is run again.
func (b *browser) holds(script string) {
	b.Helper()
	b.eventually(script, func() bool {
		yes, _ := chromedp.Run(b.tab, chromedp.Evaluate[bool](script))
		return yes
	})
}

func (b *browser) mouse(event input.DispatchMouseEventType, x, y float64) {
	must(chromedp.Call(b.tab, input.DispatchMouseEvent, input.DispatchMouseEventParams{Type: event, X: x, Y: y, Button: input.MouseButtonLeft, ClickCount: 1}))
}

// clickSlowly clicks a link once, and keeps it pressed while the page fetches an update.
func (b *browser) clickSlowly(selector string) {
	b.Helper()
	const fetches = `performance.getEntriesByType("resource").length`
	b.holds(fmt.Sprintf(`document.querySelector(%q) != null`, selector))
	// This comes just after an update, so that the next cannot move the link first.
	b.holds(fmt.Sprintf(`window.seen ??= %s, %[1]s > seen && performance.now() > performance.getEntriesByType("resource").at(-1).responseEnd + 500`, fetches))
	at := must(chromedp.Run(b.tab, chromedp.Evaluate[struct{ X, Y float64 }](fmt.Sprintf(
		`link = document.querySelector(%q), link.scrollIntoView(), seen = %s, link.getBoundingClientRect().toJSON()`, selector, fetches))))
	b.mouse("mousePressed", at.X+8, at.Y+8)
	b.holds(fetches + " > seen")
	b.mouse("mouseReleased", at.X+8, at.Y+8)
}

func TestBrowserWalksToTheCulpritAndSeesRefusals(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.startCluster(3)
	b := r.openBrowser("https://" + r.addrs[0])
	b.do(chromedp.Navigate(b.base + "/"))
	b.see("#refused", "no site has sent recent evidence")

	sc := r.demoNetwork()
	for i := range sc.Sites {
		sc.Sites[i].ID = fmt.Sprint(hostileSite, i)
	}
	var far string
	for _, link := range sc.Links {
		if link.ID == sc.Events[0].Link {
			far = link.BAddr.String()
		}
	}
	fault := sc.Events[0]
	sc.Events = nil
	stop := r.probe(sc)
	b.see("#calm", "No open faults")
	r.goOn(faultAtS, func(atS float64) []scenario.Event {
		fault.AtS = atS
		return []scenario.Event{fault}
	})
	named := r.await(verdict.Named)

	// The verdict may narrow meanwhile, and name fewer networks.
	namesNetwork := func(selector string) {
		b.eventually(selector+" to name the network", func() bool {
			return strings.Contains(b.shown(selector), fmt.Sprint("Call AS", r.await(verdict.Named).ASNs[0]))
		})
	}
	namesNetwork(".call")
	b.clickSlowly(".call")
	b.see(".eyebrow", named.ID)
	namesNetwork("h1")
	b.see("#culprit", "→ "+far)
	b.see(".graph .edge.marked", "→ "+far)
	b.see(".graph .node.silent", "silent")
	b.see("#rivals", "no fault")
	b.see(".chips a", hostileSite)
	b.keepPlaceOverUpdate()
	b.clickSlowly(`.chips a[href^="/lookup"][href*="script"]`)
	b.see(".verdicts", named.ID)
	b.see(".graph .node.site", hostileSite)
	b.holds(`document.scripts.length == 1 && document.scripts[0].parentNode == document.head`)
	prefix := sc.Prefixes[0].Prefix.String()
	b.do(chromedp.SetValue(chromedp.CSS("input"), prefix), chromedp.Click(chromedp.CSS("button")))
	// The site's page may show this target too, so the title must tell them apart.
	b.holds(fmt.Sprintf("document.title.startsWith(%q)", prefix))
	b.see(".graph .node.targets", sc.Prefixes[0].Target.String())
	for _, page := range [][2]string{{"health", hostileSite}, {"history", named.ID}, {"coverage", "Within 5 s"}} {
		b.do(chromedp.Navigate(b.base + "/" + page[0]))
		b.see("main", page[1])
	}
	r.expect("explain", r.ask("explain", named.ID), "Subject: ", "-> "+far, "<== named")
	r.expect("paths", r.ask("paths", prefix), "to "+prefix, "silent")

	b.do(chromedp.Navigate(b.base + "/"))
	b.loseServer()
	stop()
	b.see("#refused", "stale")
	if text := b.shown("#calm, .verdicts"); text != "" {
		t.Errorf("the refusal also shows %q", text)
	}
}

func (b *browser) keepPlaceOverUpdate() {
	b.holds(`getSelection().selectAllChildren(document.querySelector("footer")), scrollTo(0, 300),
		window.stamp = document.querySelector(".stamp").innerText, scrollY == 300`)
	b.holds(`document.querySelector(".stamp").innerText != stamp && scrollY > 0 && String(getSelection()).startsWith("Served by")`)
	b.holds(`getSelection().empty(), document.scripts.length == 1`)
}

// loseServer freezes the node, so that the browser is left holding the old page.
func (b *browser) loseServer() {
	b.see(".call", "Call")
	node := b.nodes[b.addrs[0]]
	node.Signal(syscall.SIGSTOP)
	b.see("#outdated", "lost its server")
	node.Signal(syscall.SIGCONT)
	b.eventually("the page to recover", func() bool { return b.shown(".call") != "" && b.shown("#outdated") == "" })
}
