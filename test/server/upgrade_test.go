package server_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

var save = flag.String("save", "", "with -program, a release: write the fixture of that name")

var lists = map[api.Setting]string{
	api.Forbidden: "192.0.2.0/24\n", api.Networks: "100.64.0.0/10 64500 Example\n", api.Aliases: "100.64.4.1 100.64.4.9\n",
}

const oldRecord = `{"type":"probes","time":1700000000,"agent":"file-1","site":"file","src":"198.18.0.1","dst":"198.18.9.1",` +
	`"proto":"udp","sport":40001,"dport":33434,"sent":3,"rtt_ms":[9.0]}` + "\n"

// told is what a release said of its data before it stopped.
type told struct {
	Status  api.Status
	Open    verdict.Verdict
	History api.History
	Targets []byte
}

// saved numbers 1 and 2 come before the last checkpoint, and 4 after it.
func saved(seq uint64, sent int) *evidence.Batch {
	return small("kept", "east1", seq, sent, 1_700_000_000e9)
}

// startAlone runs a node on the directory. That belongs to one address, which is never dialled.
func (c *cluster) startAlone(flags ...string) {
	c.launch(0, append([]string{"--advertise", "localhost:7400", "--secret-file", c.path("secret")}, flags...))
	c.env = append(c.env, "HOPSCOPE_SECRET_FILE="+c.path("secret"))
	c.status()
}

func saveFixture(t *testing.T, dir string) {
	c := newCluster(t, 1)
	c.dir = dir
	c.check(os.Mkdir(dir, 0o700))
	c.write("secret", strings.Repeat("a test's secret ", 2))
	c.write("old.jsonl", oldRecord)
	c.startAlone("--checkpoint-interval=10s")
	for name, role := range map[string]string{"kept": "agent", "reader": "reader", "revoked": "reader"} {
		issued := c.expect(fmt.Sprintf("credential issue --secret-file secret --role %s --name %s %[2]s", role, name), 0, "(id ")
		if _, id, _ := strings.Cut(issued, "(id "); name == "revoked" {
			id, _, _ = strings.Cut(id, ")")
			c.expect("credential revoke "+id, 0, "")
		}
	}
	admin := c.dial("secret")
	for name, text := range lists {
		c.check(admin.call(client.Request{Method: http.MethodPut, Path: api.PathSettings + string(name), Body: []byte(text)}, nil))
	}
	c.expect("import old.jsonl", 0, "")
	must(admin.post(saved(1, 5), backlog))
	must(admin.post(saved(2, 5), backlog))
	f := c.fleet(admin, networkWith(`{at_s: 12, until_s: 30, kind: link_loss, link: m3-core, from: m3, loss: 0.3},
		{at_s: 33, kind: link_loss, link: m1-core, from: m1, loss: 0.2}`))
	stop := f.fly(admin, f.roster, nil)
	var before told
	c.awaitNamed(admin, eastLink)
	before.Open = c.awaitNamed(admin, westLink)
	c.eventually("the first fault to be cleared", func() bool { return len(must(admin.open(""))) == 1 })
	c.nodes[0].Stop(time.Minute)
	c.startAlone()
	must(admin.post(saved(4, 5), backlog))
	time.Sleep(2 * time.Second)
	stop()
	before.Status = must(admin.settle())
	c.check(admin.get(api.PathHistory, &before.History))
	c.check(admin.get(api.PathSettings+string(api.Targets), &before.Targets))
	c.nodes[0].Kill()
	c.write("told.json", string(must(json.MarshalIndent(before, "", " "))))
	for _, name := range []string{"node0.log", "node0/LOCK", "node0/RESERVE"} {
		c.check(os.Remove(c.path(name)))
	}
}

// Each fixture was written by the release that it is named for, and is never written again.
func TestDataFromEachReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	if *save != "" {
		saveFixture(t, must(os.Getwd())+"/testdata/"+*save)
		return
	}
	for _, release := range must(os.ReadDir("testdata")) {
		t.Run(release.Name(), func(t *testing.T) {
			c := newCluster(t, 1)
			c.check(os.CopyFS(c.dir, os.DirFS("testdata/"+release.Name())))
			var before told
			c.check(json.Unmarshal(must(os.ReadFile(c.path("told.json"))), &before))
			c.startAlone("--retain=876000h")
			checkKept(c, &before)
			checkVerdicts(c, &before)
			c.expect("audit", 0, "after 0 from a checkpoint")

			c.nodes[0].Kill()
			c.startAlone("--retain=876000h")
			checkVerdicts(c, &before)
		})
	}
}

func checkKept(c *cluster, before *told) {
	agent, reader := c.dial("kept"), c.dial("reader")
	c.expect("import old.jsonl", 0, "")
	for _, seq := range []uint64{1, 2, 4} {
		if ack, err := agent.post(saved(seq, 5), backlog); err != nil || !ack.Duplicate {
			c.Errorf("batch %d again: %+v, %v", seq, ack, err)
		}
		if _, err := agent.post(saved(seq, 6), backlog); codeOf(err) != api.Conflict {
			c.Errorf("another batch %d: %v", seq, err)
		}
	}
	must(agent.post(saved(3, 5), backlog))
	if now := must(reader.settle()); now.ResultsCounted != before.Status.ResultsCounted+5 || now.Watermark < before.Status.Watermark ||
		now.Sites != before.Status.Sites || now.Agents != before.Status.Agents {
		c.Errorf("%+v became %+v", before.Status, now)
	}
	if err := c.dial("revoked").Do(context.Background(), http.MethodGet, api.PathStatus, nil, nil); codeOf(err) != api.Unauthorized {
		c.Errorf("a revoked credential: %v", err)
	}
	for _, name := range []api.Setting{api.Targets, api.Forbidden, api.Networks, api.Aliases} {
		var text []byte
		c.check(reader.get(api.PathSettings+string(name), &text))
		if string(text) != lists[name] && string(text) != string(before.Targets) {
			c.Errorf("the %s list is %q", name, text)
		}
	}
}

// checkVerdicts opens reads with evidence from elsewhere, which says nothing of the old fault.
func checkVerdicts(c *cluster, before *told) {
	admin, start := c.dial("secret"), uint64(time.Now().UnixNano())
	var open []verdict.Verdict
	seq := uint64(0)
	c.eventually("fresh evidence to open reads", func() (served bool) {
		seq++
		for i := range 4 {
			b := small(fmt.Sprint("new-", i), fmt.Sprint("east", i+1), seq, 1, admin.now())
			b.ID.Incarnation = start
			must(admin.post(b, running))
		}
		must(admin.settle())
		var err error
		open, err = admin.open("")
		return err == nil
	})
	was := before.Open
	if len(open) != 1 || open[0].ID != was.ID || open[0].Since != was.Since ||
		fmt.Sprint(open[0].Links) != fmt.Sprint(was.Links) && fmt.Sprint(open[0].Candidates) != fmt.Sprint([]verdict.Place{was.Place}) {
		c.Errorf("%+v became %+v", was, open)
	}
	var history api.History
	c.check(admin.get(api.PathHistory, &history))
	for i, change := range before.History.Changes {
		if i >= len(history.Changes) || history.Changes[i].Claim() != change.Claim() || history.Changes[i].Watermark != change.Watermark {
			c.Fatalf("the history has lost %+v", change)
		}
		var whole verdict.Verdict
		if c.check(admin.get(api.PathVerdicts+"/"+change.ID, &whole)); whole.Evidence == nil {
			c.Errorf("%s has lost its evidence", change.ID)
		}
	}
}
