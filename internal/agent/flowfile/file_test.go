package flowfile

import (
	"flag"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

var save = flag.Bool("save", false, "write the fixture of the present version")

func sample() *State {
	src, router, dst := netip.MustParseAddr("198.18.0.1"), netip.MustParseAddr("100.64.0.1"), netip.MustParseAddr("10.0.0.1")
	tuple := evidence.Flow{Src: src, Dst: dst, SrcPort: 61000, DstPort: 33434, Proto: evidence.TCP, Size: 1500}
	return &State{
		Agent: "a", Site: "s", Saved: 1e18, Pins: []plan.Pin{{Flow: tuple, Listed: true}},
		Hops: []Hop{{Addr: router, TTL: 1, RTT: time.Millisecond}, {Addr: dst, TTL: 3, End: true}},
		Targets: []Target{{
			Prefix: netip.MustParsePrefix("10.0.0.0/24"), Host: dst, Src: src, Alive: true, Length: 3,
			Flows: []Flow{{Tuple: tuple, Path: []uint32{1, 0, 2}, UsualRTT: 9 * time.Millisecond, Traced: 9e17}},
		}},
	}
}

func TestTheFileOfEachVersionOpens(t *testing.T) {
	if *save {
		if err := Save(filepath.Join("testdata", fmt.Sprint("version", version)), sample()); err != nil {
			t.Fatal(err)
		}
	}
	for _, name := range []string{"version1", "version2"} {
		s, err := Load(filepath.Join("testdata", name))
		if err != nil || !reflect.DeepEqual(s, sample()) {
			t.Errorf("%s reads as %+v: %v", name, s, err)
		}
	}
}

func TestEveryDamagedByteAndEveryCutIsNoticed(t *testing.T) {
	data, err := Encode(sample())
	if err != nil {
		t.Fatal(err)
	}
	for i := range data {
		damaged := slices.Clone(data)
		damaged[i] ^= 1 << (i % 8)
		if _, err := Decode(damaged); err == nil {
			t.Errorf("damage to byte %d passes", i)
		}
		if _, err := Decode(data[:i]); err == nil {
			t.Errorf("the first %d bytes pass", i)
		}
	}
}

func TestAPathThatFitsNoGraphIsRefused(t *testing.T) {
	for _, path := range [][]uint32{{3}, {2}, {1, 0}, append(make([]uint32, 50), 1)} {
		s := sample()
		s.Targets[0].Flows[0].Path = path
		data, _ := Encode(s)
		if _, err := Decode(data); err == nil {
			t.Errorf("%v passes", path)
		}
	}
}

func TestASaveThatFailsLeavesTheLastFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), Name)
	if err := Save(path, sample()); err != nil {
		t.Fatal(err)
	}
	if err := os.Mkdir(path+".new", 0o700); err != nil {
		t.Fatal(err)
	}
	err := Save(path, new(State))
	if s, _ := Load(path); err == nil || !reflect.DeepEqual(s, sample()) {
		t.Errorf("after %v it holds %+v", err, s)
	}
}
