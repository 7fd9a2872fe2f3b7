package report

import (
	"fmt"
	"strings"

	"hopscope/internal/model/api"
)

// borrowing writes nothing for a fleet in which no agent may borrow.
func (w *sheet) borrowing(sites []api.Borrowing) {
	list := func(label string, has func(api.Borrowing) bool) {
		var parts []string
		for _, version := range [...]int{4, 6} {
			var names []string
			for _, s := range sites {
				if s.IPVersion == version && has(s) {
					names = append(names, s.Site)
				}
			}
			if names != nil {
				parts = append(parts, fmt.Sprintf("%s (IPv%d)", strings.Join(names, ", "), version))
			}
		}
		if parts != nil {
			w.line("%s\t%s", label, strings.Join(parts, "; "))
		}
	}
	list("Can borrow", func(s api.Borrowing) bool { return s.CanBorrow == api.Able })
	list("Cannot borrow", func(s api.Borrowing) bool { return s.CanBorrow == api.Unable })
	list("Borrowing untested", func(s api.Borrowing) bool { return s.CanBorrow == api.Untested })
	list("Cannot listen", func(s api.Borrowing) bool { return s.CanListen == api.Unable })
}
