package server

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

var errNoCredentials = api.Errorf(api.Invalid, "this cluster has no secret, and so no credentials")

// identify refuses a key only once this node is current. It may lack an enrolment, and a client takes a refusal for the cluster's.
func (n *Node) identify(r *http.Request) (auth.Principal, error) {
	caller, err := n.guard.Identify(r)
	if errors.Is(err, auth.ErrUnknownKey) {
		if _, err := n.Read(r.Context()); err != nil {
			return caller, err
		}
		caller, err = n.guard.Identify(r)
	}
	if err != nil {
		return caller, api.Errorf(api.Unauthorized, "%v", err)
	}
	return caller, nil
}

func (n *Node) enrolled(name string, key auth.Digest) (p auth.Principal, revoked bool) {
	n.inspect(func(s *state.State) {
		holder, known := s.HolderOf(n.guard.Cluster(), name, key)
		if known {
			p, revoked = holder.Principal(), s.IsRevoked(holder.ID)
		}
	})
	return p, revoked
}

// enrol gives an agent its credential, or renews that. Only a request that would succeed reaches the log.
func (n *Node) enrol(w http.ResponseWriter, r *http.Request, _ auth.Principal) error {
	if n.guard == nil {
		return errNoCredentials
	}
	var request api.Enrolment
	err := n.withBody(w, r, commandBody, new(bytes.Buffer), func(body []byte) error { return parseEnrolment(body, &request) })
	if err != nil {
		return err
	}
	now, err := n.currentTime(r.Context())
	if err != nil {
		return err
	}
	enrolment := n.checkEnrolment(&request, now)
	var holder state.Holder
	n.inspect(func(s *state.State) { holder, err = s.Enrolling(enrolment) })
	if err != nil {
		return err
	}
	if err := n.rates.allow(holder.Principal()); err != nil {
		return err
	}
	ticket := newTicket()
	entry, err := state.ChangeEntry(ticket, state.Change{Enrol: enrolment})
	if err != nil {
		return err
	}
	if _, err := n.commit(r.Context(), commandPatience, ticket, entry); err != nil {
		return err
	}
	n.inspect(func(s *state.State) { holder, _ = s.HolderOf(enrolment.Cluster, enrolment.Name, enrolment.Key) })
	if holder.Keys == 1 {
		n.log.Info("enrolled an agent", "agent", holder.Principal(), "token", holder.Token, "from", r.RemoteAddr)
	}
	voucher, err := n.guard.Vouch(holder)
	if err != nil {
		return err
	}
	return WriteJSON(w, api.Enrolled{Holder: describeHolder(&holder, now), Voucher: voucher})
}

func parseEnrolment(body []byte, request *api.Enrolment) error {
	err := json.Unmarshal(body, request)
	name := auth.Key(request.Key).Name()
	err = cmp.Or(err, evidence.ValidateName("the name in the key", name), evidence.ValidateVantage(name, ""), evidence.ValidateName("the site", request.Site))
	if err != nil {
		return api.Errorf(api.Invalid, "%v", err)
	}
	return nil
}

// currentTime returns the voters' time, once this node has all that the cluster has committed.
func (n *Node) currentTime(ctx context.Context) (time.Time, error) {
	if _, err := n.Read(ctx); err != nil {
		return time.Time{}, err
	}
	now, known := n.clocks.median()
	if !known {
		return now, n.noQuorum()
	}
	return now, nil
}

func (n *Node) checkEnrolment(request *api.Enrolment, now time.Time) *state.Enrolment {
	key := auth.Key(request.Key)
	e := &state.Enrolment{
		Name: key.Name(), Site: request.Site, Cluster: n.guard.Cluster(),
		Key: key.Digest(), Old: auth.Key(request.Old).Digest(), Given: clock.From(now),
	}
	if auth.CheckRevocable(request.ID) == nil {
		e.Was = request.ID
	}
	if vouched := new(state.Holder); n.guard.CheckVoucher(request.Voucher, vouched) == nil {
		e.Vouched = vouched
	}
	token, terms, err := n.guard.CheckToken(request.Token)
	switch {
	case err != nil:
		e.NoToken = err.Error()
	case token.Site != "" && token.Site != e.Site:
		e.NoToken = fmt.Sprintf("the one given is for site %q, not %q", token.Site, e.Site)
	default:
		e.Token, e.Terms = token.ID, terms
	}
	return e
}

func (n *Node) getCredentials(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
	if n.guard == nil {
		return errNoCredentials
	}
	now, err := n.currentTime(r.Context())
	if err = cmp.Or(err, n.recheck(caller)); err != nil {
		return err
	}
	var enrolled []state.Holder
	n.inspect(func(s *state.State) { enrolled = s.HoldersIn(n.guard.Cluster()) })
	byID := map[string]api.Holder{}
	for _, p := range n.guard.InUse(now) {
		byID[p.ID] = describeCredential(p, now)
	}
	for _, h := range enrolled {
		byID[h.ID] = describeHolder(&h, now)
	}
	holders := make([]api.Holder, 0, len(byID))
	for _, h := range byID {
		if n.revoked(h.ID) {
			h.State = api.HolderRevoked
		}
		holders = append(holders, h)
	}
	slices.SortFunc(holders, api.CompareHolders)
	return WriteJSON(w, holders)
}

func describeCredential(p auth.Principal, now time.Time) api.Holder {
	h := api.Holder{ID: p.ID, Role: string(p.Role), Name: p.Name, Site: p.Site, State: api.HolderValid, Expires: p.Expires}
	if p.ExpiredBy(now) {
		h.State = api.HolderExpired
	}
	return h
}

func describeHolder(holder *state.Holder, now time.Time) api.Holder {
	h := describeCredential(holder.Principal(), now)
	h.Token, h.Enrolled, h.Renewed = holder.Token, holder.Enrolled.Std().UTC(), holder.Renewed.Std().UTC()
	return h
}

// salvageCredentials takes a stray log's revocations and enrolments. A revoked agent frees its name, so that comes first.
// A token's revocation comes last: it followed that log's enrolments, and leaves them alone.
func (n *Node) salvageCredentials(ctx context.Context, stray *state.State, revocations []state.Change) {
	const perEntry = 256 // About 100 KiB.
	tokens := map[string]bool{}
	for _, h := range stray.Holders {
		tokens[h.Token] = true
	}
	revoke := func(ofTokens bool) {
		for _, c := range revocations {
			if tokens[c.Revoke] == ofTokens {
				n.insistOnChange(ctx, c)
			}
		}
	}
	revoke(false)
	var lacking []state.Holder
	n.inspect(func(s *state.State) { lacking = s.StrayHolders(stray) })
	for holders := range slices.Chunk(lacking, perEntry) {
		n.insistOnChange(ctx, state.Change{Restore: holders})
	}
	revoke(true)
}
