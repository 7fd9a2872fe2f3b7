//go:build long

package server_test

import (
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"hopscope/internal/agent/enrol"
	"hopscope/internal/base/wait"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

// enrolled is an agent's real keeper of keys, with a batch of ten results every 100 ms.
type enrolled struct {
	*cluster
	name, token, dir string
	acknowledged     atomic.Uint64
	seq              uint64
	stop             func()
}

func (c *cluster) enrol(name, token string) *enrolled {
	a := &enrolled{cluster: c, name: name, token: token, dir: c.TempDir()}
	c.check(a.start())
	a.awaitBatch()
	return a
}

func (a *enrolled) start() error {
	to := a.dial(a.token)
	keeper := must(enrol.Open(to.Client, enrol.Options{
		Token: must(auth.Load(a.path(a.token))), Dir: a.dir, Name: a.name, Site: "ams", Log: slog.New(slog.DiscardHandler),
	}))
	stopKeeper, err := keeper.Start(a.Context())
	if err != nil {
		return err
	}
	a.eventually(a.name+" to get a key", func() bool { return !keeper.Expires().IsZero() })
	var stopped atomic.Bool
	var sending sync.WaitGroup
	sending.Go(func() {
		for !stopped.Load() && wait.Sleep(a.Context(), 100*time.Millisecond) {
			a.seq++
			if _, err := to.post(small(a.name, "ams", a.seq, 10, to.now()), running); err == nil {
				a.acknowledged.Add(10)
			}
		}
	})
	a.stop = func() { stopped.Store(true); sending.Wait(); stopKeeper() }
	a.Cleanup(a.stop)
	return nil
}

func (a *enrolled) awaitBatch() {
	before := a.acknowledged.Load()
	a.eventually(a.name+" to report", func() bool { return a.acknowledged.Load() > before })
}

func (c *cluster) holderIDs() map[string]string {
	var holders []api.Holder
	c.check(c.dial("secret").get(api.PathCredentials, &holders))
	ids := map[string]string{}
	for _, h := range slices.DeleteFunc(holders, func(h api.Holder) bool { return h.State != api.HolderValid }) {
		ids[h.Name] = h.ID
	}
	return ids
}

func TestARestoreLetsInEveryLawfulAgentAndNoOther(t *testing.T) {
	for slow := range 3 {
		t.Run(fmt.Sprint("voter ", slow, " is slow"), func(t *testing.T) {
			t.Parallel()
			restoreWithAgents(newManual(t), slow)
		})
	}
}

func restoreWithAgents(m *manual, slow int) {
	m.secure()
	m.startAll()
	token := func(name string) string {
		out := m.expect("credential token --agents 9 --name "+name+" "+name, 0, "")
		return regexp.MustCompile(`id (\w+)\)`).FindStringSubmatch(out)[1]
	}
	rollout, stolen := token("rollout"), token("stolen")
	token("spare")
	renewed, steady, revoked, replaced := m.enrol("renewed", "rollout"), m.enrol("steady", "rollout"), m.enrol("revoked", "rollout"), m.enrol("swapped", "rollout")
	m.expect("maintenance add --asn 64500 --site ams --for 4h", 0, "")
	inBackup := m.status().ResultsAcknowledged
	m.backUp()

	for _, a := range []*enrolled{renewed, renewed, revoked} {
		a.stop()
		m.check(a.start())
	}
	newcomer, brief, thief := m.enrol("newcomer", "rollout"), m.enrol("brief", "rollout"), m.enrol("thief", "stolen")
	ids := m.holderIDs()
	for _, id := range []string{ids["revoked"], ids["brief"], ids["swapped"], "--enrolled " + stolen} {
		m.expect("credential revoke "+id, 0, "")
	}
	replacement := m.enrol("swapped", "rollout")
	m.expect("credential revoke "+rollout, 0, "")
	m.do(saveLists)
	ids = m.holderIDs()

	m.loseAllDisks()
	m.do(unpack)
	for i := range m.nodes {
		m.start(i)
	}
	m.nodes[slow].Signal(syscall.SIGSTOP)
	time.AfterFunc(6*time.Second, func() { m.nodes[slow].Signal(syscall.SIGCONT) })
	m.do(acceptLoss)
	resumed := time.Now()
	m.do(putListsBack)

	lawful, barred := []*enrolled{renewed, steady, newcomer, replacement}, []*enrolled{revoked, replaced, brief, thief}
	counts := func() map[string]uint64 {
		var agents []api.Agent
		m.check(m.dial("secret").get(api.PathAgents, &agents))
		results := map[string]uint64{}
		for _, a := range agents {
			results[a.Name] = a.Results
		}
		return results
	}
	before := counts()
	for _, a := range lawful {
		a.awaitBatch()
	}
	if took := time.Since(resumed); took > time.Minute {
		m.Errorf("the last agent was back after %v", took)
	}
	for _, a := range barred {
		a.stop()
		a.tryAgain()
	}
	after, idsAfter := counts(), m.holderIDs()
	for _, a := range lawful {
		a.stop()
		if idsAfter[a.name] != ids[a.name] {
			m.Errorf("%s was %s, and is %s", a.name, ids[a.name], idsAfter[a.name])
		}
	}
	for _, a := range []*enrolled{revoked, brief, thief} {
		if after[a.name] != before[a.name] || idsAfter[a.name] != "" {
			m.Errorf("%s is back as %q, with %d results", a.name, idsAfter[a.name], after[a.name]-before[a.name])
		}
	}
	stranger := &enrolled{cluster: m.cluster, name: "renewed", token: "spare", dir: m.TempDir()}
	if err := stranger.start(); codeOf(err) != api.Conflict {
		m.Errorf("another host that asks for a name gets %v", err)
	}
	m.expect("maintenance list", 0, `AS64500 at site "ams"`)
	if m.kept < inBackup {
		m.Errorf("recover kept %d results of %d", m.kept, inBackup)
	}
	m.expect("audit", 0, " 0 problems")
}

// tryAgain starts a barred agent, which asks for a new key at once, and waits for its refusal.
func (a *enrolled) tryAgain() {
	log := must(os.Create(a.dir + "/log"))
	defer log.Close()
	keeper := must(enrol.Open(a.dial(a.token).Client, enrol.Options{
		Token: must(auth.Load(a.path(a.token))), Dir: a.dir, Name: a.name, Site: "ams", Log: slog.New(slog.NewTextHandler(log, nil)),
	}))
	defer must(keeper.Start(a.Context()))()
	a.eventually(a.name+" to be refused", func() bool {
		return regexp.MustCompile(`cannot renew.*revoked`).Match(must(os.ReadFile(log.Name())))
	})
}
