package server

import (
	"context"
	"fmt"
	"mime"
	"net/http"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/affected"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
)

const (
	// summedRows of the heaviest stand for an incident in its summary.
	summedRows = 2000
	// csvRows are looked up and written at a time.
	csvRows = 20_000
)

func (v *View) hasEgresses() (has bool) {
	v.node.inspect(func(s *state.State) { has = s.HasEgresses() })
	return has
}

// advise adds the alternatives to some of a verdict's rows, which the key names. A fault that is over has none.
func (v *View) advise(ctx context.Context, found *verdict.Verdict, key string, rows []affected.Row) ([]affected.Advice, error) {
	if len(rows) == 0 || !found.Open() || !v.hasEgresses() {
		return affected.Unadvised(rows), nil
	}
	key = fmt.Sprintln("advice", found.ID, found.Claim(), v.Affected[found.ID].Revision(), key)
	advice, _, err := glance(ctx, v, key, func(e engine.Lookup) []affected.Advice { return e.Alternatives(found, rows) })
	return advice, err
}

// Moves sums up what to move and where to, over the verdict's heaviest rows. All is set if those are all its rows.
func (v *View) Moves(ctx context.Context, found *verdict.Verdict) (moves []affected.Move, all bool, err error) {
	record := v.Affected[found.ID]
	if record == nil || !found.Open() || !v.hasEgresses() {
		return nil, true, nil
	}
	table := v.node.glances.paged.of(record)
	advice, _, err := glance(ctx, v, fmt.Sprintln("moves", found.ID, found.Claim(), record.Revision()), func(e engine.Lookup) []affected.Advice {
		return e.Alternatives(found, e.Atlas.Heaviest(table, summedRows))
	})
	return affected.Moves(advice), len(advice) < summedRows, err
}

// getAffectedCSV writes every row of one version of the record. A failure part-way breaks the connection, so that no file passes for whole.
func (n *Node) getAffectedCSV(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	q, err := parseFilter(r, "site", "prefix")
	if err != nil {
		return err
	}
	v, err := n.ReadAs(r.Context(), caller)
	if err != nil {
		return err
	}
	found, err := v.FreshVerdict(r.PathValue("id"))
	if err != nil {
		return err
	}
	q.Limit = csvRows
	page, err := v.AffectedBy(r.Context(), &found, q)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "text/csv; charset=utf-8")
	w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": found.ID + "-affected.csv"}))
	for report.AffectedCSV(w, page.Rows, q.Offset == 0) == nil && page.Next != 0 {
		extend(w, time.Now().Add(transferTimeout))
		q.Offset = page.Next
		if page, err = v.AffectedBy(r.Context(), &found, q); err != nil {
			panic(http.ErrAbortHandler)
		}
	}
	return nil
}
