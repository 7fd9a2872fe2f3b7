package server

import (
	"bytes"
	"context"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/engine"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/maintenance"
	"hopscope/internal/model/verdict"
)

const (
	// mapWait is how long a window waits for the map.
	mapWait    = 2 * time.Second
	remapEvery = 2 * time.Second
)

// mapLink notes what the map knows of a window's link, since the log's state, which applies windows, has no map.
func (n *Node) mapLink(ctx context.Context, w *maintenance.Window) error {
	if w.Mapped = (maintenance.Mapped{}); len(w.Link) == 0 {
		return nil
	}
	v, err := n.Read(ctx)
	if err != nil {
		return err
	}
	lists, err := n.host.Shop.Lists(n.host.Settings())
	if err != nil {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, mapWait)
	defer cancel()
	// Work must be announced even while inference is down. A verdict's own paths then stand in for the map.
	atlas, _ := v.Atlas(asking)
	links, _, _ := glance(asking, v, "links for windows", func(e engine.Lookup) []api.MapLink { return e.Survey().Links })
	w.Mapped.Hops = slices.ContainsFunc(links, func(l api.MapLink) bool { return w.Joins(l.Near, l.Far) })
	w.Mapped.Aliases = aliasesOfEnds(w, atlas, lists.Aliases)
	return nil
}

func aliasesOfEnds(w *maintenance.Window, atlas *engine.Atlas, listed [][]netip.Addr) (aliases map[netip.Addr][]netip.Addr) {
	found := map[netip.Addr][]netip.Addr{}
	for _, end := range w.Link {
		if others := atlas.AliasesOf(end, listed); len(others) > 0 {
			found[end], aliases = others, found
		}
	}
	return aliases
}

// remapWindows has the leader keep the aliases of links' windows up to date. Work is often announced weeks ahead.
func (n *Node) remapWindows(ctx context.Context) {
	for wait.Sleep(ctx, remapEvery) {
		// As a partial command it gives way to an operator's, and overtakes none.
		command := state.Command{Subject: state.ListSubject(api.Maintenance), After: n.commandCount(), Partial: true}
		windows, _ := n.windows()
		var text bytes.Buffer
		if n.IsLeader() && n.remap(ctx, windows) && maintenance.Write(&text, windows) == nil {
			_ = n.saveSetting(ctx, command, api.Maintenance, text.Bytes()) // The next round tries again.
		}
	}
}

// remap gives windows the aliases that are known now, and reports whether any differ.
func (n *Node) remap(ctx context.Context, windows []maintenance.Window) (changed bool) {
	if !slices.ContainsFunc(windows, func(w maintenance.Window) bool { return len(w.Link) > 0 }) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, mapWait)
	defer cancel()
	v, err := n.Read(ctx)
	if err != nil {
		return false
	}
	atlas, err := v.Atlas(ctx)
	lists, unparsed := n.host.Shop.Lists(n.host.Settings())
	if err != nil || unparsed != nil {
		return false
	}
	for i := range windows {
		w := &windows[i]
		holding := slices.ContainsFunc(v.Verdicts, func(found verdict.Verdict) bool { return found.Maintenance == w.ID })
		changed = w.Mapped.Learn(aliasesOfEnds(w, atlas, lists.Aliases), holding) || changed
	}
	return changed
}
