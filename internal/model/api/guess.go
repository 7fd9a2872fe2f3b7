package api

import (
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"hopscope/internal/model/verdict"
)

var (
	typedASN    = regexp.MustCompile(`^(?i:ASN? ?)?(\d+)$|\((?i:AS)(\d+)\)`)
	addressText = regexp.MustCompile(`\[[\da-fA-F:.]+\](:\d+)?|[\da-fA-F]*[:.][\da-fA-F:.]+(/\d+)?`)
	// linkText is what may stand between the two ends of a link.
	linkText = regexp.MustCompile(`^\s*((<?-*>|→|↔|=>|-|–|to)\s*(\(.*\)\s*(<?->|→|↔)\s*)?)?$`)
)

// GuessQuery reads what someone typed or pasted into a search box. Of a longer text, such as a
// heading or a segment, it takes the first link, prefix or address. Text with none of these,
// and no AS number, is a site.
func GuessQuery(text string) Query {
	text = strings.TrimSpace(text)
	q, end := Query{Limit: DefaultPageSize}, 0
	for _, at := range addressText.FindAllStringIndex(text, -1) {
		addr, prefix, port := parseTyped(text[at[0]:at[1]])
		switch {
		case q.Addr.IsValid():
			if addr.IsValid() && linkText.MatchString(text[end:at[0]]) {
				// With ports they are a flow's ends.
				if q.Near, q.Far, q.Addr = q.Addr, addr, (netip.Addr{}); port {
					q = Query{Addr: addr, Limit: q.Limit}
				}
			}
			return q
		case prefix.IsValid():
			q.Prefix = prefix
			return q
		}
		q.Addr, end = addr, at[1]
	}
	if q.Addr.IsValid() {
		return q
	}
	if asn := typedASN.FindStringSubmatch(text); asn == nil || q.set("asn", asn[1]+asn[2]) != nil {
		q.Site = text
	}
	return q
}

// parseTyped reads an address, with or without a port, or a prefix. A full stop or a colon may follow it.
func parseTyped(word string) (addr netip.Addr, prefix netip.Prefix, port bool) {
	for _, text := range []string{word, strings.Trim(word, "[].:")} {
		if addr, err := netip.ParseAddr(text); err == nil {
			return addr.Unmap(), prefix, false
		}
		if withPort, err := netip.ParseAddrPort(text); err == nil {
			return withPort.Addr().Unmap(), prefix, true
		}
		if prefix, err := netip.ParsePrefix(text); err == nil {
			return addr, prefix.Masked(), false
		}
	}
	return addr, prefix, false
}

// SiteNamed returns the site of that name, in whatever case it was typed, or "".
func SiteNamed(agents []Agent, name string) (site string) {
	for _, a := range agents {
		if a.Site == name || site == "" && strings.EqualFold(a.Site, name) {
			site = a.Site
		}
	}
	return site
}

// Reading is one way to take a query: as flows, or as a list of links.
type Reading struct {
	Query
	Links bool
}

// Readings lists what a query may mean, likeliest first. An operator knows a link
// by its subnet or both its addresses, though traces show only the one at its far end.
func Readings(q Query) []Reading {
	with := func(other Query, links bool) Reading {
		other.Offset, other.Limit = q.Offset, q.Limit
		return Reading{other, links}
	}
	subnet := func(addr netip.Addr, hostBits int) Reading {
		return with(Query{Prefix: netip.PrefixFrom(addr, addr.BitLen()-hostBits).Masked()}, true)
	}
	switch spare := q.Prefix.Addr().BitLen() - q.Prefix.Bits(); {
	case q.ASN != 0:
		return []Reading{{q, true}}
	case q.Prefix.IsValid() && (spare == 1 || spare == 2):
		return []Reading{{q, true}, {q, false}}
	case q.Prefix.IsValid():
		return []Reading{{q, false}, {q, true}}
	case q.Addr.IsValid():
		return []Reading{{q, false}, subnet(q.Addr, 1)}
	case q.Far.IsValid() && slices.Contains(verdict.Mates(q.Far), q.Near):
		return []Reading{{q, false}, with(Query{Far: q.Far}, false), with(Query{Far: q.Near}, false)}
	case q.Near.IsValid() && q.Far.IsValid():
		return []Reading{{q, false}, with(Query{Near: q.Far, Far: q.Near}, false)}
	}
	return []Reading{{q, false}}
}

// Reverses reports whether a reading is about the other direction of the link that was typed.
func (q Query) Reverses(typed Query) bool { return typed.Near.IsValid() && q.Far == typed.Near }

// OtherWay is what the health of one direction of a link says of the other. Its probes vouch for nothing there.
func (h Health) OtherWay() Health {
	if h == Faulty || h == Unconfirmed {
		return h
	}
	return Unknown
}
