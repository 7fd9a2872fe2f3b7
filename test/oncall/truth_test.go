//go:build long

package oncall_test

import (
	"strings"
	"testing"
	"time"

	"hopscope/internal/lab/proc"
	"hopscope/internal/serve/alert"
)

func TestNoQuorumEndsAfterARestartAndARemovedNodePagesNobody(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	routed, webhook := newPager(t), newPager(t)
	const key = "hopscope/" + alert.NoQuorum + "/"
	alertmanager, addrs := r.startAlertmanager(routed.URL), must(proc.FreeAddrs(3))
	peers := strings.Join(addrs, ",")
	boot := func(addr string) {
		name := strings.ReplaceAll(addr, ":", "-")
		r.nodes[addr] = r.start(name, program, "server", "--data", r.path(name), "--listen", addr, "--peers", peers,
			"--alertmanager", alertmanager, "--webhook", webhook.URL)
	}
	await := func(status string) {
		r.eventually("the first node's alert to be "+status, func() bool {
			return routed.shows(key+addrs[0]) == status && webhook.shows(key+addrs[0]) == status
		})
	}
	boot(addrs[0])
	await("firing")
	r.kill(addrs[0])
	for _, addr := range addrs {
		boot(addr)
	}
	await("resolved")

	r.run(program, "cluster", "remove", addrs[2], "--server", peers)
	time.Sleep(15 * time.Second)
	for _, p := range []*pager{routed, webhook} {
		if p.shows(key+addrs[2]) == "firing" {
			t.Error("the removed node pages")
		}
	}
}
