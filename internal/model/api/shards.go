package api

import "hopscope/internal/model/clock"

// PathShards takes a POST of a Move under /ID, and answers once it is done.
const PathShards = "/v1/shards"

// Shard is one part of inference.
type Shard struct {
	ID string `json:"id"`
	// Nodes each hold a copy. Those also in Loading do not run it yet, and those in Leaving are about to drop it.
	Nodes   []string `json:"nodes"`
	Loading []string `json:"loading,omitempty"`
	Leaving []string `json:"leaving,omitempty"`
	// Watermark is the newest cut that it has reported.
	Watermark clock.Time `json:"watermark"`
	// Cores is what one copy lately kept busy.
	Cores float64 `json:"cores"`
	// Unplaced is its part of Status.ResultsUnplaced.
	Unplaced uint64 `json:"results_unplaced,omitempty"`
	// Moves counts the copies that have been placed, and Differed those that were found to differ from the log.
	Moves    uint64 `json:"moves"`
	Differed uint64 `json:"differed,omitempty"`
}

// Move asks for a shard's copy to go to another node. From may be empty.
type Move struct {
	From string `json:"from,omitempty"`
	To   string `json:"to"`
}
