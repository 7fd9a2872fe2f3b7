package tier

import (
	"bufio"
	"bytes"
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
