//go:build long

package oncall_test

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"hopscope/internal/lab/proc"
	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

// charted waits for both charts to be drawn, within the screen's width.
func (b *browser) charted(shot string) {
	b.Helper()
	b.holds(`plots = [...document.querySelector("series-charts").shadowRoot.querySelectorAll("canvas")], document.querySelector("#past").scrollIntoView(),
		plots.length == 2 && document.documentElement.scrollWidth <= innerWidth &&
		plots.every(c => c.getBoundingClientRect().right <= innerWidth && c.getContext("2d").getImageData(0, 0, c.width, c.height).data.some(Boolean))`)
	b.shoot(shot)
}

func TestAnOperatorLooksBack(t *testing.T) {
	t.Parallel()
	const router, hostileName = "core1.nyc", "=1+<img src=x>"
	r, prometheus := newRig(t), must(proc.FreeAddrs(1))[0]
	r.write("prometheus.yml", "{}")
	r.start("prometheus", "prometheus", "--config.file", r.path("prometheus.yml"), "--storage.tsdb.path", r.path("prometheus"),
		"--web.listen-address", prometheus, "--web.enable-remote-write-receiver")
	r.startCluster(1, "--remote-write", "http://"+prometheus+"/api/v1/write")
	b := r.openBrowser("https://" + r.addrs[0])
	r.probe(reroutesThenLoss.staged())
	r.eventually("a route change", func() bool {
		var page api.RouteChanges
		return r.reader.Do(r.Context(), http.MethodGet, api.PathRouteChanges+"?site=fra", nil, &page) == nil && len(page.Changes) > 0
	})
	id := r.await(verdict.Named).ID
	r.write("names", fmt.Sprintf("address,router,interface\n%s,%s,%s\n", far, router, hostileName))
	r.run(program, "targets", "set", "--list", "names", "names", "--server", r.addrs[0], "--secret-file", "secret")
	r.awaitVerdict("the link's name", namesALink)
	r.goOn(reroutesThenLoss.turnS, reroutesThenLoss.events)
	r.await(verdict.Cleared)

	r.expect("the ticket", r.ask("explain", id), far+" ("+router+" "+hostileName+")")
	r.expect("the agents", r.ask("status", "--agents"), "development")
	text := r.ask("report", "--asn", "64501", "--from", "5m")
	r.expect("the report", text, "in 1 incident", "repaired", "The evidence for "+id, router)
	r.Log(text)
	r.expect("a bystander's report", r.ask("report", "--asn", "AS64513", "--from", "5m"), "0.00 minutes, in 0 incidents")
	_, table, _ := strings.Cut(r.ask("report", "--asn", "64501", "--csv"), "\n")
	if rows := must(csv.NewReader(strings.NewReader(table)).ReadAll()); len(rows) != 2 || rows[1][0] != id ||
		slices.ContainsFunc(rows[1], func(cell string) bool { return strings.HasPrefix(cell, "=") }) {
		t.Errorf("%q", rows)
	}

	for screen, width := range map[string]int64{"phone": 390, "desk": 1440} {
		b.visit("/incidents/"+id, width)
		b.see("#culprit", router+" "+hostileName)
		b.shoot("named-" + screen)
		b.charted("past-incident-" + screen)
		b.holds(`document.images.length == 0`)
		for _, typed := range []string{"AS64501", "fra", "10.13.10.1", far} {
			b.visit("/lookup?from=3m&q="+typed, width)
			b.charted("past-" + typed + "-" + screen)
		}
		for page, selector := range map[string]string{"route-changes?site=fra": "#as-paths", "report?asn=64501": "#charged"} {
			b.visit("/"+page, width)
			b.see(selector, "UTC")
			b.holds(`document.documentElement.scrollWidth <= innerWidth && document.images.length == 0`)
			b.shoot(selector[1:] + "-" + screen)
		}
	}
	b.visit("/lookup?from=3m&q=fra", 1440)
	b.charted("past-before-zoom")
	at := must(chromedp.Run(b.tab, chromedp.Evaluate[struct{ X, Y float64 }](`plots[0].getBoundingClientRect().toJSON()`)))
	b.mouse("mouseMoved", at.X+400, at.Y+50)
	b.mouse("mousePressed", at.X+400, at.Y+50)
	b.mouse("mouseMoved", at.X+550, at.Y+50)
	b.mouse("mouseReleased", at.X+550, at.Y+50)
	b.holds(`location.search.includes("to=")`)
	b.charted("past-zoomed")
	b.holds(`form = document.querySelector(".picker"), form.from.value = "2020-01-01T03:10", form.to.value = "2020-01-01T04:10", form.submit(), true`)
	b.see("#past", "No probes are stored for this time")

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must(0, json.Unmarshal([]byte(shipped("grafana.json")), &dashboard))
	fill := strings.NewReplacer("$cluster", "hopscope", "$site", ".*", "$asn", "64501", "$prefix", "10.13.10.0/24", "$far", far, "$__interval", "10m")
	r.eventually("remote write to begin", func() bool { return hasSeries("http://"+prometheus, "hopscope_site_sent") })
	var metrics []byte
	must(0, r.reader.Do(r.Context(), http.MethodGet, "/metrics", nil, &metrics))
	for _, panel := range dashboard.Panels {
		if query := panel.Targets[0].Expr; strings.Contains(query, "$") {
			r.eventually(query, func() bool { return hasSeries("http://"+prometheus, fill.Replace(query)) })
		} else {
			r.expect("the metrics", string(metrics), "\n"+regexp.MustCompile(`hopscope_\w+`).FindString(query))
		}
	}
}
