// Package api defines the HTTP protocol: its paths, headers, limits and bodies.
package api

import (
	"fmt"
	"net/http"
	"time"
)

// The paths. Every node serves all of them.
const (
	// PathBatches takes a POST of one encoded batch, and answers with an Ack.
	PathBatches = "/v1/batches"
	// PathPlan takes a GET with the agent and incarnation parameters and
	// HeaderPlan, and answers with an Ack that only carries the plan.
	PathPlan = "/v1/plan"
	// PathImports takes a POST of one encoded Chunk, and answers with a ChunkAck.
	PathImports = "/v1/imports"
	// PathSettle takes an empty POST, and answers with a Status once the
	// watermark covers everything acknowledged before the call.
	PathSettle = "/v1/settle"

	// PathVerdicts answers with a verdict.Answer, and PathVerdicts/ID with one verdict.
	PathVerdicts = "/v1/verdicts"
	// PathHistory answers with a History.
	PathHistory = "/v1/history"
	// PathWatch streams JSON Lines, each a verdict.Answer or an Error.
	PathWatch = "/v1/watch"
	// PathStatus answers with a Status.
	PathStatus = "/v1/status"
	// PathAgents answers with a list of Agent.
	PathAgents = "/v1/agents"
	// PathPaths, PathLinks, PathLimits and PathCoverage answer with the types of package lookup.
	PathPaths    = "/v1/paths"
	PathLinks    = "/v1/links"
	PathLimits   = "/v1/limits"
	PathCoverage = "/v1/coverage"

	// PathSettings, followed by a Setting, takes a GET or a PUT of a list file.
	PathSettings = "/v1/settings/"
	// AllowEmpty is a parameter without which a list of no targets is refused.
	AllowEmpty = "allow-empty"
	// AllowShrink is a parameter without which a list that is far shorter than the one in force is refused. AllowEmpty implies it for an empty list.
	AllowShrink = "allow-shrink"
	// PathRevocations lists revoked credential ids. PUT PathRevocations/ID adds one,
	// and a GET of that, which needs no credential, answers with a Revocation.
	PathRevocations = "/v1/revocations"
	// PathSites, followed by /NAME, takes a DELETE that retires a silent site.
	PathSites = "/v1/sites"
	// PathNodes takes a POST of a Join. DELETE PathNodes/ADDR removes a node.
	PathNodes = "/v1/nodes"

	// The rest concern only the node that is asked.

	// PathReplica answers with its own view of the log, even without a quorum.
	PathReplica = "/v1/replica"
	// PathDrain takes a POST that makes it safe to stop.
	PathDrain = "/v1/drain"
	// PathRecover takes a POST that lets it resume with a bare majority.
	PathRecover = "/v1/recover"
	// PathAudit streams JSON Lines, each an Audit.
	PathAudit = "/v1/audit"
	// ChecksumsOnly is a parameter that ends an audit once the files are checked and repaired.
	ChecksumsOnly = "checksums-only"
)

// Setting names a list that the cluster holds.
type Setting string

// The settings.
const (
	Targets   Setting = "targets"
	Forbidden Setting = "forbidden"
	Networks  Setting = "networks"
	Aliases   Setting = "aliases"
	// Maintenance is edited a window at a time, at PathMaintenance.
	Maintenance Setting = "maintenance"
)

// PathMaintenance lists the windows, takes one by POST, and ends one by DELETE of its id.
const PathMaintenance = "/v1/maintenance"

// The limits on request bodies, after any gzip content encoding is undone.
const (
	MaxBatchBytes   = 4 << 20
	MaxSettingBytes = 128 << 20
)

// Code says why a request was refused.
type Code string

// The codes.
const (
	// Stale means that the evidence is too old to answer from.
	Stale Code = "stale"
	// NoQuorum means that this node cannot reach a majority. A write may still
	// take effect; repeat it on another node.
	NoQuorum Code = "no_quorum"
	// Throttled asks for the same request again after RetryAfter.
	Throttled Code = "throttled"
	// Invalid and TooLarge requests can never succeed.
	Invalid  Code = "invalid"
	TooLarge Code = "too_large"
	// Conflict means that the cluster's state rules the request out. For a batch,
	// a different one was counted under the same identity: the agent has a clone,
	// and must take a new incarnation.
	Conflict     Code = "conflict"
	Unauthorized Code = "unauthorized"
	Denied       Code = "forbidden"
	NotFound     Code = "not_found"
)

var statusOf = map[Code]int{
	Stale:        http.StatusServiceUnavailable,
	NoQuorum:     http.StatusServiceUnavailable,
	Throttled:    http.StatusTooManyRequests,
	Invalid:      http.StatusBadRequest,
	TooLarge:     http.StatusRequestEntityTooLarge,
	Conflict:     http.StatusConflict,
	Unauthorized: http.StatusUnauthorized,
	Denied:       http.StatusForbidden,
	NotFound:     http.StatusNotFound,
}

// Error is the body of every answer other than 200.
type Error struct {
	Code         Code   `json:"error"`
	Message      string `json:"message"`
	RetryAfterMs int64  `json:"retry_after_ms,omitempty"`
	// ThisNode marks a throttling that is about one node's load, so that another may answer at once.
	ThisNode bool `json:"this_node,omitempty"`
}

// Errorf makes an Error.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// HTTPStatus is the status that the error travels under.
func (e *Error) HTTPStatus() int { return statusOf[e.Code] }

// RetryAfter is how long the server asks the client to wait.
func (e *Error) RetryAfter() time.Duration { return time.Duration(e.RetryAfterMs) * time.Millisecond }
