//go:build long

package server

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"hopscope/internal/ledger"
)

// Each way back from damage is tried at this many places, which lanes of their own share.
const places, lanes = 50, 10

// inLanes gives try each place, and a cluster with two checkpoints and a log after them.
func inLanes(t *testing.T, voters int, try func(c cluster, f *feed, places []int)) {
	for lane := range lanes {
		t.Run(fmt.Sprint("lane ", lane), func(t *testing.T) {
			c, f := startCluster(t, voters, Config{Ledger: ledger.Config{Retain: time.Hour}}), &feed{t: t}
			for stretch := range 3 {
				for range 10 {
					f.send(c)
				}
				if c.settle(); stretch < 2 {
					for _, m := range c {
						eventually(t, "a checkpoint", func() bool { return m.Checkpoint(t.Context()) == nil })
					}
				}
			}
			var own []int
			for place := lane; place < places; place += lanes {
				own = append(own, place)
			}
			try(c, f, own)
		})
	}
}

// backUp copies a directory file by file, as a tool would that knows nothing of the node.
func (m *member) backUp(between func()) string {
	backup := m.t.TempDir()
	for _, path := range m.files("*") {
		if content, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
			must(0, os.WriteFile(filepath.Join(backup, filepath.Base(path)), must(content, err), 0o600))
		}
		between()
	}
	return backup
}

func (m *member) restore(backup string) {
	m.settings.Ledger.Dir = m.t.TempDir()
	must(0, os.CopyFS(m.settings.Ledger.Dir, os.DirFS(backup)))
}

// damage flips a bit or cuts a file short. Half of the places are spread over the log, and half over the checkpoints.
// Every fifth also takes the newest checkpoint, so that the start must read what lies before it.
func (m *member) damage(place int) {
	checkpoints := m.files("*.checkpoint")
	paths := [][]string{m.files("*.log"), checkpoints}[place%2]
	var contents [][]byte
	for _, path := range paths {
		contents = append(contents, must(os.ReadFile(path)))
	}
	at := len(slices.Concat(contents...)) * place / places
	for at >= len(contents[0]) {
		at, paths, contents = at-len(contents[0]), paths[1:], contents[1:]
	}
	content := contents[0]
	if content[at] ^= 1; place%3 == 0 {
		content = content[:at]
	}
	must(0, os.WriteFile(paths[0], content, 0o600))
	if place%5 == 0 {
		must(0, os.Remove(checkpoints[len(checkpoints)-1]))
	}
}

// countsOn checks that all which survived is counted, and new evidence too, in the cluster's totals and on its link.
func (c cluster) countsOn(f *feed, each uint64, place int) {
	before := c.settle().ResultsCounted
	f.send(c)
	if after := c.settle().ResultsCounted; after != before+each {
		f.t.Fatalf("place %d: a batch of %d results took the count from %d to %d", place, each, before, after)
	}
	(&feed{t: f.t, batches: before/each + 1}).check(c)
}

func TestALoneNodeCountsOnAfterDamageAnywhere(t *testing.T) {
	inLanes(t, 1, func(c cluster, f *feed, places []int) {
		m, each := c[0], c.settle().ResultsCounted/f.batches
		m.stop()
		backup := m.backUp(func() {})
		m.settings.Ledger.ForceAlone = true
		for _, place := range places {
			m.restore(backup)
			m.damage(place)
			m.start()
			c.countsOn(f, each, place)
			m.stop()
		}
	})
}

func TestARecoveredMajorityCountsOnAfterDamageAnywhere(t *testing.T) {
	inLanes(t, 3, func(c cluster, f *feed, places []int) {
		each := c.settle().ResultsCounted / f.batches
		var backups []string
		for _, m := range c {
			m.stop()
			backups = append(backups, m.backUp(func() {}))
		}
		survivors := c[:2]
		for _, place := range places {
			for i, m := range survivors {
				m.restore(backups[i])
				m.damage(place)
				m.start()
			}
			err := ledger.ErrLapsed
			for tries := 0; tries < 3 && errors.Is(err, ledger.ErrLapsed); tries++ { // Only a stall of this process does that.
				err = survivors[0].ledger.ForceRecover(f.t.Context(), "")
			}
			if err != nil {
				f.t.Fatalf("place %d: %v", place, err)
			}
			survivors.countsOn(f, each, place)
			for _, m := range survivors {
				m.stop()
			}
		}
	})
}

// The node saves evidence, and a checkpoint, between one file of the backup and the next.
func TestABackupOfARunningNodeCountsOn(t *testing.T) {
	inLanes(t, 1, func(c cluster, f *feed, places []int) {
		m, each := c[0], c.settle().ResultsCounted/f.batches
		backups := map[int]string{}
		for _, place := range places {
			files := place / lanes
			backups[place] = m.backUp(func() {
				if f.send(c); files == 0 {
					eventually(f.t, "a checkpoint", func() bool { return m.Checkpoint(f.t.Context()) == nil })
				}
				files--
			})
		}
		for place, backup := range backups {
			m.stop()
			m.restore(backup)
			m.settings.Ledger.ForceAlone, m.settings.Listener = false, m.port.lease()
			var err error
			if m.Node, err = Open(m.settings); err == nil {
				m.run()
			} else if m.settings.Ledger.ForceAlone = true; strings.Contains(err.Error(), "--force-alone") {
				m.start()
			} else {
				f.t.Fatalf("place %d: %v", place, err)
			}
			c.countsOn(f, each, place)
		}
	})
}
