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
