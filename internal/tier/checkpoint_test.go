package tier

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"testing"

	"hopscope/internal/ledger/state"
)

func TestTheStateIsCopiedBeforeTheBookIsBorrowed(t *testing.T) {
	s := state.New()
	c := must(NewCheckpoint(s, func(read func(*Book)) {
		s.Apply(state.CutEntry(epoch))
		read(new(Book))
	}))
	var saved bytes.Buffer
	must(0, c.state(&saved))
	if must(state.Load(bufio.NewReader(&saved))).Time() != 0 {
		t.Error("the book was held while the state was copied")
	}
}

func TestACheckpointIsGivenUpOnlyIfTheLogFarOutrunsItsShards(t *testing.T) {
	entry := make([]byte, 1<<20)
	// The log takes so many MiB while each shard is fetched.
	for each, want := range map[int]error{1: nil, 400: nil, 5000: errOutrun} {
		c, index := must(NewCheckpoint(state.New(), func(read func(*Book)) { read(new(Book)) })), uint64(0)
		for _, id := range All() {
			for range each {
				index++
				c.Add(index, entry)
			}
			c.AddSnapshot(id, 50<<20, nil)
		}
		if held := len(c.entries) * len(entry); held > heldBytes || !errors.Is(c.Err(), want) {
			t.Errorf("with %d MiB for each shard, it holds %d bytes and says %v", each, held, c.Err())
		}
		if want != nil {
			<-c.Broken()
			if c.Write(io.Discard, index, nil) == nil {
				t.Error("a checkpoint that was given up is written")
			}
		}
	}
}
