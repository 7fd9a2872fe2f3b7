package server

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"time"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// encodedAnswer saves encoding the same answer for every reader.
type encodedAnswer struct {
	key  answerKey
	text json.RawMessage
}

// answerKey identifies an answer. At one watermark, sites only turn quiet and then fall behind, and verdicts are only closed by hand.
type answerKey struct {
	watermark           clock.Time
	health              api.Health
	quiet, behind, open int
}

func (n *Node) encodeAnswer(a api.Answer) (json.RawMessage, error) {
	key := answerKey{watermark: a.Watermark, health: a.Health, quiet: len(a.SitesQuiet), behind: len(a.SitesBehind)}
	for i := range a.Verdicts {
		if a.Verdicts[i].Open() {
			key.open++
		}
	}
	if last := n.encoded.Load(); last != nil && last.key == key {
		return last.text, nil
	}
	a.Answer = a.Brief()
	text, err := json.Marshal(a)
	if err != nil {
		return nil, err
	}
	text = append(text, '\n')
	n.encoded.Store(&encodedAnswer{key, text})
	return text, nil
}

func (n *Node) getVerdicts(r *http.Request, v *View) (any, error) {
	q, err := parseFilter(r, verdictFilters...)
	if err != nil {
		return nil, err
	}
	answer, err := v.Filtered(r.Context(), q)
	if err != nil {
		return nil, err
	}
	if q == (api.Query{Limit: q.Limit}) {
		return n.encodeAnswer(answer)
	}
	answer.Answer = answer.Brief()
	return answer, nil
}

func (n *Node) getVerdict(r *http.Request, v *View) (any, error) {
	if _, err := parseFilter(r); err != nil {
		return nil, err
	}
	found, err := v.FreshVerdict(r.PathValue("id"))
	return v.Found(found), err
}

// Found adds to a verdict what the view knows of it.
func (v *View) Found(found verdict.Verdict) api.Found {
	return api.Found{Verdict: found, Dropped: v.Dropped(&found), Affected: v.Reach(&found), Names: v.namesIn(found)}
}

// FreshVerdict finds a verdict, current or past, unless the read must be refused.
func (v *View) FreshVerdict(id string) (verdict.Verdict, error) {
	if err := v.Fresh(); err != nil {
		return verdict.Verdict{}, err
	}
	if found, ok := v.Verdict(id); ok {
		return found, nil
	}
	found, err := v.node.archive.Verdict(context.Background(), id)
	found.Measured, found.Watermark = cmp.Or(found.Measured, found.Watermark), v.Time
	return found, err
}

func (n *Node) getStatus(r *http.Request, v *View) (any, error) {
	if _, err := parseFilter(r); err != nil {
		return nil, err
	}
	return v.Status(), nil
}

// Status describes the cluster.
func (v *View) Status() api.Status {
	n := v.node
	status := api.Status{
		Watermark: v.Time, EvidenceThrough: v.EvidenceThrough(), ResultsCounted: v.Results,
		ResultsAcknowledged: v.Acknowledged.Results, BatchesAcknowledged: v.Acknowledged.Batches,
		Stale: v.Stale(v.Now), Sites: v.Sites, SitesBehind: v.Answer(v.Now).SitesBehind, SitesBlind: v.Blind,
	}
	n.inspect(func(s *state.State) { status.Agents, status.Commands = s.AgentCount()-s.EgressCount(), s.Commands })
	n.describeMembers(&status)
	status.Shards = n.host.Shards()
	status.ResultsUnplaced = unplaced(status.Shards)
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
