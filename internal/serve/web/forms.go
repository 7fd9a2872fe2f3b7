package web

import (
	"slices"

	"hopscope/internal/serve/server"
)

// formBytes is ample for a form of a few short fields.
const formBytes = 8192

// siteNames are what a field for a site suggests.
func siteNames(v *server.View) (sites []string) {
	for _, a := range v.Roster() {
		if a.Site != "" {
			sites = append(sites, a.Site)
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}
