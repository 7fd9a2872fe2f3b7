package server

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// encodedAnswer saves encoding the same answer for every reader. At one
// watermark sites only join the list of those behind, so its length identifies it.
type encodedAnswer struct {
	watermark clock.Time
	behind    int
	text      json.RawMessage
}

func (n *Node) encodeAnswer(a verdict.Answer) (json.RawMessage, error) {
	if last := n.encoded.Load(); last != nil && last.watermark == a.Watermark && last.behind == len(a.SitesBehind) {
		return last.text, nil
	}
	text, err := json.Marshal(a.Brief())
	if err != nil {
		return nil, err
	}
	text = append(text, '\n')
	n.encoded.Store(&encodedAnswer{a.Watermark, len(a.SitesBehind), text})
	return text, nil
}

func (n *Node) getVerdicts(r *http.Request, v *View) (any, error) {
	f, err := parseLinkFilter(r)
	if err != nil {
		return nil, err
	}
	answer := v.Answer(v.Now)
	if answer.Verdicts, err = v.freshOn(r.Context(), f, answer.Verdicts); err != nil {
		return nil, err
	}
	if f == (linkFilter{}) {
		return n.encodeAnswer(answer)
	}
	return answer.Brief(), nil
}

func (n *Node) getVerdict(r *http.Request, v *View) (any, error) {
	found, err := v.FreshVerdict(r.PathValue("id"))
	return api.Found{Verdict: found, Dropped: v.Dropped(&found)}, err
}

// FreshVerdict finds a verdict, current or past, unless the read must be refused.
func (v *View) FreshVerdict(id string) (verdict.Verdict, error) {
	if err := v.Fresh(); err != nil {
		return verdict.Verdict{}, err
	}
	found, ok := v.Verdict(id)
	if !ok {
		return found, api.Errorf(api.NotFound, "there is no verdict %q", id)
	}
	return found, nil
}

func (n *Node) getHistory(r *http.Request, v *View) (any, error) {
	f, err := parseLinkFilter(r)
	if err != nil {
		return nil, err
	}
	changes, err := v.freshOn(r.Context(), f, v.Changes)
	if err != nil {
		return nil, err
	}
	var after clock.Time
	if text := r.FormValue("after"); text != "" && after.UnmarshalText([]byte(text)) != nil {
		return nil, api.Errorf(api.Invalid, "the after parameter must be an RFC 3339 time")
	}
	id := r.FormValue("id")
	changes = slices.DeleteFunc(append([]verdict.Verdict{}, changes...), func(c verdict.Verdict) bool {
		return c.Watermark <= after || id != "" && c.ID != id
	})
	return api.History{Watermark: v.Time, Changes: changes}, nil
}

func (n *Node) getAgents(*http.Request, *View) (any, error) { return n.Agents(), nil }

// Agents describes every agent that has reported, as far as this node knows.
func (n *Node) Agents() (list []api.Agent) {
	n.inspect(func(s *state.State) { list = s.AgentList() })
	return list
}

func (n *Node) getStatus(_ *http.Request, v *View) (any, error) { return v.Status(), nil }

// Status describes the cluster.
func (v *View) Status() api.Status {
	n := v.node
	status := api.Status{
		Watermark: v.Time, EvidenceThrough: v.EvidenceThrough(), ResultsCounted: v.Results,
		ResultsAcknowledged: v.Acknowledged.Results, BatchesAcknowledged: v.Acknowledged.Batches,
		Stale: v.Stale(v.Now), Sites: v.Sites, SitesBehind: v.Answer(v.Now).SitesBehind,
	}
	n.inspect(func(s *state.State) { status.Agents, status.Commands = s.AgentCount(), s.Commands })
	n.describeMembers(&status)
	status.Shards = n.host.Shards()
	return status
}

// settleTimeout is under a client's own, so that it hears why and asks again.
const settleTimeout = 5 * time.Second

func (n *Node) settle(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	ctx, cancel := context.WithTimeout(r.Context(), settleTimeout)
	defer cancel()
	first, err := n.ReadAs(r.Context(), caller)
	for view := first; err == nil; view, err = n.ReadAs(r.Context(), caller) {
		if view.Results >= first.Acknowledged.Results {
			return WriteJSON(w, view.Status())
		}
		select {
		case <-n.Answers():
		case <-ctx.Done():
			return throttled(0, "inference is %d results behind", first.Acknowledged.Results-view.Results)
		}
	}
	return err
}

const pathHealth = "/healthz"

func writeHealthy(w http.ResponseWriter) { writeBody(w, contentText, []byte("ok\n")) }

func (n *Node) getHealth(w http.ResponseWriter, _ *http.Request, _ auth.Principal) error {
	writeHealthy(w)
	return nil
}

// getReady passes a node that can take batches and reads. Stale evidence does not
// fail it: a load balancer would then turn away the very agents that could end it.
func (n *Node) getReady(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	if _, err := n.Read(r.Context()); err != nil {
		return err
	}
	if n.draining.Load() {
		return errDraining
	}
	return n.getHealth(w, r, caller)
}
