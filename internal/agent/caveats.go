package agent

import (
	"fmt"
	"slices"
)

// Caveats says, in sentences, what stands between the agent and a full view of its targets.
func (c *Core) Caveats() []string {
	var caveats []string
	say := func(text string, holds func(*target) bool) {
		var first *target
		n := 0
		for _, t := range slices.Backward(c.targets.list) {
			if t.role == watched && holds(t) {
				first, n = t, n+1
			}
		}
		if n == 1 {
			caveats = append(caveats, fmt.Sprintf("%s: %s", first.host.Addr, text))
		} else if n > 1 {
			caveats = append(caveats, fmt.Sprintf("%s and %d more: %s", first.host.Addr, n-1, text))
		}
	}
	for i, m := range methods {
		say(fmt.Sprintf("a firewall answers %s port %d in the target's name, so that port is not used.", m.proto, m.port),
			func(t *target) bool { return t.walled>>i&1 != 0 })
	}
	say("a filter has begun to drop the first kind of probe and passes another, so that one is used.", func(t *target) bool { return t.filtered&^t.walled != 0 })
	scattered := func(t *target) bool { return t.alive && c.scattersTCP(t) }
	say("a NAT gives each TCP probe another port, and so another path, so TCP is not used.",
		func(t *target) bool { return scattered(t) && !t.relabels && !t.lastResort })
	say("only TCP is answered, and a NAT gives each TCP probe another port, so branches cannot be told apart.",
		func(t *target) bool { return scattered(t) && !t.relabels && t.lastResort })
	say("each TCP reply has another flow label, and so another way back, so TCP is not used.",
		func(t *target) bool { return scattered(t) && t.relabels && !t.lastResort })
	say("a firewall has begun to refuse probes in the target's name. They count as lost.",
		func(t *target) bool {
			return t.isWall(c.now, t.wall) || t.lookalike.stands(c.now) || t.audit.standing == impostor
		})
	say("only TCP is answered now, and a firewall may be doing that in the target's name, so the way there is not watched.",
		func(t *target) bool { return t.audit.standing == unsure })
	say("the last router may have begun to accept connections in the target's name, so the way there is watched only for heavy loss.",
		func(t *target) bool { return t.audit.proxy.suspected })
	pinged := func(t *target) bool { return t.alive && t.method == echoMethod }
	say("only ping is answered, so branches were mapped with probes that only routers answer.",
		func(t *target) bool { return pinged(t) && c.surveying && !t.hasBlindSpot() })
	say("only ping gets there and is answered. Routers that balance pings by address show one branch each, so branches may be missing.",
		func(t *target) bool { return pinged(t) && (!c.surveying || t.hasBlindSpot()) })
	say("this host refuses to send the probes, so nothing is known of the way there.", func(t *target) bool { return t.unsendable && !t.alive })
	if !c.surveying {
		say("only ICMP errors come back, and hosts ration those, so probing may be slow.", func(t *target) bool { return t.alive && (t.rationed || t.refusing>>t.method&1 != 0) })
		say("nothing is answered, so the way there is not watched.", func(t *target) bool { return !t.alive && t.rounds > 0 && !t.unsendable })
	}
	return caveats
}
