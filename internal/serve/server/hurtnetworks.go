package server

import (
	"maps"
	"sync"

	"hopscope/internal/engine"
	"hopscope/internal/model/affected"
	"hopscope/internal/model/listfile"
)

// hurtNetworks keeps the networks of each incident's prefixes, so that readers by AS decode a record once between them.
type hurtNetworks struct {
	mu sync.Mutex
	// list is the AS list that they go by.
	list []listfile.Network
	byID map[string]recordNetworks
}

type recordNetworks struct {
	record *affected.Record
	holds  func() func(asn uint32) bool
}

func (v *View) networksHurt(atlas *engine.Atlas, id string) func(asn uint32) bool {
	if v.node == nil || v.Affected[id] == nil {
		return atlas.NetworksOf(v.Affected[id])
	}
	return v.node.glances.hurt.of(atlas, v.Affected, id).holds()
}

func (h *hurtNetworks) of(atlas *engine.Atlas, records map[string]*affected.Record, id string) recordNetworks {
	h.mu.Lock()
	defer h.mu.Unlock()
	if list := atlas.Networks(); h.byID == nil || len(list) != len(h.list) || len(list) > 0 && &list[0] != &h.list[0] {
		h.list, h.byID = list, map[string]recordNetworks{}
	}
	record := records[id]
	if kept, ok := h.byID[id]; !ok || kept.record != record {
		if len(h.byID) > len(records)+len(records)/10 {
			maps.DeleteFunc(h.byID, func(id string, old recordNetworks) bool { return old.record != records[id] })
		}
		h.byID[id] = recordNetworks{record, sync.OnceValue(func() func(uint32) bool { return atlas.NetworksOf(record) })}
	}
	return h.byID[id]
}
