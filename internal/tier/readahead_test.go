package tier

import (
	"fmt"
	"runtime"
	"testing"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
)

// Memory stands for work, since it does not depend on the machine. Reading a target takes hundreds of bytes.
func TestALongListIsReadBeforeTheCopiesMeetIt(t *testing.T) {
	const targets = 200_000
	var text []byte
	for i := range targets {
		text = fmt.Appendf(text, "2001:db8:%04x:%04x::/64\n", i>>8, i&255)
	}
	saved, shop := Empty(), new(Shop)
	replay, upload := NewReplay(t.Context(), saved, 1<<Solver, shop), state.NewUpload(1, api.Targets, text)
	var before, after runtime.MemStats
	for part := range upload.Parts() {
		runtime.ReadMemStats(&before)
		work := replay.Apply(uint64(part+1), upload.Entry(1, part)).Work
		if work.Coming != nil {
			shop.ReadAhead(nil, *work.Coming)
		}
	}
	replay.Flush()
	runtime.ReadMemStats(&after)
	if len(replay.Copies[0].Settings) != 1 {
		t.Fatal("the solver lacks the list")
	}
	if each := (after.TotalAlloc - before.TotalAlloc) / targets; each > 16 {
		t.Errorf("the solver stopped to allocate %d bytes for each target", each)
	}
}
