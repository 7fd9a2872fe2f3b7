package report

import (
	"cmp"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

// IncidentID finds a verdict's id in text.
var IncidentID = regexp.MustCompile(`\bv-\d+(\.\d+)*\b`)

// Mentions reports whether a verdict itself names or affects what was asked for. Text that is no address or number may be any of its words.
func Mentions(v *verdict.Verdict, q api.Query) bool {
	switch {
	case q.ASN != 0:
		return slices.Contains(Kept(v).ASNs, q.ASN)
	case IncidentID.FindString(q.Site) == q.Site && q.Site != "":
		return v.ID == q.Site || strings.HasPrefix(v.ID, q.Site+".")
	case q.Site != "":
		words := []string{Verdict(v), v.Site, Time(v.Began())}
		for _, place := range v.Concerned() {
			words = append(words, place.Sites...)
		}
		return strings.Contains(strings.ToLower(strings.Join(words, "\n")), q.Site)
	}
	wanted := q.Prefix
	if addr := cmp.Or(q.Far, q.Addr); addr.IsValid() {
		wanted = netip.PrefixFrom(addr, addr.BitLen())
	}
	return slices.ContainsFunc(v.Concerned(), func(p verdict.Place) bool {
		return slices.ContainsFunc(p.Routers, wanted.Contains) || slices.ContainsFunc(p.Prefixes, wanted.Overlaps) ||
			slices.ContainsFunc(p.Links, func(l verdict.Link) bool {
				return wanted.Contains(l.Far) || wanted.Contains(verdict.Mates(l.Far)[0]) || !q.Far.IsValid() && wanted.Contains(l.Near)
			})
	})
}
