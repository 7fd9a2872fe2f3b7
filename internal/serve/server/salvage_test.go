package server

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/evidence"
)

func importOf(records int) client.Request {
	b := testBatch("ams", 0, 0)
	b.ID, b.Hello, b.Recorded, b.Probes = evidence.BatchID{}, nil, true, slices.Repeat(b.Probes, records)
	b.Flows[0].Agent, b.Flows[0].Site = "ams", "ams"
	chunk := api.Chunk{Batch: evidence.Append(nil, b)}
	for i := range records {
		chunk.IDs = append(chunk.IDs, api.RecordID{byte(i)})
	}
	return client.Request{Method: http.MethodPost, Path: api.PathImports, Body: chunk.Append(nil)}
}

// twoHistories returns two clusters of one.
func twoHistories(t *testing.T) (own, stray cluster) {
	both := newCluster(t, 2, Config{Credential: must(auth.Parse(bytes.Repeat([]byte{1}, 32)))})
	return both[:1].start(), both[1:].start()
}

// takeStray gives a node another's log as one that it has set aside, and returns the folder in which that ends up.
func (m *member) takeStray(other *member) string {
	m.stop()
	other.stop()
	if err := os.CopyFS(filepath.Join(m.settings.Ledger.Dir, "stray-1"), os.DirFS(other.settings.Ledger.Dir)); err != nil {
		m.t.Fatal(err)
	}
	m.start()
	folder := filepath.Join(m.settings.Ledger.Dir, "salvaged-1")
	eventually(m.t, "the salvage", func() bool {
		_, err := os.Stat(folder)
		return err == nil
	})
	return folder
}

// restoreFrom restarts a node on a copy of another's directory, so that their histories part here.
func (m *member) restoreFrom(other *member) {
	m.stop()
	other.stop()
	m.settings.Ledger.Dir = m.t.TempDir()
	if err := os.CopyFS(m.settings.Ledger.Dir, os.DirFS(other.settings.Ledger.Dir)); err != nil {
		m.t.Fatal(err)
	}
	cluster{m}.start()
	cluster{other}.start()
}

func revocationOf(id string) client.Request {
	return client.Request{Method: http.MethodPut, Path: api.PathRevocations + "/" + id}
}

func TestSalvageMergesRecordsAndRevocations(t *testing.T) {
	own, stray := twoHistories(t)
	leaked := must(own[0].settings.Credential.Issue(auth.Reader, "leaked"))
	own.do(importOf(2), nil)
	stray.do(importOf(5), nil)
	stray.do(revocationOf(leaked.ID), nil)
	own[0].takeStray(stray[0])
	if counted := own.settle().ResultsCounted; counted != 50 || !own[0].revoked(leaked.ID) {
		t.Errorf("%d of 50 results are counted; revoked: %v", counted, own[0].revoked(leaked.ID))
	}
}

func TestSalvageKeepsWhatARevokedSenderHadSavedAndNoMore(t *testing.T) {
	own, stray := twoHistories(t)
	ex := must(own[0].settings.Credential.Issue(auth.Admin, "ex"))
	asEx := must(client.New(stray.addrs(), ex))
	defer asEx.Close()
	if err := asEx.Call(t.Context(), importOf(2), nil); err != nil {
		t.Fatal(err)
	}
	// The batch is held up after the node's own check, as if the node had yet to apply the revocation.
	answer := make(chan error)
	stray[0].admission.mu.Lock()
	go func() { answer <- asEx.Call(t.Context(), post(testBatch("ams", 1, 0)), nil) }()
	time.Sleep(300 * time.Millisecond)
	stray.do(revocationOf(ex.ID), nil)
	stray[0].admission.mu.Unlock()
	if <-answer == nil {
		t.Error("a revoked sender's batch was saved")
	}
	own[0].takeStray(stray[0])
	if counted := own.settle().ResultsCounted; counted != 20 {
		t.Errorf("%d results are counted, not 20", counted)
	}
}

// The stray history's clock is an hour fast, and is right again by the salvage.
func TestAStrayListHoldsOnlyIfItIsTheLatestAndItsAuthorIsNotRevoked(t *testing.T) {
	own, stray := twoHistories(t)
	stray[0].settings.Ledger.ClockSkew = time.Hour
	ex := must(own[0].settings.Credential.Issue(auth.Admin, "ex"))
	put := func(list api.Setting, text string) client.Request {
		return client.Request{Method: http.MethodPut, Path: api.PathSettings + string(list), Body: []byte(text)}
	}
	const older, newer, aliases = "192.0.2.1\n", "192.0.2.2\n", "192.0.2.1 192.0.2.2\n"
	own.do(putForbidden(older), nil)
	stray[0].restoreFrom(own[0])
	own.do(revocationOf(ex.ID), nil)
	stray.do(put(api.Targets, older), nil)
	stray.do(putForbidden(newer), nil)
	own.do(put(api.Targets, newer), nil)
	asEx := must(client.New(stray.addrs(), ex))
	defer asEx.Close()
	if err := asEx.Call(t.Context(), put(api.Aliases, aliases), nil); err != nil {
		t.Fatal(err)
	}
	folder := own[0].takeStray(stray[0])
	for list, want := range map[api.Setting]struct{ inForce, kept string }{api.Forbidden: {newer, ""}, api.Targets: {newer, older}, api.Aliases: {"", aliases}} {
		kept, _ := os.ReadFile(filepath.Join(folder, string(list)+".txt"))
		if inForce := must(own[0].setting(list)); string(inForce) != want.inForce || string(kept) != want.kept {
			t.Errorf("%s: %q is in force, and %q is kept", list, inForce, kept)
		}
	}
}

func TestAStrayRevocationHoldsUnlessItsAuthorWasRevokedFirst(t *testing.T) {
	own, stray := twoHistories(t)
	issue := func() *auth.Credential { return must(own[0].settings.Credential.Issue(auth.Admin, "ops")) }
	ex, leaked, good := issue(), issue(), issue()
	asEx := must(client.New(stray.addrs(), ex))
	defer asEx.Close()
	before := asEx.Call(t.Context(), revocationOf(leaked.ID), nil)
	own.do(revocationOf(ex.ID), nil)
	if err := errors.Join(before, asEx.Call(t.Context(), revocationOf(good.ID), nil)); err != nil {
		t.Fatal(err)
	}
	if own[0].takeStray(stray[0]); !own[0].revoked(leaked.ID) || own[0].revoked(good.ID) {
		t.Errorf("revoked: the earlier %v, the later %v", own[0].revoked(leaked.ID), own[0].revoked(good.ID))
	}
}

func TestASlowClockDoesNotBackdateAStrayRevocation(t *testing.T) {
	if err := salvageBackdatedRevocation(t, -time.Hour, true); err != nil {
		t.Error(err)
	}
}

func TestASlowClockThatWasPutRightDoesNotBackdateAStrayRevocation(t *testing.T) {
	if err := salvageBackdatedRevocation(t, 0, false); err != nil {
		t.Error(err)
	}
}

func TestASlowClockThatARebootPutRightDoesNotBackdateAStrayRevocation(t *testing.T) {
	if err := salvageBackdatedRevocation(t, 0, true); err != nil {
		t.Error(err)
	}
}

func TestAFastClockDoesNotPostdateAStrayRevocation(t *testing.T) {
	config := Config{Credential: must(auth.Parse(bytes.Repeat([]byte{1}, 32)))}
	all := newCluster(t, 4, config)
	own, stray := all[:3], all[3:]
	stray[0].settings.Ledger.ClockSkew = time.Hour
	ex, leaked := must(config.Credential.Issue(auth.Admin, "ex")), must(config.Credential.Issue(auth.Admin, "leaked"))
	asEx := must(client.New(stray.start().addrs(), ex))
	defer asEx.Close()
	if err := asEx.Call(t.Context(), revocationOf(leaked.ID), nil); err != nil {
		t.Fatal(err)
	}
	own.start().do(revocationOf(ex.ID), nil)
	if own[0].takeStray(stray[0]); !own[0].revoked(leaked.ID) {
		t.Error("a revocation was dropped, though its author was revoked only later")
	}
}

// salvageBackdatedRevocation has a revoked admin use a node that is an hour slow, and has the given skew by the salvage.
func salvageBackdatedRevocation(t *testing.T, skew time.Duration, reboot bool) error {
	config := Config{Credential: must(auth.Parse(bytes.Repeat([]byte{1}, 32)))}
	all := newCluster(t, 4, config)
	own, stray := all[:3], all[3:]
	own[0].settings.Ledger.ClockSkew, stray[0].settings.Ledger.ClockSkew = skew, -time.Hour
	ex, good := must(config.Credential.Issue(auth.Admin, "ex")), must(config.Credential.Issue(auth.Admin, "good"))
	own.start().do(revocationOf(ex.ID), nil)
	asEx := must(client.New(stray.start().addrs(), ex))
	defer asEx.Close()
	if err := asEx.Call(t.Context(), revocationOf(good.ID), nil); err != nil {
		t.Fatal(err)
	}
	if reboot {
		own[0].reboot()
	}
	folder := own[0].takeStray(stray[0])
	if own[0].revoked(good.ID) {
		return errors.New("a revoked admin has revoked another")
	}
	if kept, _ := os.ReadFile(filepath.Join(folder, "revocations.txt")); !bytes.HasPrefix(kept, []byte(good.ID)) {
		return errors.New("the revocation was not left for the operator")
	}
	return nil
}

func TestAStrayRetirementHoldsUnlessTheSiteHasReportedSince(t *testing.T) {
	own, stray := twoHistories(t)
	for _, site := range []string{"closed", "reopened", "unseen"} {
		batch := post(testBatch(site, 1, 0))
		if stray.do(batch, nil); site != "unseen" {
			own.do(batch, nil)
		}
		stray.do(client.Request{Method: http.MethodDelete, Path: api.PathSites + "/" + site}, nil)
	}
	own.do(post(testBatch("reopened", 2, 0)), nil)
	own.do(post(testBatch("retired-here", 1, 0)), nil)
	stray.do(post(testBatch("retired-here", 2, 0)), nil)
	own.do(client.Request{Method: http.MethodDelete, Path: api.PathSites + "/retired-here"}, nil)
	own[0].takeStray(stray[0])
	own[0].inspect(func(s *state.State) {
		if len(s.Sites) != 1 || s.Sites["reopened"] == nil {
			t.Errorf("the active sites are %v", s.Sites)
		}
	})
}

func TestASiteThatCameBackInAStrayLogIsListed(t *testing.T) {
	own, stray := twoHistories(t)
	stray.do(post(testBatch("back", 1, 0)), nil)
	stray.do(client.Request{Method: http.MethodDelete, Path: api.PathSites + "/back"}, nil)
	own[0].restoreFrom(stray[0])
	stray.do(post(testBatch("back", 2, 0)), nil)
	own[0].takeStray(stray[0])
	own[0].inspect(func(s *state.State) {
		if s.Sites["back"] == nil {
			t.Errorf("the active sites are %v", s.Sites)
		}
	})
}

func TestDamageInAStrayLogHidesNoLaterListOrRetirement(t *testing.T) {
	own, stray := twoHistories(t)
	const older, newer = "192.0.2.1\n", "192.0.2.1\n192.0.2.2\n"
	stray.do(putForbidden(older), nil)
	stray.do(post(testBatch("rotten", 1, 0)), nil)
	stray.do(putForbidden(newer), nil)
	stray.do(post(testBatch("closed", 1, 0)), nil)
	own.do(post(testBatch("closed", 1, 0)), nil)
	stray.do(client.Request{Method: http.MethodDelete, Path: api.PathSites + "/closed"}, nil)
	stray[0].stop()
	dir := stray[0].settings.Ledger.Dir
	for _, checkpoint := range must(filepath.Glob(filepath.Join(dir, "*.checkpoint"))) {
		if err := os.Remove(checkpoint); err != nil {
			t.Fatal(err)
		}
	}
	file := must(filepath.Glob(filepath.Join(dir, "*.log")))[0]
	content := must(os.ReadFile(file))
	content[bytes.Index(content, []byte("rotten"))]++
	if err := os.WriteFile(file, content, 0o600); err != nil {
		t.Fatal(err)
	}
	own[0].takeStray(stray[0])
	if inForce := must(own[0].setting(api.Forbidden)); string(inForce) != newer {
		t.Errorf("%q is in force", inForce)
	}
	own[0].inspect(func(s *state.State) {
		if s.Sites["closed"] != nil {
			t.Error("the retired site is active")
		}
	})
}
