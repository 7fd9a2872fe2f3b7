package server

import (
	"context"
	"net/http"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/model/api"
)

// atlasPatience is for fetching the atlas from the solver's node.
const atlasPatience = time.Second

func getVantages(r *http.Request, v *View) (any, error) {
	if _, err := parseFilter(r); err != nil {
		return nil, err
	}
	return v.Vantages(r.Context())
}

// Vantages waits little, since it is shown beside the status, which matters most when the shards are in trouble.
func (v *View) Vantages(ctx context.Context) (found api.Vantages, err error) {
	if err := v.Fresh(); err != nil {
		return found, err
	}
	ctx, cancel := context.WithTimeout(ctx, atlasPatience+agentLossPatience)
	defer cancel()
	atlas, err := v.Atlas(ctx)
	if err != nil {
		return found, err
	}
	if found.Borrowing = atlas.Borrowing(); v.hasEgresses() {
		found.EgressesAstray, _, err = glance(ctx, v, "egresses", engine.Lookup.StrayEgresses)
	}
	return found, err
}
