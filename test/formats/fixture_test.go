package formats_test

import (
	"bufio"
	"bytes"
	"encoding/gob"
	"flag"
	"io"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	pb "go.etcd.io/raft/v3/raftpb"

	"hopscope/internal/engine"
	"hopscope/internal/ledger/replica"
	"hopscope/internal/ledger/state"
	"hopscope/internal/ledger/store"
	"hopscope/internal/model/api"
	"hopscope/internal/shard"
	"hopscope/internal/tier"
)

var from = flag.String("from", "", "a stopped node's directory, with a fault open: write the last fixture from it")

// fixtures were written by 14f837d, a0bae613, b632c0dd, 636a9491 and 7273763c. Only a version that is being released gets a new one.
var fixtures = []string{
	"testdata/checkpoint3-entry2.zst", "testdata/checkpoint4-entry3.zst", "testdata/checkpoint5-entry4.zst", "testdata/checkpoint6-entry5.zst",
	"testdata/checkpoint7-entry6.zst",
}

// fixture is a checkpoint, the entries after it, and what they led to when they were written.
type fixture struct {
	Checkpoint []byte
	Entries    [][]byte
	Then       outcome
}

type outcome struct {
	Summary        state.Summary
	Claims         []string
	Changes, Lists int
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// open restores every shard, but gives the entries only to the state: a later solver may answer them otherwise.
func (f *fixture) open(t *testing.T) (got outcome) {
	saved, shop := must(tier.ReadCheckpoint(bytes.NewReader(f.Checkpoint), tier.ReadAll)), new(tier.Shop)
	for _, id := range tier.All() {
		_, err := tier.RestoreCopy(id, shop, saved.Snapshots[id])
		check(t, err)
	}
	s := saved.State
	for i, entry := range f.Entries {
		out := s.Apply(entry)
		saved.Book.Apply(uint64(i), s, &out)
		check(t, out.Err)
	}
	for _, v := range s.Latest().Verdicts {
		got.Claims = append(got.Claims, v.ID+" "+v.Claim())
	}
	for _, name := range []api.Setting{api.Targets, api.Forbidden, api.Networks, api.Aliases} {
		got.Lists += len(must(s.Setting(name).Text()))
	}
	got.Summary, got.Changes = s.Summary(), len(s.Record().Changes)
	return got
}

func writeFixture(t *testing.T) {
	var f fixture
	log := must(store.Open(store.Options{FS: vfs.Default, Dir: *from}))
	defer log.Close()
	at := slices.Max(log.Checkpoints())
	check(t, log.ReadCheckpoint(at, func(r io.Reader) (err error) {
		f.Checkpoint, err = io.ReadAll(r)
		return err
	}))
	check(t, log.Replay(at+1, must(log.LastIndex()), func(e *pb.Entry) error {
		if replica.IsProposal(e) {
			f.Entries = append(f.Entries, bytes.Clone(e.GetData()))
		}
		return nil
	}))
	f.Then = f.open(t)
	var plain bytes.Buffer
	check(t, gob.NewEncoder(&plain).Encode(f))
	packer := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression)))
	check(t, os.WriteFile(fixtures[len(fixtures)-1], packer.EncodeAll(plain.Bytes(), nil), 0o600))
}

func readFixture(t *testing.T, path string) (f fixture) {
	plain := must(must(zstd.NewReader(nil)).DecodeAll(must(os.ReadFile(path)), nil))
	check(t, gob.NewDecoder(bytes.NewReader(plain)).Decode(&f))
	return f
}

func TestTheNewestFormatsOpen(t *testing.T) {
	if *from != "" {
		writeFixture(t)
	}
	for _, path := range fixtures {
		f := readFixture(t, path)
		if got := f.open(t); !reflect.DeepEqual(got, f.Then) || len(got.Claims) == 0 || got.Lists == 0 {
			t.Errorf("%s: %+v became %+v", path, f.Then, got)
		}
	}
}

// A later release may take a stored list to forbid more, or to hold fewer targets.
func TestAReleasedSolverOpensWithListsThatAreReadOtherwise(t *testing.T) {
	saved := must(tier.ReadCheckpoint(bytes.NewReader(readFixture(t, fixtures[0]).Checkpoint), tier.ReadAll))
	r := bufio.NewReader(s2.NewReader(bytes.NewReader(saved.Snapshots[tier.Solver])))
	for range 2 { // The copy's position and the solver's queues come first.
		check(t, gob.NewDecoder(r).DecodeValue(reflect.Value{}))
	}
	_, err := engine.RestoreHub(r, engine.Config{}, func() *shard.Lists { return new(shard.Lists) })
	check(t, err)
}
