// Package record holds what a cluster's clients sent and got back, and checks
// that against the promises. It shares no logic with the server.
package record

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"os"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

// Record is one run. All its times are on the clients' one clock.
type Record struct {
	// Start is the scenario's second 0.
	Start clock.Time
	// Before is what the cluster had counted already.
	Before uint64
	Writes []*Write
	Reads  []Read
	// Made is the results that each agent spooled, if it kept its spool and its identity.
	Made map[string]uint64
	// Links are those that only the witnesses and imports cross, with the probes sent over each.
	Links []LinkCount
	// Flooded counts the probes that floods have sent to the same prefix as those.
	Flooded uint64

	Rounds []Round
	// Down nodes were dead or paused. CutOff nodes ran, but could reach no majority.
	Down, CutOff []Span
	// Rotted has the paths of the files in which a bit was flipped.
	Rotted []string
	// Moves counts the moves of shards that were asked for and finished, and Spoilt the copies that were made to differ.
	Moves  int
	Spoilt uint64
	// Mishaps are what went wrong in plain sight, such as a node's crash.
	Mishaps []Finding
	// Final is each node's account once everything had been delivered.
	Final []Account
}

// Write is a batch or an imported file, over all its attempts.
type Write struct {
	// ID is zero for a file.
	ID      evidence.BatchID
	Site    string
	Results uint64
	// Newest is the true time of its newest result.
	Newest clock.Time
	// Sent is when the first attempt left, and Acked when the first acknowledgement came, if any did.
	Sent, Acked clock.Time
	Attempts    int
	// Saves counts the acknowledgements that called it new.
	Saves int
	// Rejected is the code that refused it for good.
	Rejected api.Code `json:",omitempty"`
}

func (w *Write) isFile() bool { return w.ID == evidence.BatchID{} }

// Outcome is Served, NoAnswer or the code of a refusal.
type Outcome = api.Code

// The outcomes that are not refusals.
const (
	Served   Outcome = "served"
	NoAnswer Outcome = "no_answer"
)

// Read is one call for the status or the verdicts.
type Read struct {
	// Node is empty if the client was free to ask any.
	Node         string
	Status       bool
	Call, Return clock.Time
	Outcome      Outcome
	verdict.Answer
	// Acknowledged is a status's results_acknowledged.
	Acknowledged uint64
}

// Round is one fault. It began at From and was undone at Until, and every node served again at Recovered.
type Round struct {
	Fault                  string
	Detail                 string
	From, Until, Recovered clock.Time
	// Minority means that the cluster had to go on throughout, and EveryCopy that the nodes it lost held all copies of some shard.
	Minority, EveryCopy bool
}

// Span is a time in a node's life.
type Span struct {
	Node        string
	From, Until clock.Time
}

// LinkCount is the end-to-end probes over one link.
type LinkCount struct {
	verdict.Link
	Sent uint64 `json:"sent"`
	Lost uint64 `json:"lost"`
}

// MarkedProbes counts all that were sent to the prefix behind the Links.
func (r *Record) MarkedProbes() uint64 {
	sum := r.Flooded
	for _, l := range r.Links {
		sum += l.Sent
	}
	return sum
}

// Account is all that one node says it has counted.
type Account struct {
	Node   string
	Status api.Status
	Agents []api.Agent
	Links  []LinkCount
	Audit  api.Audit
	// InSeries is how many of the MarkedProbes its history has, if that was read.
	InSeries *uint64
}

// Save writes the record as gzipped JSON.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(zipped).Encode(r), zipped.Close(), file.Close())
}
