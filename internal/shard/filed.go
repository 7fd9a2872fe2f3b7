package shard

import (
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

// Another file about an imported flow may come after the flow has left the map. So its last path is filed away,
// with the time in which it took others. The later file's traces must not stand for that time.

const maxFiled = maxShelved / 4

// FiledName is an imported flow's lasting name.
type FiledName struct {
	Agent string
	Tuple topo.Tuple
}

// Filed is such a flow.
type Filed struct {
	Shelved
	Outline tally.Outline
	// Unrecorded has the losses that the series get if it is ever answered.
	Unrecorded tally.Shares
}

func (s *Shard) filedName(id topo.FlowID) FiledName {
	f := &s.topo.Flows[id]
	return FiledName{s.topo.Agents[f.Agent].Name, f.Tuple}
}

func (s *Shard) file(id topo.FlowID) {
	if len(s.Shelf.Filed) >= maxFiled {
		return
	}
	kept := Filed{s.pack(id), s.tally.Outline(id, len(s.Shelf.Filed)), s.tally.Unrecorded(id, len(s.Shelf.Filed))}
	kept.Since = max(kept.Since, kept.Outline.Until)
	if s.Shelf.Filed == nil {
		s.Shelf.Filed = map[FiledName]Filed{}
	}
	s.Shelf.Filed[s.filedName(id)] = kept
}

// defineRecorded gives a flow back what was filed of it.
func (s *Shard) defineRecorded(def *evidence.FlowDef) topo.FlowID {
	id := s.topo.DefineRecorded(def)
	if id == 0 {
		return 0
	}
	if kept, found := s.Shelf.Filed[s.filedName(id)]; found && !def.Loose {
		delete(s.Shelf.Filed, s.filedName(id))
		s.unpack(id, &kept.Shelved)
		s.tally.RecallOutline(id, kept.Outline)
		s.tally.RecallUnrecorded(id, kept.Unrecorded)
	}
	return id
}

// forgetFiledLinks follows the freeing of some links' ids.
func (s *Shard) forgetFiledLinks(gone []topo.LinkID) {
	if len(gone) == 0 {
		return
	}
	for name, kept := range s.Shelf.Filed {
		kept.Outline = kept.Outline.Without(gone)
		s.Shelf.Filed[name] = kept
	}
}
