package server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"hopscope/internal/base/rounds"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/tier"
)

// scratch is the memory for reading one request, reused because there are
// thousands a second.
type scratch struct {
	body  bytes.Buffer
	batch evidence.Batch
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// withScratch reads a request's body, and lends it to use with a batch to decode into.
func (n *Node) withScratch(w http.ResponseWriter, r *http.Request, limit bodyLimit, use func([]byte, *evidence.Batch) error) error {
	s := scratches.Get().(*scratch)
	s.body.Reset()
	err := n.withBody(w, r, limit, &s.body, func(body []byte) error { return use(body, &s.batch) })
	if s.body.Len() <= 16*smallBody {
		scratches.Put(s)
	}
	return err
}

func decodeBatch(encoded []byte, b *evidence.Batch, recorded bool) error {
	switch err := evidence.Decode(encoded, b); {
	case errors.Is(err, evidence.ErrLimit):
		return api.Errorf(api.TooLarge, "%v", err)
	case err != nil:
		return api.Errorf(api.Invalid, "%v", err)
	case recorded && len(b.Flows)+len(b.Traces)+len(b.Probes) > 2*api.ChunkRecords:
		return api.Errorf(api.TooLarge, "the chunk is over the limit of %d records", api.ChunkRecords)
	case b.Recorded != recorded:
		return api.Errorf(api.Invalid, "agents' batches go to %s, and recorded ones to %s", api.PathBatches, api.PathImports)
	}
	return nil
}

func speaksFor(caller auth.Principal, agent string) error {
	if host, _ := evidence.SplitVantage(agent); caller.Role == auth.Agent && caller.Name != agent && caller.Name != host {
		return api.Errorf(api.Denied, "the credential is that of agent %q, not %q", caller.Name, agent)
	}
	return nil
}

// keepToSite holds an agent to its credential's site, or has the state hold it to its first.
func keepToSite(caller auth.Principal, r *state.Receipt) error {
	switch {
	case caller.Role != auth.Agent:
	case caller.Site == "":
		r.Credential = caller.ID
	case r.Site != "" && r.Site != caller.Site:
		return state.WrongSite(caller.Site, r.Site)
	default:
		r.Site = caller.Site
	}
	return nil
}

func (n *Node) postBatch(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	rounds.Enrol(r)
	began := clock.Now()
	from, err := api.ParseSender(r.Header)
	if err != nil {
		return err
	}
	n.clocks.witness(r, from)
	now, err := n.inTouch(r.Context(), caller)
	if err != nil {
		return err
	}
	boundByLastAck(r, &from, now)
	var (
		ticket  = newTicket()
		held    = n.clocks.stalled(clock.Now()) || clock.Now().Sub(began) > stallAfter
		receipt state.Receipt
		news    []hashPair
		entry   []byte
	)
	err = n.withScratch(w, r, batchBody, func(body []byte, b *evidence.Batch) error {
		if err := decodeBatch(body, b, false); err != nil {
			return err
		}
		if err := speaksFor(caller, b.ID.Agent); err != nil {
			return err
		}
		receipt = state.NewReceipt(b, from, now)
		receipt.Held = held
		if err := keepToSite(caller, &receipt); err != nil {
			return err
		}
		news, receipt.Growth = n.seen.news(b)
		answered, err := n.judge(&receipt, body)
		if !answered {
			entry = state.BatchEntry(ticket, receipt, body)
		}
		return err
	})
	if err != nil {
		return err
	}
	var out state.Outcome
	awaitPlan := n.findPlan(w, receipt.ID, from)
	if entry != nil {
		o := offer{agent: receipt.ID.Agent, backlog: from.Backlog}
		o.shard, o.pressure = n.pressureOn(receipt.ID)
		out, err = n.saveEvidence(r.Context(), caller, o, ticket, entry)
		if err != nil {
			return err
		}
	}
	if out.Took {
		n.seen.add(news, began)
	}
	if out.Undated {
		n.metrics.undated.Add(float64(receipt.Results))
	}
	n.traces.offer(w.Header(), receipt.ID.Agent)
	n.writeAck(w, receipt.ID, api.Ack{Duplicate: !out.Took, Plan: awaitPlan()}, from, out.Restate)
	n.metrics.ackSeconds.Observe(clock.Now().Sub(began).Seconds())
	return nil
}

// judge answers what it can without the log: a batch past a limit, and a retry. That costs
// the log nothing, and ends the retries even if every commit outlasts its request.
func (n *Node) judge(r *state.Receipt, encoded []byte) (answered bool, err error) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if repeat, err := n.state.Repeat(*r, encoded); repeat {
		return true, err
	}
	r.NewVersion = r.Version != n.state.AgentVersion(r.ID.Agent)
	if err = n.state.Check(r); err != nil && asRefusal(err).Code != api.Denied {
		n.metrics.pastLimit.Inc()
	}
	return err != nil, err
}

// saveEvidence commits an entry, if there is room for it.
func (n *Node) saveEvidence(ctx context.Context, caller auth.Principal, o offer, ticket state.Ticket, entry []byte) (state.Outcome, error) {
	// The body may have been slow to come. This only spares the log: the state has the last word.
	if err := n.recheck(caller); err != nil {
		return state.Outcome{}, err
	}
	if n.draining.Load() {
		return state.Outcome{}, errDraining
	}
	o.size = len(entry)
	if err := n.admission.admit(o, clock.Now()); err != nil {
		return state.Outcome{}, err
	}
	defer n.admission.leave(o.agent, o.backlog)
	return n.commit(ctx, evidencePatience, ticket, state.SentBy(caller.ID, entry))
}

func (n *Node) pressure() float64 { return max(n.host.Pressure(), n.proposals.pressure()) }

// pressureOn is pressure for one agent, which another site's trouble must not hold back.
func (n *Node) pressureOn(id evidence.BatchID) (tier.ID, float64) {
	shard, pressure := n.host.PressureOn(id.Agent, id.Incarnation)
	return shard, max(pressure, n.proposals.pressure())
}

// findPlan starts to fetch the sender's plan, which may be on another node, and returns a function that waits for it.
func (n *Node) findPlan(w http.ResponseWriter, id evidence.BatchID, from api.Sender) func() plan.Update {
	if from.Have == nil {
		return func() plan.Update { return plan.Update{} }
	}
	await, home := n.host.Plan(id.Agent, id.Incarnation, *from.Have)
	if home != "" {
		w.Header().Set(api.HeaderHome, home)
	}
	return await
}

func (n *Node) writeAck(w http.ResponseWriter, id evidence.BatchID, ack api.Ack, from api.Sender, restate clock.Time) {
	// A new engine cannot ask an agent that it has never heard of.
	if from.Have != nil && restate != 0 {
		ack.Plan.Focus = &plan.Focus{Version: uint64(restate), Restate: restate}
	}
	if now, timed := n.clocks.now(); timed {
		api.SetTime(w.Header(), api.HeaderClock, now)
	}
	shard, pressure := n.pressureOn(id)
	api.SetThin(w.Header(), n.admission.thin(shard, pressure, clock.Now()))
	writeToAgent(w, ack.Append(nil))
}

// writeToAgent goes on for as long as the agent reads. A plan may hold a long do-not-probe list, which must get over any link.
func writeToAgent(w http.ResponseWriter, body []byte) {
	setContentType(w, contentBinary)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	for piece := range slices.Chunk(body, smallBody) {
		if len(body) > smallBody {
			extend(w, transferDeadline(smallBody))
		}
		if _, err := w.Write(piece); err != nil {
			return
		}
	}
}

func (n *Node) getPlan(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	from, err := api.ParseSender(r.Header)
	if err != nil {
		return err
	}
	id := evidence.BatchID{Agent: r.FormValue("agent")}
	if id.Incarnation, err = strconv.ParseUint(r.FormValue("incarnation"), 10, 64); err != nil {
		return api.Errorf(api.Invalid, "the incarnation parameter must be a number")
	}
	if err := speaksFor(caller, id.Agent); err != nil {
		return err
	}
	if _, err := n.inTouch(r.Context(), caller); err != nil {
		return err
	}
	n.traces.offer(w.Header(), id.Agent)
	n.writeAck(w, id, api.Ack{Plan: n.findPlan(w, id, from)()}, from, 0)
	return nil
}

// importer is the name under which imports are throttled. No agent can have it.
const importer = ""

func (n *Node) postChunk(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	now, err := n.inTouch(r.Context(), caller)
	if err != nil {
		return err
	}
	var (
		ticket = newTicket()
		out    state.Outcome
		entry  []byte
		ids    api.Chunk
	)
	run, unnamed := strconv.ParseUint(r.Header.Get(api.HeaderImport), 10, 32)
	if unnamed == nil {
		ticket = ticket.OfImport(uint32(run))
	}
	err = n.withScratch(w, r, chunkBody, func(body []byte, b *evidence.Batch) error {
		chunk, err := api.ParseChunk(body)
		if err != nil {
			return err
		}
		if err := decodeBatch(chunk.Batch, b, true); err != nil {
			return err
		}
		ids.IDs = chunk.IDs
		n.inspect(func(s *state.State) {
			out.Known, err = s.Known(&chunk), cmp.Or(s.RoomFor(&chunk), s.RoomForSitesOf(b, now))
		})
		if out.Known != nil {
			return nil
		} else if err != nil {
			return err
		}
		if err := n.memoryForImports(); err != nil {
			return err
		}
		entry = state.ChunkEntry(ticket, &chunk, b, now)
		return n.chargeImport(b, now)
	})
	if err == nil && entry != nil {
		o := offer{agent: importer, backlog: true, shard: tier.Solver, pressure: n.pressure()}
		out, err = n.saveEvidence(r.Context(), caller, o, ticket, entry)
	}
	if err != nil {
		return err
	}
	n.inspect(func(s *state.State) {
		// Only its first record tells which run saved a chunk, and a longer one may start alike.
		if unnamed == nil && len(out.Known) == len(ids.IDs) && s.SavedBy(ticket, &ids) {
			out.Known = nil
		}
	})
	return WriteJSON(w, api.ChunkAck{Known: out.Known})
}
