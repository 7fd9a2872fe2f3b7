package server

import (
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"runtime/debug"
	"strconv"
	"strings"

	"hopscope/internal/ledger"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/timing"
	"hopscope/internal/tier/host"
)

// Handler serves a request from a caller who has passed the role check. It
// returns an error only if it has written nothing; an *api.Error sets the status.
type Handler func(w http.ResponseWriter, r *http.Request, caller auth.Principal) error

const (
	contentJSON   = "application/json"
	contentLines  = "application/x-ndjson"
	contentText   = "text/plain; charset=utf-8"
	contentBinary = "application/octet-stream"
)

// Anyone is the role of a path that holds no data and needs no credential.
const Anyone auth.Role = ""

func (n *Node) route() {
	n.Handle("POST "+api.PathBatches, auth.Agent, n.postBatch)
	n.Handle("GET "+api.PathPlan, auth.Agent, n.getPlan)
	n.Handle("POST "+api.PathImports, auth.Admin, n.postChunk)
	n.Handle("POST "+api.PathImported, auth.Admin, n.postImported)
	n.Handle("POST "+api.PathSettle, auth.Reader, n.settle)

	n.HandleRead("GET "+api.PathVerdicts, n.getVerdicts)
	n.HandleRead("GET "+api.PathVerdicts+"/{id}", n.getVerdict)
	n.HandleRead("GET "+api.PathHistory, n.getHistory)
	n.Handle("GET "+api.PathWatch, auth.Reader, n.watch)
	n.HandleRead("GET "+api.PathStatus, n.getStatus)
	n.HandleRead("GET "+api.PathVantages, getVantages)
	n.HandleRead("GET "+api.PathEgresses, getEgresses)
	n.HandleRead("GET "+api.PathAgents, n.getAgents)
	n.routeLookups()
	n.routeTraces()
	n.routeArchive()

	n.Handle("GET "+api.PathSettings+"{name}", auth.Reader, n.getSetting)
	n.Handle("PUT "+api.PathSettings+"{name}", auth.Feed, n.putSetting)
	n.Handle("GET "+api.PathRevocations, auth.Admin, n.getRevocations)
	n.Handle("GET "+api.PathRevocations+"/{id}", Anyone, n.getRevocation)
	n.Handle("PUT "+api.PathRevocations+"/{id}", auth.Admin, n.revoke)
	n.Handle("POST "+api.PathEnrolments, Anyone, n.enrol)
	n.Handle("GET "+api.PathCredentials, auth.Admin, n.getCredentials)
	n.Handle("POST "+api.PathVerdicts+"/{id}"+api.SuffixClose, auth.Admin, n.closeVerdict)
	n.handleMaintenance()
	n.Handle("DELETE "+api.PathSites+"/{name}", auth.Admin, n.retireSite)
	n.Handle("DELETE "+api.PathAgents+"/{name}", auth.Admin, n.retireAgent)

	n.Handle("POST "+api.PathNodes, auth.Admin, n.addNode)
	n.Handle("DELETE "+api.PathNodes+"/{addr}", auth.Admin, n.removeNode)
	n.Handle("POST "+api.PathShards+"/{id}", auth.Admin, n.moveShard)
	n.Handle("GET "+api.PathReplica, auth.Reader, n.getReplica)
	n.Handle("POST "+api.PathDrain, auth.Admin, n.drain)
	n.Handle("POST "+api.PathRecover, auth.Admin, n.forceRecover)
	n.Handle("GET "+api.PathAudit, auth.Admin, n.audit)

	n.Handle(ledger.PathPrefix, auth.Node, n.servePeer(n.ledger.Handler()))
	n.Handle(host.PathPrefix, auth.Node, Plain(n.host.Handler()))
	n.Handle("GET /metrics", auth.Reader, Plain(n.metrics.handler()))
	n.Handle("GET "+timing.Path, auth.Admin, n.getTrip)
	n.Handle("GET /debug/pprof/", auth.Admin, Plain(http.HandlerFunc(pprof.Index)))
	n.Handle("GET /debug/pprof/profile", auth.Admin, Plain(http.HandlerFunc(pprof.Profile)))
	n.Handle("GET /debug/pprof/trace", auth.Admin, Plain(http.HandlerFunc(pprof.Trace)))
	n.Handle("GET "+pathHealth, Anyone, n.getHealth)
	n.Handle("GET /readyz", Anyone, n.getReady)
	n.Handle("/v1/", auth.Reader, func(_ http.ResponseWriter, r *http.Request, _ auth.Principal) error {
		return api.Errorf(api.NotFound, "there is no %s %s", r.Method, r.URL.Path)
	})
}

// Handle mounts a handler under a pattern of http.ServeMux, for callers who may
// act in the given role.
func (n *Node) Handle(pattern string, role auth.Role, handle Handler) {
	if rationed(pattern, role) {
		handle = ration(&n.classes.readers, handle)
	}
	n.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		defer n.logPanic(pattern)
		caller, err := n.authorize(r, role)
		if err == nil {
			err = handle(w, r, caller)
		}
		if err != nil {
			n.refuse(w, r, err)
		}
	})
}

// logPanic makes a handler's bug seen. The HTTP server's own log is shown only
// for debugging, as it is mostly strangers' failed handshakes.
func (n *Node) logPanic(pattern string) {
	if cause := recover(); cause != nil {
		if err, _ := cause.(error); !errors.Is(err, http.ErrAbortHandler) {
			n.log.Error("a request met a bug", "route", pattern, "cause", cause, "stack", string(debug.Stack()))
		}
		panic(http.ErrAbortHandler)
	}
}

// HandleRead mounts a linearizable read for readers, and sends its result as
// JSON. A read that speaks of the network's health must check View.Fresh.
func (n *Node) HandleRead(pattern string, read func(*http.Request, *View) (any, error)) {
	n.Handle(pattern, auth.Reader, func(w http.ResponseWriter, r *http.Request, caller auth.Principal) error {
		view, err := n.ReadAs(r.Context(), caller)
		if err != nil {
			return err
		}
		result, err := read(r, view)
		if err != nil {
			return err
		}
		return WriteJSON(w, result)
	})
}

// Plain adapts an ordinary handler.
func Plain(h http.Handler) Handler {
	return func(w http.ResponseWriter, r *http.Request, _ auth.Principal) error {
		h.ServeHTTP(w, r)
		return nil
	}
}

func (n *Node) authorize(r *http.Request, role auth.Role) (auth.Principal, error) {
	// An admin's GET, such as an audit, can be as costly as a write.
	if n.sameOrigin.Check(r) != nil || role == auth.Admin && strings.HasSuffix(r.Header.Get("Sec-Fetch-Site"), "-site") {
		return auth.Principal{}, api.Errorf(api.Denied, "another site's page may not make this request")
	}
	if n.guard == nil {
		// A page elsewhere can point its own name at loopback, and so be same-origin.
		if !isLoopback(hostOf(r.Host)) {
			return auth.Principal{}, api.Errorf(api.Denied, "a cluster without credentials answers only to loopback addresses")
		}
		return auth.Principal{Role: auth.Node}, nil
	}
	if role == Anyone {
		return auth.Principal{}, nil
	}
	caller, err := n.identify(r)
	if err != nil {
		return caller, err
	}
	if !caller.May(role) {
		return caller, api.Errorf(api.Denied, "this needs the role %s, and the credential is that of %s", role, caller)
	}
	// Nodes must talk before any of them knows the time.
	if role != auth.Node {
		if err := n.doubtExpiry(caller); err != nil {
			return caller, err
		}
	}
	return caller, n.rates.allow(caller)
}

// recheck refuses a caller whose revocation or expiry this node has learnt of since the request began.
func (n *Node) recheck(caller auth.Principal) error {
	if n.guard != nil {
		if err := n.guard.Check(caller); err != nil {
			return api.Errorf(api.Unauthorized, "%v", err)
		}
	}
	return nil
}

func hostOf(addr string) string {
	if host, _, err := net.SplitHostPort(addr); err == nil {
		return host
	}
	return strings.Trim(addr, "[]")
}

// isLoopback trusts no name but localhost, since DNS can be made to say anything.
func isLoopback(host string) bool {
	addr, err := netip.ParseAddr(host)
	return err == nil && addr.IsLoopback() || strings.EqualFold(host, "localhost")
}

// asRefusal treats any failure that is not the caller's as this node's, which
// sends the caller to another node.
func asRefusal(err error) *api.Error {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal
	}
	return api.Errorf(api.NoQuorum, "%v", err)
}

func (n *Node) refuse(w http.ResponseWriter, r *http.Request, err error) {
	refusal := asRefusal(err)
	// A caller that got its answer from another node and hung up was not refused.
	if r.Context().Err() == nil {
		n.metrics.refusals.WithLabelValues(string(refusal.Code)).Inc()
	}
	if refusal.RetryAfterMs > 0 {
		w.Header().Set("Retry-After", strconv.FormatInt((refusal.RetryAfterMs+999)/1000, 10))
	}
	if refusal.Code == api.Unauthorized {
		w.Header().Set("WWW-Authenticate", `Basic realm="Hopscope: give a token as the password"`)
	}
	setContentType(w, contentJSON)
	w.WriteHeader(refusal.HTTPStatus())
	_ = json.NewEncoder(w).Encode(refusal) // It fails only if the caller has gone.
}

// WriteJSON answers with 200 and a value.
func WriteJSON(w http.ResponseWriter, value any) error {
	body, encoded := value.(json.RawMessage)
	if !encoded {
		var err error
		if body, err = json.Marshal(value); err != nil {
			return err
		}
		body = append(body, '\n')
	}
	writeBody(w, contentJSON, body)
	return nil
}

func writeBody(w http.ResponseWriter, contentType string, body []byte) {
	setContentType(w, contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	if len(body) > smallBody {
		extend(w, transferDeadline(int64(len(body))))
	}
	_, _ = w.Write(body) // It fails only if the caller has gone.
}

// A cached answer would be a stale one.
func setContentType(w http.ResponseWriter, contentType string) {
	h := w.Header()
	h.Set("Content-Type", contentType)
	h.Set("Cache-Control", "no-store")
	h.Set("X-Content-Type-Options", "nosniff")
}
