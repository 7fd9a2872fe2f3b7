//go:build long

package oncall_test

import (
	"net/http"
	"testing"

	"hopscope/internal/model/api"
)

func TestAReaderSeesPlannedWorkOnAPhoneAndCannotChangeIt(t *testing.T) {
	t.Parallel()
	const phone, desk = 390, 1440
	r := newRig(t)
	r.startCluster(1)
	r.eventually("a leader", func() bool { return r.reader.Do(t.Context(), http.MethodGet, api.PathStatus, nil, nil) == nil })
	r.run(program, "maintenance", "add", "--server", r.addrs[0], "--secret-file", "secret", "--asn", "64500", "--site", "ams", "--for", "4h", "--note", "ticket 8812")
	b := r.openBrowser("https://" + r.addrs[0])
	for name, width := range map[string]int64{"maintenance": phone, "maintenance-wide": desk} {
		b.visit("/maintenance", width)
		b.see("#windows", `AS64500 at site "ams"`)
		b.holds(`document.documentElement.scrollWidth <= innerWidth`)
		b.shoot(name)
	}
	b.holds(`document.querySelector("#windows button").click(), true`)
	b.see("#refused", "needs an admin's credential")
	b.see("#windows", "ticket 8812")
}
