// Package timing is what a node tells of its own time: when each cut passed each stage, and what the node and its machine have used.
//
// It is for measuring, and may change with any release.
package timing

import (
	"time"

	"hopscope/internal/model/clock"
)

// Path serves a Reading. Its parameter `from` is the Next of the reading before.
const Path = "/debug/trip"

// Stage is a point on a cut's way to a ruling.
type Stage string

const (
	// Arrived means that the node has applied the cut.
	Arrived Stage = "arrived"
	// Done means that its copy of a shard has made a report or a ruling.
	Done Stage = "done"
	// Logged means that it has applied that output, by whichever copy.
	Logged Stage = "logged"
)

// Event is a cut passing a stage at one node. An output answers its own cut, and any earlier ones that had none.
type Event struct {
	Stage Stage      `json:"stage"`
	Shard string     `json:"shard,omitempty"`
	Cut   clock.Time `json:"cut"`
	// Took runs from the cut, in cluster time.
	Took time.Duration `json:"took"`
	// Turn is the spell of work that ended at Done, and Total all of them since the output before.
	Turn  Spell `json:"turn,omitzero"`
	Total Spell `json:"total,omitzero"`
}

// At is when it happened.
func (e *Event) At() clock.Time { return e.Cut.Add(e.Took) }

// Spell is a wait for a core, and the work that followed. Both are by the wall clock.
type Spell struct {
	Wait time.Duration `json:"wait"`
	Work time.Duration `json:"work"`
}

// Reading is a node's totals at one moment, and the events since the last.
type Reading struct {
	Events []Event `json:"events,omitempty"`
	Next   uint64  `json:"next"`
	// Missed counts events that were dropped before they were read.
	Missed uint64 `json:"missed,omitempty"`

	Leads        bool          `json:"leads,omitempty"`
	Term         uint64        `json:"term"`
	WatermarkAge time.Duration `json:"watermark_age"`
	Pressure     float64       `json:"pressure"`
	Thinned      float64       `json:"thinned"`
	// Results is how many the whole cluster has acknowledged.
	Results uint64 `json:"results"`
	// Batches is how many this node has acknowledged, and Acks how soon.
	Batches uint64   `json:"batches"`
	Acks    []Bucket `json:"acks"`

	Process
	Machine Machine `json:"machine"`
}

// Bucket counts what took no longer than Within.
type Bucket struct {
	Within time.Duration `json:"within"`
	Count  uint64        `json:"count"`
}
