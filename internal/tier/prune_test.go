package tier

import (
	"fmt"
	"testing"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/listfile"
)

func TestAnOldListIsForgottenOnceNobodyAsksForIt(t *testing.T) {
	shop, s := new(Shop), state.New()
	var versions []Settings
	for i := range 3 {
		work := s.Apply(state.NewUpload(uint64(i+1), api.Networks, fmt.Appendf(nil, "192.0.2.0/24 AS%d\n", i+1)).Entry(1, 0)).Work
		versions = append(versions, Settings{api.Networks: *work.Setting})
	}
	entryOf := func(version int) *listfile.Network { return &must(shop.Lists(versions[version])).Networks[0] }
	unused, lagging, inForce := entryOf(0), entryOf(1), entryOf(2)
	for range 2 {
		shop.Prune(versions[2])
		entryOf(1)
	}
	if entryOf(2) != inForce || entryOf(1) != lagging {
		t.Error("a list that is in use was read again")
	}
	if entryOf(0) == unused {
		t.Error("the oldest is still held")
	}
}
