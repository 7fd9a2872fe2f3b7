package command

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"hopscope/internal/agent"
	"hopscope/internal/model/plan"
)

type planned struct {
	agent.Uplink
	update plan.Update
}

func (p planned) Plan() plan.Update { return p.update }

func TestTheNextStartRecallsTheNewestList(t *testing.T) {
	r, list := recaller{path: filepath.Join(t.TempDir(), recalledFile)}, []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}
	for i, step := range []struct {
		given *plan.Assignment
		want  []netip.Prefix
	}{{nil, nil}, {&plan.Assignment{Forbidden: list}, list}, {nil, list}, {&plan.Assignment{}, nil}} {
		r.Uplink = planned{update: plan.Update{Assignment: step.given}}
		r.Plan()
		if got, err := (&recaller{path: r.path}).load(); err != nil || !slices.Equal(got, step.want) {
			t.Errorf("step %d: %v, %v", i, got, err)
		}
	}
}

func TestTheOperatorsOwnListInTheDataDirectoryIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	own := filepath.Join(dir, "forbidden.txt")
	if err := os.WriteFile(own, []byte("198.51.100.0/24\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	given := &plan.Assignment{Forbidden: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}}
	(&recaller{Uplink: planned{update: plan.Update{Assignment: given}}, path: filepath.Join(dir, recalledFile)}).Plan()
	if text, err := os.ReadFile(own); err != nil || string(text) != "198.51.100.0/24\n" {
		t.Errorf("it now holds %q, %v", text, err)
	}
}
