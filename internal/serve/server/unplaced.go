package server

import "hopscope/internal/model/api"

// unplaced sums the shards' probes whose path is not known.
func unplaced(shards []api.Shard) (probes uint64) {
	for i := range shards {
		probes += shards[i].Unplaced
	}
	return probes
}
