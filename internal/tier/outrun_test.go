package tier

import (
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/ledger/state"
)

func TestKnownANodeThatFetchesShardsSlowlySavesNoCheckpoint(t *testing.T) {
	c, entry := must(NewCheckpoint(state.New(), func(use func(*Book)) { use(new(Book)) })), make([]byte, 1<<20)
	for index := range uint64(5 << 10) {
		c.Add(index+1, entry)
	}
	knownbug.Shows(t, `the log grows far faster than the shards can be fetched`, c.Err())
}
