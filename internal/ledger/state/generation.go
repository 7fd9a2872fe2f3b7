package state

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

// Heritage is what a new engine takes over from the last.
type Heritage struct {
	Verdicts []verdict.Verdict
	Settings map[api.Setting]Setting
	// Generation keeps the new engine's ids apart from all earlier ones.
	Generation int
	// Results is how many it will never see.
	Results uint64
}

// Bequeath returns what an engine that starts now takes over. The last engine's answers are refused from then on,
// since a verdict that began in one would not be taken over. It is part of applying an entry, and changes only what Apply and a checkpoint read.
func (s *State) Bequeath(generation int) *Heritage {
	if !s.beforeVersion3() {
		s.Bequeathed = s.LastCut
	}
	return &Heritage{slices.Concat(s.Committed.Verdicts, s.Committed.Unlisted), maps.Clone(s.Settings), generation, s.Totals.Results}
}

func generationOf(id string) int {
	_, suffix, _ := strings.Cut(id, ".")
	generation, _ := strconv.Atoi(suffix)
	return generation
}
