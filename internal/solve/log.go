package solve

import (
	"fmt"
	"math"
	"strings"
)

// log describes one look, for whoever asks why a fault was or was not named.
func (c *court) log(v *view) {
	if c.logger == nil {
		return
	}
	var b strings.Builder
	all := counted(v.panel)
	fmt.Fprintf(&b, "%.2f #%d s%d %v: %d+%d flows %.0f/%.0f gain %.0f p %.3f share %.2f", math.Mod(c.now.Seconds(), 3600), v.ID, v.Symptom, v.Suspect,
		len(v.panel), len(v.others), all.K, all.N, v.gain, v.p, shares[v.cell/len(rates)])
	if v.Kinds.Only != 0 {
		fmt.Fprintf(&b, " only %v (%.0f, beside %d)", v.Kinds.Only, v.byKind, len(v.unlike))
	}
	if d := v.bearing; d != (bearing{}) {
		fmt.Fprintf(&b, " twins %.0f sib %.0f/%d one-way %.0f hops %.0f borrowed %.0f udp %.0f controls %.0f without %.0f near %.0f far %.0f", d.twins, d.siblings, len(v.pairs(nil)), d.oneWay, d.hops, d.borrowed, d.datagrams, d.controls, d.without, v.near, v.far)
	}
	fmt.Fprintf(&b, " peeled %v bursts %v dosed %v (%.0f-%.0f) lull %.0f end %d found %v %.24s %s", v.peeled, v.bursts, v.Dosed, v.faultOdds, v.limitOdds, v.Swing.Lull, v.end, v.Finding.Links, v.why, v.rule)
	v.logBorrows(&b)
	for _, h := range v.heard {
		if h.all.N >= 20 {
			fmt.Fprintf(&b, "\n      replies of %v: %.0f/%.0f, by way of it %.0f/%.0f, own trouble %.1f, other cause %.1f", h.router, h.all.K, h.all.N, h.through.K, h.through.N, math.Log(h.trouble), h.otherCause)
		}
	}
	for _, r := range v.weighed {
		if r.against < 1.5*v.Margin || r.fit > 0.8*v.gain {
			fmt.Fprintf(&b, "\n      %v k%d @%d on %d: fit %.0f beside %.0f cleared %.0f outdone %.0f hops %.0f against %.0f", r.place, r.Kind, r.offsets, len(r.on), r.fit, r.beside, r.cleared, r.outdone, r.hops, r.against)
		}
	}
	c.logger(b.String())
}
