package server

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	mathrand "math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"hopscope/internal/base/wait"
	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/listfile"
)

// A trace on demand is no evidence, and is not logged. An agent may talk to any node, so the node that is asked
// has every node hold the order. They pass it on with the agent's acknowledgements, and the one that gets the result hands it back.

// maxTraces may run at once in the cluster. Two nodes that are asked at one moment may each admit the last.
const maxTraces = 4

var traceBody = bodyLimit{1 << 20, 3}

// traceDesk holds the orders that wait for a result.
type traceDesk struct {
	mu      sync.RWMutex
	waiting []*heldTrace
}

type heldTrace struct {
	api.TraceOrder
	result chan []byte
}

func (h *heldTrace) finish(result []byte) {
	select {
	case h.result <- result:
	default:
	}
}

// admit gives an order to one of the agents that has none. Only one at a time may probe a target, which keeps that within its cap.
func (d *traceDesk) admit(order api.TraceOrder, agents []string) (*heldTrace, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, other := range d.waiting {
		if other.Target.Overlaps(order.Target) {
			return nil, throttled(1, "%s is being traced already", other.Target)
		}
		agents = slices.DeleteFunc(agents, func(name string) bool { return name == other.Agent })
	}
	if len(agents) == 0 || len(d.waiting) >= maxTraces {
		return nil, throttled(1, "each agent runs one trace at a time, and the cluster %d", maxTraces)
	}
	order.Agent = agents[mathrand.IntN(len(agents))]
	held := &heldTrace{order, make(chan []byte, 1)}
	d.waiting = append(d.waiting, held)
	return held, nil
}

// await drops the order when it returns.
func (d *traceDesk) await(ctx context.Context, held *heldTrace, closing <-chan struct{}) (json.RawMessage, error) {
	defer func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.waiting = slices.DeleteFunc(d.waiting, func(other *heldTrace) bool { return other == held })
	}()
	select {
	case result := <-held.result:
		return result, nil
	case <-time.After(held.Lasts + api.TraceGrace):
		return nil, api.Errorf(api.Stale, "agent %q gave no trace; it has stopped, or is of a release that cannot trace on demand", held.Agent)
	case <-closing:
		return nil, errDraining
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (d *traceDesk) find(fits func(*heldTrace) bool) *heldTrace {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if i := slices.IndexFunc(d.waiting, fits); i >= 0 {
		return d.waiting[i]
	}
	return nil
}

// offer puts the agent's order, if it has one, in the headers of an acknowledgement.
func (d *traceDesk) offer(h http.Header, agent string) {
	if held := d.find(func(t *heldTrace) bool { return t.Agent == agent }); held != nil {
		if text, err := json.Marshal(api.TraceOrder{ID: held.ID, Target: held.Target, Lasts: held.Lasts}); err == nil {
			h.Set(api.HeaderTrace, string(text))
		}
	}
}

func (n *Node) routeTraces() {
	n.Handle("POST "+api.PathTraces, auth.Admin, n.postTrace)
	n.Handle("POST "+api.PathTraceOrders, auth.Node, n.holdTrace)
	n.Handle("POST "+api.PathTraceResults+"{id}", auth.Agent, n.postTraceResult)
}

func (n *Node) readTraceBody(w http.ResponseWriter, r *http.Request, into any) error {
	return n.withBody(w, r, commandBody, new(bytes.Buffer), func(body []byte) error {
		if err := json.Unmarshal(body, into); err != nil {
			return api.Errorf(api.Invalid, `the body must be such as {"site": "ams", "target": "192.0.2.1"}: %v`, err)
		}
		return nil
	})
}

func (n *Node) postTrace(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	var asked api.TraceRequest
	if err := n.readTraceBody(w, r, &asked); err != nil {
		return err
	}
	result, err := n.Trace(w, r, caller, asked)
	if err != nil {
		return err
	}
	return WriteJSON(w, result)
}

// Trace has an agent map a target for an admin, and waits for the result. It only moves w's deadlines.
func (n *Node) Trace(w http.ResponseWriter, r *http.Request, caller auth.Principal, asked api.TraceRequest) (json.RawMessage, error) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	target, err := api.ParsePrefix(asked.Target)
	if err != nil || asked.Site == "" {
		return nil, api.Errorf(api.Invalid, "a trace needs a site, and an address or prefix as its target")
	}
	order := api.TraceOrder{ID: rand.Text(), Target: target.Masked(), Lasts: cmp.Or(time.Duration(asked.TimeoutS*float64(time.Second)), api.DefaultTraceTime)}
	if err := order.Validate(); err != nil {
		return nil, err
	}
	v, err := n.ReadAs(ctx, caller)
	if err != nil {
		return nil, err
	}
	agents, err := v.tracers(asked.Site)
	if err != nil {
		return nil, err
	}
	if err := n.mayTrace(order.Target); err != nil {
		return nil, err
	}
	held, err := n.traces.admit(order, agents)
	if err != nil {
		return nil, err
	}
	n.log.Info("ordered a trace", "agent", held.Agent, "target", order.Target, "by", caller)
	extend(w, time.Now().Add(order.Lasts+api.TraceGrace+transferTimeout))
	members := n.ledger.Status()
	for _, m := range members.Members {
		if m.Addr != members.Self {
			go n.relayTrace(ctx, m.Addr, held)
		}
	}
	return n.traces.await(ctx, held, n.closing)
}

// tracers lists the site's agents that are reporting, or have had nothing to probe.
func (v *View) tracers(site string) (names []string, err error) {
	err = api.Errorf(api.NotFound, "no agent is at the site %q", site)
	for _, a := range v.Roster() {
		if a.Site != site || evidence.IsEgress(a.Name) {
			continue
		}
		if err = api.Errorf(api.Stale, "no agent at %q is reporting", site); a.StateAt(v.Now) == api.AgentReporting || a.Results == 0 && a.Blind == "" {
			names = append(names, a.Name)
		}
	}
	if names == nil {
		return nil, err
	}
	return names, nil
}

// mayTrace refuses a target that touches the do-not-probe list, whose latest version the agent may not have yet.
func (n *Node) mayTrace(target netip.Prefix) error {
	text, err := n.setting(api.Forbidden)
	if err != nil {
		return err
	}
	forbidden, err := listfile.StoredForbidden(string(api.Forbidden), bytes.NewReader(text))
	if i := slices.IndexFunc(forbidden, target.Overlaps); i >= 0 {
		return api.Errorf(api.Denied, "%s is on the list of what must not be probed", forbidden[i])
	}
	return err
}

// relayTrace has another node hold the order until ctx ends. That node may be restarting, or still hold the last one.
func (n *Node) relayTrace(ctx context.Context, addr string, held *heldTrace) {
	body, err := json.Marshal(held.TraceOrder)
	if err != nil {
		return
	}
	peer, err := client.New([]string{addr}, n.config.Credential)
	if err != nil {
		return
	}
	defer peer.Close()
	peer.Intercept(func(http.RoundTripper) http.RoundTripper { return n.peers.streams })
	for again := true; again; again = wait.Sleep(ctx, time.Second) {
		var result []byte
		if peer.Call(ctx, client.Request{Method: http.MethodPost, Path: api.PathTraceOrders, Body: body, Timeout: held.Lasts + api.TraceGrace}, &result) == nil {
			held.finish(result)
			return
		}
	}
}

func (n *Node) holdTrace(w http.ResponseWriter, r *http.Request, _ auth.Principal) error {
	var order api.TraceOrder
	if err := cmp.Or(n.readTraceBody(w, r, &order), order.Validate()); err != nil {
		return err
	}
	held, err := n.traces.admit(order, []string{order.Agent})
	if err != nil {
		return err
	}
	extend(w, time.Now().Add(order.Lasts+api.TraceGrace+transferTimeout))
	result, err := n.traces.await(r.Context(), held, n.closing)
	if err != nil {
		return err
	}
	return WriteJSON(w, result)
}

func (n *Node) postTraceResult(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	held := n.traces.find(func(t *heldTrace) bool { return t.ID == r.PathValue("id") })
	if held == nil {
		// This sends the agent to another node, which may hold it.
		return api.Errorf(api.NoQuorum, "nobody waits for that trace at this node")
	}
	if err := speaksFor(caller, held.Agent); err != nil {
		return err
	}
	return n.withBody(w, r, traceBody, new(bytes.Buffer), func(body []byte) error {
		var result api.Trace
		// The picture is printed on a terminal.
		if json.Unmarshal(body, &result) != nil || result.Agent != held.Agent ||
			strings.ContainsFunc(result.Site+result.Picture, func(r rune) bool { return r != '\n' && unicode.IsControl(r) }) {
			return api.Errorf(api.Invalid, "that is no trace by agent %q", held.Agent)
		}
		held.finish(append(slices.Clone(body), '\n'))
		return WriteJSON(w, struct{}{})
	})
}
