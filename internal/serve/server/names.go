package server

import (
	"bytes"
	"cmp"
	"encoding/json"
	"sync"

	"hopscope/internal/model/api"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/names"
)

// parsedNames is the list of names that was last asked for.
type parsedNames struct {
	mu     sync.Mutex
	packed []byte
	table  names.Table
}

// Names returns the operator's names for addresses, as this node has them. The table never changes.
func (n *Node) Names() names.Table {
	setting, p := n.packedSetting(api.Names), &n.names
	p.mu.Lock()
	defer p.mu.Unlock()
	if bytes.Equal(p.packed, setting.Packed) {
		return p.table
	}
	text, damage := setting.Text()
	list, err := listfile.StoredNames(string(api.Names), bytes.NewReader(text))
	if err = cmp.Or(damage, err); err != nil {
		n.log.Warn("addresses are shown without names", "error", err)
	}
	p.packed, p.table = setting.Packed, make(names.Table, len(list))
	for _, entry := range list {
		p.table[entry.Addr] = entry.Name
	}
	return p.table
}

// namesIn returns the names of the addresses in an answer.
func (v *View) namesIn(answer any) names.Table {
	table := v.node.Names()
	if len(table) == 0 {
		return nil
	}
	text, _ := json.Marshal(answer) // Its sender meets the same error.
	return table.In(text)
}
