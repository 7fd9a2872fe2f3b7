package server_test

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestAnOperatorsFirstDay(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.expect("credential secret secret", 0, "")
	c.expect("credential secret secret", 1, "exists")
	c.write("networks", "100.64.0.0/10 64500 Example\n")
	c.flags = []string{"--secret-file", c.path("secret"), "--asn-file", c.path("networks")}
	c.write("options.yaml", "secret-file: secret\n")
	c.env = append(c.env, "HOPSCOPE_CONFIG=options.yaml")
	c.startAll()

	c.expect("verdicts --json", 3, `"error":"stale"`)
	first := record()
	c.write("day.jsonl", first)
	c.expect("import day.jsonl", 0, "")
	c.write("day.jsonl", first+record())
	c.expect("import day.jsonl", 0, "")
	c.expect("verdicts --json", 0, `"results_counted":6,"sites_behind":[],"verdicts":[]`)
	c.expect("verdicts", 0, "No open faults")

	c.write("targets", "198.18.9.0/24 2\r\n198.18.10.1\r\n")
	c.expect("targets set targets", 0, "Entries: 2.")
	c.write("targets", "198.18.9.0/24\n198.18.300.0/24\n")
	c.expect("targets set targets", 1, "198.18.300.0")
	c.expect("targets show", 0, "198.18.10.1")
	c.expect("targets show --list networks", 0, "64500")

	issued := c.expect("credential issue --role reader --name ops reader", 0, "")
	c.expect("status --secret-file reader", 0, "6 counted")
	c.expect("audit --secret-file reader", 1, "admin")
	c.expect("credential revoke "+regexp.MustCompile(`id (\w+)\)`).FindStringSubmatch(issued)[1], 0, "")
	c.expect("status --secret-file reader", 1, "revoked")
	c.expect("audit", 0, "Recounted 6 results")

	c.expect("cluster list --server "+c.addrs[0], 0, c.addrs[1]+"  voter")
	c.nodes[0].Kill()
	c.expect("status", 0, "6 counted")
	c.nodes[1].Stop(time.Minute)
	if err := c.nodes[1].Err(); err != nil {
		t.Errorf("asked to stop: %v", err)
	}
	c.expect("verdicts --json", 3, `"error":"no_quorum"`)
	c.expect("cluster shards --json", 3, `"error":"no_quorum"`)
	c.expect("cluster list --server "+c.addrs[2], 0, c.addrs[2])

	token := strings.TrimSpace(c.expect("credential show --token reader", 0, "hs1."))
	for _, node := range c.nodes {
		if node.Printed(token) {
			t.Errorf("%s logged a token", node.Name)
		}
	}
}

func TestOptionsAreCheckedBeforeAnythingStarts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	start := "server --data data --listen " + c.addrs[0]
	c.write("short", "hunter2")
	c.expect(start+" --secret-file short", 1, "32 or more")
	c.write("networks", "100.64.0.0/10 64500\n100.64.0.0/10\n")
	c.expect(start+" --asn-file networks", 1, "networks")
	c.write("options.yaml", "retian: 1h\n")
	c.expect(start+" --config options.yaml", 80, "retian")
}

func TestSurvivorRegrowsTheCluster(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.startAll()
	c.write("day.jsonl", record())
	c.expect("import day.jsonl", 0, "")
	c.expect("status --server "+c.addrs[0], 0, "3 counted")
	for _, node := range c.nodes {
		node.Kill()
	}

	c.start(0)
	c.start(1)
	two := " --server " + c.addrs[0] + "," + c.addrs[1]
	c.expect("status"+two, 3, "cluster recover")
	c.expect("cluster recover --accept-loss"+two, 0, "")
	c.expect("status"+two, 0, "3 counted")
	c.nodes[0].Kill()
	c.nodes[1].Kill()

	c.flags = []string{"--force-alone"}
	c.start(0)
	one := " --server " + c.addrs[0]
	c.expect("status"+one, 0, "3 counted")
	c.expect("audit --server "+c.addrs[1]+","+c.addrs[0], 0, "Recounted")
	c.flags = nil
	if err := os.RemoveAll(c.path("node1")); err != nil {
		t.Fatal(err)
	}
	c.start(1)
	c.expect("cluster add "+c.addrs[1]+one, 0, "")
	c.expect("status --server "+c.addrs[1], 0, "3 counted")
	c.expect("cluster remove "+c.addrs[1]+one, 0, "")
	c.nodes[1].Kill()
	c.expect("status"+one, 0, "3 counted")
}
