package state

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/gob"
	"io"
	"maps"
)

// Snapshot returns a function that writes the present state for Load, and may run beside anything.
// Acknowledgements wait for Snapshot, so it leaves out the digests, which are nearly all the
// bytes. Those are only ever appended to, and so can be shared.
func (s *State) Snapshot() func(io.Writer) error {
	lean, shared := s.data, make(map[string]digests, len(s.Agents))
	lean.Agents = make(map[string]*agentRecord, len(s.Agents))
	for name, agent := range s.Agents {
		bare := *agent
		shared[name], bare.Digests = agent.Digests, nil
		lean.Agents[name] = &bare
	}
	affected, holders := s.Affected, maps.Clone(s.Holders)
	lean.Affected, lean.Holders = nil, nil
	var frozen bytes.Buffer
	err := gob.NewEncoder(&frozen).Encode(&lean)
	return func(w io.Writer) error {
		var whole data
		if err := cmp.Or(err, gob.NewDecoder(bytes.NewReader(frozen.Bytes())).Decode(&whole)); err != nil {
			return err
		}
		for name, agent := range whole.Agents {
			agent.Digests = shared[name]
		}
		whole.Affected, whole.Holders = affected, holders
		return gob.NewEncoder(w).Encode(&whole)
	}
}

// Load reads what a Snapshot wrote, and nothing past it.
func Load(r *bufio.Reader) (*State, error) {
	s := New()
	defer s.migrateVerdicts()
	return s, gob.NewDecoder(r).Decode(&s.data)
}

// LoadVersion1 is Load for the state in a checkpoint of version 1.
func LoadVersion1(r *bufio.Reader) (*State, error) {
	s := New()
	defer s.migrateVerdicts()
	return s, s.restoreVersion1(r)
}
