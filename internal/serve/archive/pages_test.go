package archive

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	bolt "go.etcd.io/bbolt"

	"hopscope/internal/model/series"
)

func TestRotThatWouldEndTheProcessIsFoundBeforeTheFileOpens(t *testing.T) {
	c := newCluster(t, 1)
	var keys []series.Key
	for i := range 5000 {
		keys = append(keys, series.PrefixKey(nthPrefix(i)))
	}
	c.count(epoch, false, series.Cell{Sent: 1}, keys...)
	c.settle()
	db, hour, size := c.nodes[0].store.db, hours.at(epoch), os.Getpagesize()
	// Whatever the size of a page, the hour needs a branch.
	must(0, c.nodes[0].store.update(func(t tx) (err error) {
		for i := range byte(20) {
			err = errors.Join(err, t.periods.Bucket(hour[:]).Put([]byte{0xff, i}, make([]byte, size)))
		}
		return err
	}))
	var root, branch, free int
	must(0, db.View(func(raw *bolt.Tx) error {
		root, branch = int(raw.Cursor().Bucket().Root()), int(raw.Bucket(periodsBucket).Bucket(hour[:]).Root())
		for must(raw.Page(free)).Type != "freelist" {
			free++
		}
		return nil
	}))
	sound := must(os.ReadFile(db.Path()))
	open := func(spoil func([]byte)) error {
		path, content := filepath.Join(t.TempDir(), "HISTORY"), bytes.Clone(sound)
		spoil(content)
		must(0, os.WriteFile(path, content, 0o600))
		s, err := openStore(path, DefaultKeep)
		if err != nil {
			return err
		}
		return s.db.Close()
	}
	if err := errors.Join(open(func([]byte) {}), open(func(b []byte) { b[pageHeader]++ })); err != nil {
		t.Errorf("a file with a sound tree does not open: %v", err)
	}
	for name, spoil := range map[string]func([]byte){
		"an offset in an inline bucket": func(b []byte) {
			_, value, _ := bytes.Cut(b[root*size:], numbersBucket)
			native.PutUint32(value[bucketHeader+pageHeader+4:], 1<<30)
		},
		"a ring of branches":      func(b []byte) { native.PutUint64(b[branch*size+pageHeader+elementSize+8:], uint64(branch)) },
		"a page's length":         func(b []byte) { native.PutUint32(b[branch*size+12:], 1<<31) },
		"a child with other keys": func(b []byte) { keyOf(b[branch*size+pageHeader:], branchPage)[0]++ },
		"a free page in the tree": func(b []byte) {
			native.PutUint16(b[free*size+10:], 1)
			native.PutUint64(b[free*size+pageHeader:], uint64(branch))
		},
		"the free list's length": func(b []byte) {
			native.PutUint16(b[free*size+10:], longCount)
			native.PutUint64(b[free*size+pageHeader:], 1<<40)
		},
	} {
		if err := open(spoil); !errors.Is(err, errOffsets) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// A sound file that failed the check would be set aside.
func TestEveryTreeThatBboltWritesPassesTheCheck(t *testing.T) {
	path, random := filepath.Join(t.TempDir(), "HISTORY"), rand.New(rand.NewPCG(1, 0))
	s := must(openStore(path, DefaultKeep))
	defer s.db.Close()
	s.db.NoSync = true
	for round := range 120 {
		must(0, s.update(func(t tx) (err error) {
			// Long keys make deep trees, and runs of them empty whole pages.
			for n, end := random.IntN(2000), random.IntN(2000); n < end && err == nil; n += 1 + round%3 {
				key := fmt.Appendf(nil, "%0200d", n)
				if round%20 < 8 {
					err = t.summaries.Put(key, make([]byte, random.IntN(600)))
				} else {
					err = t.summaries.Delete(key)
				}
			}
			return err
		}))
		if err := checkPages(path); err != nil {
			t.Fatalf("round %d: %v", round, err)
		}
	}
}
