package command

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"hopscope/internal/agent"
	"hopscope/internal/agent/uplink"
	"hopscope/internal/model/plan"
)

type planned struct {
	agent.Uplink
	update plan.Update
}

func (p planned) Plan() plan.Update { return p.update }
func (planned) Stats() uplink.Stats { return uplink.Stats{} }

func TestAListThatCouldNotBeSavedIsSavedOnceItCanBe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, list := filepath.Join(t.TempDir(), "away"), []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}
		r := recaller{Uplink: planned{update: plan.Update{Assignment: &plan.Assignment{Forbidden: list}}}, path: filepath.Join(dir, recalledFile)}
		r.Plan()
		if err := os.Mkdir(dir, 0o700); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		r.Stats()
		if got, err := (&recaller{path: r.path}).load(); err != nil || !slices.Equal(got, list) {
			t.Errorf("%v, %v", got, err)
		}
	})
}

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

func TestAStartAfterAListWasLostToAFullDiskProbesNothingUntilItIsToldAgain(t *testing.T) {
	path, list := filepath.Join(t.TempDir(), recalledFile), []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}
	cluster := planned{update: plan.Update{Assignment: &plan.Assignment{Forbidden: list}}}
	if err := os.Symlink("/dev/full", path+".new"); err != nil {
		t.Fatal(err)
	}
	(&recaller{Uplink: cluster, path: path}).Plan()
	next := recaller{Uplink: cluster, path: path}
	if got, err := next.load(); err != nil || !slices.ContainsFunc(got, list[0].Overlaps) {
		t.Fatalf("the next start shuns %v: %v", got, err)
	}
	if err := errors.Join(os.Remove(path+".new"), os.WriteFile(path+".new", nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	next.Plan()
	if got, err := (&recaller{path: path}).load(); err != nil || !slices.Equal(got, list) {
		t.Errorf("once there is room: %v, %v", got, err)
	}
}
