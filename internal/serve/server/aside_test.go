package server

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestEvidenceThatDamageCutOffIsHandedOverFromAStrayFolder(t *testing.T) {
	var config Config
	config.Ledger.Retain = time.Hour
	c := startCluster(t, 1, config)
	m := c[0]
	named := func(pattern string) []string {
		return must(filepath.Glob(filepath.Join(m.settings.Ledger.Dir, pattern)))
	}
	m.stop()
	m.start() // in a new segment
	c.do(post(testBatch("ams", 1, 0)), nil)
	m.stop()
	first := named("*.log")[0]
	err := os.Truncate(first, must(os.Stat(first)).Size()-1)
	for _, checkpoint := range named("*.checkpoint") {
		err = errors.Join(err, os.Remove(checkpoint))
	}
	m.settings.Ledger.ForceAlone = true
	m.start()
	if counted := c.settle().ResultsCounted; err != nil || counted != 0 {
		t.Fatalf("%d results are counted after the damage: %v", counted, err)
	}

	m.stop()
	stray := filepath.Join(m.settings.Ledger.Dir, "stray-1")
	err = os.Mkdir(stray, 0o700)
	for _, file := range named("*.aside") {
		err = errors.Join(err, os.Rename(file, filepath.Join(stray, filepath.Base(file))))
	}
	m.start()
	eventually(t, "the salvage", func() bool { return named("salvaged-1") != nil })
	if counted := c.settle().ResultsCounted; err != nil || counted != 10 {
		t.Errorf("%d of 10 results are counted: %v", counted, err)
	}
}
