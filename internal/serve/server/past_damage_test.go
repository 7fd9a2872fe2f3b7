package server

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
)

// given makes a request a try of the command id, by a sender that had seen so many commands.
func given(r client.Request, id string, after uint64) client.Request {
	r.Header = func(h http.Header) {
		h.Set(api.HeaderAfter, strconv.FormatUint(after, 10))
		h.Set(api.HeaderCommand, id)
	}
	return r
}

func retirementOf(site string) client.Request {
	return client.Request{Method: http.MethodDelete, Path: api.PathSites + "/" + site}
}

// rot stops a node, takes its checkpoints, and spoils the first entry that holds text.
func (m *member) rot(text string) {
	m.stop()
	file := m.files("*.log")[0]
	content := must(os.ReadFile(file))
	content[bytes.Index(content, []byte(text))]++
	err := os.WriteFile(file, content, 0o600)
	for _, checkpoint := range m.files("*.checkpoint") {
		err = errors.Join(err, os.Remove(checkpoint))
	}
	if err != nil {
		m.t.Fatal(err)
	}
}

func TestSalvageSetsNoRefusedListThoughTheOneThatOvertookItIsLost(t *testing.T) {
	own, stray := twoHistories(t)
	const older, winner, loser = "192.0.2.1\n", "192.0.2.77\n", "192.0.2.3\n"
	stray.do(putForbidden(older), nil)
	stray.do(given(putForbidden(winner), "a", 1), nil)
	if err := stray.try(given(putForbidden(loser), "b", 1), nil); codeOf(err) != api.Throttled {
		t.Fatal(err)
	}
	stray[0].rot(winner)
	folder := own[0].takeStray(stray[0])
	own.expectForbidden(older)
	if kept, err := os.ReadFile(filepath.Join(folder, "forbidden-unconfirmed.txt")); string(kept) != loser {
		t.Errorf("%q is kept: %v", kept, err)
	}
}

func TestARetirementThatDamageCutOffIsHandedOverFromAStrayFolder(t *testing.T) {
	var config Config
	config.Ledger.Retain = time.Hour
	c := startCluster(t, 1, config)
	m := c[0]
	for _, site := range []string{"closed", "reopened", "open", "rotten"} {
		c.do(post(testBatch(site, 1, 0)), nil)
	}
	c.do(retirementOf("closed"), nil)
	c.do(retirementOf("reopened"), nil)
	if err := c.try(retirementOf("late"), nil); codeOf(err) != api.NotFound {
		t.Fatal(err)
	}
	m.rot("rotten")
	m.settings.Ledger.ForceAlone = true
	m.start()
	c.do(post(testBatch("reopened", 2, 0)), nil)
	c.do(post(testBatch("late", 1, 0)), nil)

	m.stop()
	stray := filepath.Join(m.settings.Ledger.Dir, "stray-1")
	err := os.Mkdir(stray, 0o700)
	for _, file := range m.files("*.aside") {
		err = errors.Join(err, os.Rename(file, filepath.Join(stray, filepath.Base(file))))
	}
	m.start()
	eventually(t, "the salvage", func() bool { return m.files("salvaged-1") != nil })
	m.inspect(func(s *state.State) {
		if err != nil || len(s.Sites) != 3 || s.Sites["closed"] != nil {
			t.Errorf("the active sites are %v: %v", s.Sites, err)
		}
	})
}
