package server

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
)

func TestReadersOfAnASDecodeARecordOnceBetweenThem(t *testing.T) {
	v := lossy()
	view := diamond(t).view(v)
	store := func(prefix string) {
		var hurt affected.Set
		hurt.Add(hurt.Site("ams"), netip.MustParsePrefix(prefix), true)
		view.Affected = map[string]*affected.Record{v.ID: affected.Updates(nil, &v, &hurt, view.Time)[0].Apply(nil)}
	}
	hurts := func(asn uint32) bool {
		q := api.Query{ASN: asn}
		return must(view.Matcher(t.Context(), q)).At(&v, q)
	}
	if store("10.0.3.0/24"); !hurts(64503) {
		t.Error("the network of its prefix is not hurt")
	}
	// A block that cannot be read matches every network, which shows whether it is read again.
	if view.Affected[v.ID].Blocks[0].Data = []byte{255}; hurts(64501) {
		t.Error("a second reader decoded the record again")
	}
	if store("10.0.4.0/24"); hurts(64503) {
		t.Error("a new record has the networks of the last")
	}
}
