package state

import (
	"go4.org/netipx"

	"hopscope/internal/model/api"
)

// onlyForbidsMore reports whether a list of another history is a do-not-probe list that allows nothing which the cluster's forbids.
// Whoever wrote it, to obey it harms no third party, and to pass it over may.
func (s *State) onlyForbidsMore(stray *State, name api.Setting) bool {
	if name != api.Forbidden {
		return false
	}
	theirs, err := stray.Setting(name).Parse()
	if err != nil {
		return false
	}
	own, err := s.Setting(name).Parse()
	if err != nil {
		return false
	}
	var lifted netipx.IPSetBuilder
	for _, prefix := range own.Forbidden {
		lifted.AddPrefix(prefix)
	}
	for _, prefix := range theirs.Forbidden {
		lifted.RemovePrefix(prefix)
	}
	set, err := lifted.IPSet()
	return err == nil && len(set.Ranges()) == 0
}
