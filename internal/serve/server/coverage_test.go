package server

import (
	"slices"
	"testing"

	"hopscope/internal/model/api"
)

func TestADrainedLinkIsABlindSpot(t *testing.T) {
	m := diamond(t)
	m.report()
	m.paths["ams"][0] = "0.1 1.1 3.1 4.3 5.1 1"
	eventually(t, "the link to be listed", func() bool {
		c, _ := m.view().Coverage(t.Context(), api.Query{})
		return c.Unwatched > 0 && slices.ContainsFunc(c.BlindSpots, func(l api.MapLink) bool { return l.Far == hopAt("2.1") && !l.Watched })
	})
}
