package server

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

// Reach counts what an incident has hurt, or returns nil if no record of that is kept.
func (v *View) Reach(found *verdict.Verdict) *api.Reach {
	record := v.Affected[found.ID]
	if record == nil {
		return nil
	}
	current := v.isFinal(found.ID, nil)
	if found.Open() {
		// A silent site leaves it as old as an overdue survey does.
		current = record.Covers(found) && !affected.Untraceable(found) && (affected.AtHosts(found) || v.heardSince(v.Now.Add(-surveyEvery-lateAfter), nil))
	}
	reach := &api.Reach{Summary: record.Hurt(), Sample: record.Sample, Whole: record.Whole() && current && !record.Sample}
	reach.Sites = append([]string{}, reach.Sites...)
	return reach
}

// AffectedBy returns a page of the rows that the query's site and prefix select. With no record it has the verdict's own sample.
func (v *View) AffectedBy(ctx context.Context, found *verdict.Verdict, q api.Query) (_ api.AffectedPage, err error) {
	page := api.AffectedPage{Watermark: v.Time}
	var table *affected.Table
	if reach := v.Reach(found); reach != nil {
		page.Reach, table = *reach, v.node.glances.paged.of(v.Affected[found.ID])
	} else {
		atlas, err := v.Atlas(ctx)
		if err != nil {
			return page, err
		}
		sample := atlas.Sample(found)
		page.Summary, page.Sample, table = sample.Summary(), true, sample.Table()
	}
	var rows []affected.Row
	rows, page.Total = table.Page(q.Site, q.Prefix, q.Offset, q.Limit)
	if page.Total == 0 && q.Site != "" {
		page.Rows = affected.Unadvised(nil)
		return page, v.knowsSite(q.Site, v.LastVersions())
	}
	if next := q.Offset + q.Limit; next < page.Total {
		page.Next = next
	}
	page.Rows, err = v.advise(ctx, found, fmt.Sprint(q), rows)
	return page, err
}

// pagedRecord is the record that was last paged through, decoded.
type pagedRecord struct {
	// mu is held while one is decoded, so that readers cannot fill the memory with wide ones.
	mu     sync.Mutex
	record *affected.Record
	table  *affected.Table
}

func (p *pagedRecord) of(record *affected.Record) *affected.Table {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.record != record {
		p.record, p.table = record, record.Table()
	}
	return p.table
}

func (n *Node) getAffected(r *http.Request, v *View) (any, error) {
	q, err := parseFilter(r, "site", "prefix", "offset", "limit")
	if err != nil {
		return nil, err
	}
	found, err := v.FreshVerdict(r.PathValue("id"))
	if err != nil {
		return nil, err
	}
	return v.AffectedBy(r.Context(), &found, q)
}
