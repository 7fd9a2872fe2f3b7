package server

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"sync"

	"hopscope/internal/model/api"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/names"
	"hopscope/internal/model/owner"
	"hopscope/internal/model/verdict"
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
	// A ticket also gives the address at the other end of each link.
	if found, is := answer.(verdict.Verdict); is {
		for _, l := range found.Links {
			text = fmt.Append(text, " ", verdict.Mates(l.Far))
		}
	}
	return table.In(text)
}

// IsHome reports whether the probes that suffer a verdict's fault leave from a network.
func (v *View) IsHome(asn uint32, found *verdict.Verdict) bool {
	lists, err := v.node.host.Shop.Lists(v.node.host.Settings())
	return err == nil && owner.IsHome(asn, found, lists.Network)
}
