package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"hopscope/internal/model/verdict"
)

// Owners returns the networks of a named verdict.
func Owners(v *verdict.Verdict) []verdict.Owner {
	if v.Owners != nil {
		return v.Owners
	}
	// One stored without Owners has its names in Networks, which pairs with ASNs only when it is whole.
	owners := make([]verdict.Owner, len(v.ASNs))
	for i, asn := range v.ASNs {
		if owners[i].ASN = asn; len(v.Networks) == len(v.ASNs) {
			owners[i].Name = v.Networks[i]
		}
	}
	return owners
}

// Doubts says which routers may be another network's than those named, or returns "".
func Doubts(v *verdict.Verdict) string {
	var texts []string
	for _, d := range v.Doubts {
		texts = append(texts, fmt.Sprintf("%s may belong to %s", d.Router, otherOwner(d.ASN, d.Name)))
	}
	if texts == nil {
		return ""
	}
	return "Ownership is unsure, as either side may number a border link, and a tunnel may hide a network there: router " + List(texts) + "."
}

// Unsure is the clause that follows a verdict's networks if they are in doubt, or "".
func Unsure(v *verdict.Verdict) string {
	if len(v.Doubts) == 0 {
		return ""
	}
	return ", though ownership is unsure"
}

// otherOwner names the network that a router may belong to instead.
func otherOwner(asn uint32, name string) string {
	return cmp.Or(Network(asn, name), "a neighbouring network")
}

// Network names an AS, or returns "" for AS 0.
func Network(asn uint32, name string) string {
	switch {
	case asn == 0:
		return ""
	case name == "":
		return fmt.Sprint("AS", asn)
	}
	return fmt.Sprintf("%s (AS%d)", name, asn)
}

// Contact says whose fault it is to mend, or was.
func Contact(v *verdict.Verdict) string {
	switch v = Kept(v); {
	case v.Scope == "":
		return "no one yet"
	case v.Scope == verdict.ScopeReturnPath:
		return "the networks that carry the replies"
	case v.Scope == verdict.ScopeDestination:
		return "the destination's operator"
	case len(Owners(v)) == 0:
		return "the owner of these addresses" + across(v)
	}
	return networks(v) + across(v)
}

// across names the exchanges between a link's ends, whose switches may be at fault as well.
func across(v *verdict.Verdict) string {
	if len(v.Exchanges()) == 0 {
		return ""
	}
	return ", across " + strings.Join(v.Exchanges(), " or ")
}

// Parties divides a verdict's networks into those that have a part in the fault whichever of its links it is, and the rest.
func Parties(v *verdict.Verdict) (sure, possible []verdict.Owner) {
	for _, o := range Owners(v) {
		if slices.Contains(v.Bystanders, o.ASN) {
			possible = append(possible, o)
		} else {
			sure = append(sure, o)
		}
	}
	return sure, possible
}

func networks(v *verdict.Verdict) string {
	join := func(owners []verdict.Owner, word string) string {
		var texts []string
		for _, o := range owners {
			texts = append(texts, Network(o.ASN, o.Name))
		}
		return strings.Join(texts, word)
	}
	sure, possible := Parties(v)
	if sure != nil && possible != nil {
		return join(sure, " and ") + ", and perhaps " + join(possible, " or ")
	}
	return join(sure, " and ") + join(possible, " or ")
}
