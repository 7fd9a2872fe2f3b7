package uplink

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"

	"hopscope/internal/model/api"
)

// Trace is an order to map a target now.
type Trace struct {
	api.TraceOrder
	// Report sends the result in the background. One that is lost is not sent again, since its asker has been told by then.
	Report func(result any)
}

// hearTrace notes the order that came with an answer, or that none did.
func (u *Uplink) hearTrace(h http.Header) {
	var trace *Trace
	var order api.TraceOrder
	if text := h.Get(api.HeaderTrace); text != "" && json.Unmarshal([]byte(text), &order) == nil && order.Validate() == nil {
		trace = &Trace{order, func(result any) { go u.reportTrace(order.ID, result) }}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.stats.Trace = trace
}

func (u *Uplink) reportTrace(id string, result any) {
	ctx, cancel := context.WithTimeout(context.Background(), api.TraceGrace)
	defer cancel()
	body, err := json.Marshal(result)
	if err == nil {
		err = u.client.Do(ctx, http.MethodPost, api.PathTraceResults+url.PathEscape(id), body, nil)
	}
	if err != nil {
		u.options.Log.Warn("cannot deliver a trace", "error", err)
	}
}
