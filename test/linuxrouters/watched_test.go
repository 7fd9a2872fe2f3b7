//go:build long

package linuxrouters

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"hopscope/internal/lab/netns"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

// playWithListeners checks that, in the calm, one host opens a connection for
// each SYN, and that none stays half open once the agents have gone.
func playWithListeners(r *rig) []verdict.Line {
	host := r.Target(0)
	must(host.Output(r.t.Context(), `table ip watch {
		chain in { type filter hook input priority -1; tcp dport 443 tcp flags == syn counter; }
		chain out { type filter hook output priority 0; tcp flags == syn|ack counter; }
	}`, "nft", "-f", "-"))
	r.watchUntil(r.sc.Events[0].AtS - 1)
	// A SYN may come between the readings of the two counters.
	if n := r.counters(host); n[0] < 1000 || n[0]-n[1] > 2+n[0]/1000 {
		r.t.Errorf("%d SYNs got %d SYN-ACKs", n[0], n[1])
	}
	history := r.play()
	// The fault drops resets too, and Linux needs its first retry to draw another.
	must(0, r.SetLinkLoss(r.t.Context(), r.sc.Events[0].Link, "", 0))
	time.Sleep(8 * time.Second)
	r.stopAgents()
	if left := must(host.Output(r.t.Context(), "", "ss", "-Hnt", "state", "syn-recv")); left != "" {
		r.t.Errorf("left half open:\n%s", left)
	}
	return history
}

// playWithPolicer checks that in the second half the policer drops under 2% of what it may pass.
func playWithPolicer(r *rig) []verdict.Line {
	link, half := r.sc.Links[slices.IndexFunc(r.sc.Links, func(l scenario.Link) bool { return l.PolicePPS > 0 })], r.sc.DurationS/2
	r.watchUntil(half)
	before, history := r.counters(r.Router(link.B))[0], r.play()
	if dropped := r.counters(r.Router(link.B))[0] - before; float64(dropped) > 0.02*link.PolicePPS*half {
		r.wrong = fmt.Errorf("the policer dropped %d probes in the last %v s", dropped, half)
	}
	return history
}

// counters reads the packets of each nftables counter in a namespace.
func (r *rig) counters(ns *netns.Namespace) (counts []int) {
	rules := must(ns.Output(r.t.Context(), "", "nft", "list", "ruleset"))
	for _, match := range regexp.MustCompile(`counter packets (\d+)`).FindAllStringSubmatch(rules, -1) {
		counts = append(counts, must(strconv.Atoi(match[1])))
	}
	return counts
}

// stopAgents ends the agents, and waits for their last packets to land.
func (r *rig) stopAgents() {
	for _, cmd := range r.agents {
		stop(cmd)
	}
	time.Sleep(500 * time.Millisecond)
}
