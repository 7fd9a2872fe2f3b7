package owner

import (
	"slices"
	"strings"

	"hopscope/internal/model/listfile"
	"hopscope/internal/model/verdict"
)

// nameExchanges adds those that a verdict's links cross. A router answers from the port that the probe came in by, so only the far end tells.
func (list List) nameExchanges(v *verdict.Verdict) {
	if len(v.Routers) > 0 {
		return
	}
	for _, l := range v.Links {
		n, _ := list(l.Far)
		// The operator has said whose port this is, so only the address beside it shows the LAN.
		if n.Prefix.IsSingleIP() {
			n = list.otherEnd(l.Far)
		}
		if isLAN(n) && !slices.Contains(v.Networks, n.Name) {
			v.Networks = append(v.Networks, n.Name)
		}
	}
}

func isLAN(n listfile.Network) bool {
	return n.ASN == 0 && strings.HasSuffix(n.Name, verdict.ExchangeMark)
}
