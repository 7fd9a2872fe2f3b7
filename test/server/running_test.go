//go:build long

package server_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"hopscope/internal/lab/proc"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

const lastRelease = "c4e8eda"

func buildLastRelease(t *testing.T) string {
	dir := t.TempDir()
	if exec.CommandContext(t.Context(), "git", "-C", "../..", "archive", "-o", filepath.Join(dir, "source.tar"), lastRelease).Run() != nil {
		t.Skip("this copy has no commit ", lastRelease)
	}
	build := exec.CommandContext(t.Context(), "sh", "-c", "tar xf source.tar && go build ./cmd/hopscope")
	build.Dir = dir
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return filepath.Join(dir, "hopscope")
}

// The last release's own agents probe a broken network throughout.
func TestARunningClusterIsUpgraded(t *testing.T) {
	t.Parallel()
	released := buildLastRelease(t)
	for name, upgrade := range map[string]func(*cluster){
		"all together": func(c *cluster) {
			for _, n := range c.nodes {
				n.Stop(10 * time.Second)
			}
			c.startAll()
		},
		"one at a time, against advice": func(c *cluster) {
			for i, n := range c.nodes {
				n.Stop(10 * time.Second)
				c.start(i)
				time.Sleep(4 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			c.program, c.flags = released, []string{"--checkpoint-interval=8s"}
			c.startAll()
			sc := networkWith("{at_s: 15, kind: link_loss, link: m1-core, from: m1, loss: 0.2}")
			sc.DurationS = 110
			c.check(sc.Save(c.path("network.json")))
			agents := must(proc.Start("agents", c.path("agents.log"), released, "lab", "run", c.path("network.json"), "--server", strings.Join(c.addrs, ",")))
			t.Cleanup(agents.Kill)
			reader := c.dial("")
			before := c.awaitNamed(reader, westLink)

			c.program = program
			upgrade(c)
			upgraded := clock.Now()
			c.eventually("the new engine to find the fault", func() bool {
				var now verdict.Verdict
				if err := reader.get(api.PathVerdicts+"/"+before.ID, &now); err == nil && now.State == verdict.Cleared {
					t.Fatalf("%+v", now)
				}
				return now.State == verdict.Named && now.Evidence != nil && now.Evidence.To > upgraded.Add(time.Second)
			})
			t.Log("named again after ", clock.Now().Sub(upgraded))
			if open := must(reader.open("")); len(open) != 1 {
				t.Errorf("one fault has the verdicts %+v", open)
			}
			<-agents.Done()
			said := string(must(os.ReadFile(c.path("agents.log"))))
			if counts := regexp.MustCompile(`(\d+) results acknowledged, (\d+) counted`).FindStringSubmatch(said); counts == nil ||
				counts[1] != counts[2] || strings.Contains(said, "never acknowledged") || strings.Contains(said, "rejected") {
				t.Errorf("the results were not counted once each:\n%s", said)
			}
			c.expect("audit --json", 0, "")
		})
	}
}
