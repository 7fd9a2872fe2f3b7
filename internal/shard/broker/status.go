package broker

import (
	"cmp"
	"slices"

	"hopscope/internal/model/api"
)

// Status lists the sites that offer either role, by name and IP version.
func (b *Broker) Status() (sites []api.Borrowing) {
	for _, a := range b.Abilities {
		sites = append(sites, api.Borrowing{
			Site: a.Site, IPVersion: 4 + 2*a.Version,
			CanBorrow: b.tested(Role{a.Site, a.Version, true}), CanListen: b.tested(Role{a.Site, a.Version, false}),
		})
	}
	slices.SortFunc(sites, func(x, y api.Borrowing) int { return cmp.Or(cmp.Compare(x.Site, y.Site), x.IPVersion-y.IPVersion) })
	return slices.Compact(sites)
}

func (b *Broker) tested(r Role) api.Tested {
	at, offered := b.find(r)
	switch {
	case !offered:
		return api.NotOffered
	case b.Abilities[at].able() && !b.Abilities[at].Local:
		return api.Able
	case b.Abilities[at].Failures >= conclusive:
		return api.Unable
	}
	return api.Untested
}
