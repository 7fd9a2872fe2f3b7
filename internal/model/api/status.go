package api

import (
	"hopscope/internal/model/affected"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/names"
	"hopscope/internal/model/verdict"
)

// Status describes the cluster. It is served even when the evidence is stale.
type Status struct {
	Watermark clock.Time `json:"watermark"`
	// EvidenceThrough is as in an answer. It is absent until there is recent evidence.
	EvidenceThrough clock.Time `json:"evidence_through,omitzero"`
	ResultsCounted  uint64     `json:"results_counted"`
	// ResultsAcknowledged also has the results saved after the watermark.
	ResultsAcknowledged uint64 `json:"results_acknowledged"`
	BatchesAcknowledged uint64 `json:"batches_acknowledged"`
	// ResultsUnplaced counts the end-to-end probes that some link's totals lack, since the path that they took is not known.
	ResultsUnplaced uint64 `json:"results_unplaced"`
	// Stale says why verdicts are refused, and is empty if they are served.
	Stale       string   `json:"stale,omitempty"`
	Sites       int      `json:"sites"`
	SitesBehind []string `json:"sites_behind"`
	// SitesBlind says why some of SitesBehind are listed though their agents report.
	SitesBlind []BlindSite `json:"sites_blind,omitempty"`
	Agents     int         `json:"agents"`
	// Node is the address of the node that answered.
	Node   string  `json:"node"`
	Leader string  `json:"leader"`
	Nodes  []Node  `json:"nodes"`
	Shards []Shard `json:"shards"`
	// Commands counts the operators' commands that have taken effect. See HeaderAfter.
	Commands uint64 `json:"commands"`
	// RawSince is how far back this node's raw evidence goes.
	RawSince clock.Time `json:"raw_since,omitzero"`
	// ListsOverdue describes those that have not been set within their limit.
	ListsOverdue []string `json:"lists_overdue,omitempty"`
	// Expiring names the first credential to expire, of those in use at this node, once that is near.
	Expiring string `json:"expiring,omitempty"`
}

// BlindSite is a site none of whose agents can measure.
type BlindSite struct {
	Site string `json:"site"`
	Why  string `json:"why"`
}

// Node is one member of the cluster.
type Node struct {
	Addr string `json:"addr"`
	// Worker nodes hold a replica and serve clients, but count toward no quorum.
	Worker bool `json:"worker,omitempty"`
	// Up says whether the node has reported lately.
	Up bool `json:"up"`
	// Joining nodes have restarted, and may not vote until they have caught up.
	Joining bool `json:"joining,omitempty"`
	// ClockOffsetMs is the node's clock less the cluster's.
	ClockOffsetMs float64 `json:"clock_offset_ms"`
}

// Agent is what the cluster knows of one agent.
type Agent struct {
	Name string `json:"name"`
	Site string `json:"site"`
	// Version is empty for a release that states none.
	Version string `json:"version"`
	// Newest is the time of the newest result in its latest batch, on the cluster's clock.
	Newest clock.Time `json:"newest,omitzero"`
	// Batches and Results count all that was acknowledged, over all its starts.
	Batches uint64 `json:"batches"`
	Results uint64 `json:"results"`
	// ClockOffsetMs is the agent's clock less the cluster's.
	ClockOffsetMs float64 `json:"clock_offset_ms"`
	// Blind says why it cannot measure, and is empty if it can.
	Blind string `json:"blind,omitempty"`
	// Loss is the mean round-trip loss of its flows over 30 s. It is absent if it sent nothing, or the shards did not say in time.
	Loss  *float64   `json:"loss,omitempty"`
	State AgentState `json:"state,omitempty"`
}

// History lists changes to verdicts, oldest first.
type History struct {
	Watermark clock.Time `json:"watermark"`
	// Changes holds each verdict as it stood when it appeared, or changed its
	// state or what it names.
	Changes []verdict.Verdict `json:"changes"`
	// Truncated is set once older changes may have been dropped.
	Truncated bool `json:"truncated,omitempty"`
	// MayCross names the other incidents that may have hurt the site or prefix asked for, since it is not known all that they hurt.
	MayCross []string `json:"may_cross,omitempty"`
}

// Found is one verdict with its evidence.
type Found struct {
	verdict.Verdict
	// Dropped means that it has left the answer without clearing. It is given as it last stood.
	Dropped bool `json:"dropped,omitempty"`
	// Affected counts all that it has hurt, once the map has been surveyed for that.
	Affected *Reach `json:"affected,omitempty"`
	// Names has those of its addresses that the operator has listed.
	Names names.Table `json:"names,omitempty"`
}

// Reach counts what an incident has hurt.
type Reach struct {
	affected.Summary
	// Sample is set if the rows are only some that were measured, since the verdict has no name, or has yet to be surveyed.
	Sample bool `json:"sample"`
	// Whole is false if it may have hurt more than the map shows, as on a way back.
	Whole bool `json:"whole"`
}

// AffectedPage is a page of what an incident has hurt.
type AffectedPage struct {
	Watermark clock.Time `json:"watermark"`
	Page
	Reach
	Rows []affected.Advice `json:"rows"`
}

// HeaderAfter gives the Status.Commands that a command's sender last saw.
// The command is refused if what it overwrites has been changed since.
const HeaderAfter = "Hopscope-After"

// HeaderCommand gives a random id that all tries of a command share, as they do HeaderAfter.
// A repeat of one that has taken effect then succeeds, and changes nothing.
const HeaderCommand = "Hopscope-Command"

// Saved answers a PUT of a setting.
type Saved struct {
	Entries int `json:"entries"`
	// UnknownSites have weights in a list of targets, and no agent.
	UnknownSites []string `json:"unknown_sites,omitempty"`
}

// Revocation says whether one credential is revoked.
type Revocation struct {
	Revoked bool `json:"revoked"`
}

// Join asks for a node to be added, or for a member's role to change.
type Join struct {
	Addr   string `json:"addr"`
	Worker bool   `json:"worker,omitempty"`
	// Replaces, if set, is a member whose role the node takes, and which then leaves.
	Replaces string `json:"replaces,omitempty"`
}

// Audit is one node's progress in replaying its raw log.
type Audit struct {
	Node string `json:"node"`
	// The replay starts after entry From, ends at To, and has reached At.
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
	At   uint64 `json:"at"`
	// Inherited results come from the checkpoint at From. Recounted ones were
	// decoded from the raw Batches since.
	Inherited uint64 `json:"results_inherited"`
	Recounted uint64 `json:"results_recounted"`
	Batches   uint64 `json:"batches"`
	// Reproduced counts the committed answers that the replay reached too. Each
	// holds a checksum of all evidence before it, so nodes that reproduce the same
	// answers hold the same evidence.
	Reproduced uint64 `json:"answers_reproduced"`
	// Unchecked counts the answers that no replay can reach: those of an earlier release, and
	// those between an upgrade, or a solver's skip of the log, and the next checkpoint.
	Unchecked uint64   `json:"answers_unchecked,omitempty"`
	Problems  []string `json:"problems,omitempty"`
	// Checked is the bytes whose checksums were read. The raw log starts at entry RawFrom.
	Checked int64  `json:"bytes_checked"`
	RawFrom uint64 `json:"raw_from"`
	// Repaired describes the files that had rotted and are sound again.
	Repaired []string `json:"repaired,omitempty"`
	// Damage is the rot that is left. The replay starts from a checkpoint after it.
	Damage []Damage `json:"damage,omitempty"`
	Done   bool     `json:"done"`
}

// Damage is rot that could not be repaired.
type Damage struct {
	// From is the first entry that is needed from another node, or 0 if none would help.
	From uint64 `json:"from"`
	Text string `json:"text"`
}
