package owner

import (
	"slices"
	"strings"

	"hopscope/internal/model/verdict"
)

// NameExchanges puts the LANs that a verdict's links cross last in its Networks.
// A router answers from the port that the probe came in by, so only a link's far end tells.
func NameExchanges(v *verdict.Verdict, lans List) {
	if len(v.Exchanges()) > 0 {
		v.Networks = slices.DeleteFunc(slices.Clone(v.Networks), func(name string) bool { return strings.HasSuffix(name, verdict.ExchangeMark) })
	}
	for _, l := range v.Links {
		lan, crossed := lans(l.Far)
		if crossed && len(v.Routers) == 0 && !slices.Contains(v.Networks, lan.Name) {
			v.Networks = append(slices.Clip(v.Networks), lan.Name)
		}
	}
}
