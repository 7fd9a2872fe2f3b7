package owner

import (
	"slices"

	"hopscope/internal/model/verdict"
)

// exchanges names those that a place's links cross. A router answers from the port that the probe came in by, so only the far end tells.
func (list List) exchanges(p *verdict.Place) (names []string) {
	if len(p.Routers) > 0 {
		return nil
	}
	for _, l := range p.Links {
		if n, _ := list(l.Far); n.Exchange != "" && !slices.Contains(names, n.Exchange) {
			names = append(names, n.Exchange)
		}
	}
	return names
}
