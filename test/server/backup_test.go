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

	"hopscope/internal/model/api"
)

// manual runs the blocks of commands in docs/backup.md, in their order.
type manual struct {
	*cluster
	blocks [][]string
}

// next runs a block, again if it meets an election or a node that is still starting.
func (m *manual) next() {
	m.Helper()
	script := m.blocks[0][1]
	m.blocks = m.blocks[1:]
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		command := exec.Command("sh", "-e", "-c", script)
		command.Dir = m.dir
		command.Env = append([]string{"PATH=" + filepath.Dir(m.program) + ":" + os.Getenv("PATH"), "NODE=" + m.addrs[0], "DATA=" + m.path("node0")}, m.env...)
		out, err := command.CombinedOutput()
		if err == nil {
			return
		}
		if !strings.Contains(string(out), string(api.NoQuorum)) || time.Now().After(deadline) {
			m.Fatalf("%s%v: %s", script, err, out)
		}
	}
}

func TestTheManualsBackupRestoresACluster(t *testing.T) {
	t.Parallel()
	page := string(must(os.ReadFile("../../docs/backup.md")))
	m := manual{newCluster(t, 3), regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(page, -1)}
	m.startAll()
	m.write("first.txt", "198.18.9.0/24 5\n198.18.10.0/24 1\n")
	m.write("mistake.txt", "198.18.77.0/24\n198.18.78.0/24\n198.18.79.0/24\n198.18.80.0/24\n")
	m.write("before.jsonl", record())
	m.expect("targets set first.txt", 0, "")
	m.expect("maintenance add --asn 64500 --site ams --for 4h", 0, "")
	m.expect("import before.jsonl", 0, "")

	m.next() // Save the lists.
	m.expect("targets set mistake.txt", 0, "")
	m.expect("targets set --list forbidden mistake.txt", 0, "")
	m.next() // Put them back.
	m.expect("targets show", 0, "198.18.9.0/24 5")
	if out := m.expect("targets show --list forbidden", 0, ""); strings.Contains(out, "198.18.") {
		t.Errorf("the do-not-probe list is %s", out)
	}

	m.next() // Drain.
	m.nodes[0].Stop(time.Minute)
	m.next() // Copy.
	m.start(0)
	m.expect("targets set mistake.txt", 0, "")

	for i, name := range []string{"node0", "node1", "node2"} {
		m.nodes[i].Kill()
		must(0, os.RemoveAll(m.path(name)))
	}
	m.next() // Unpack.
	for i := range m.nodes {
		m.start(i)
	}
	for _, addr := range m.addrs {
		m.expect("status --server "+addr, 3, "accept-loss")
	}
	m.next() // Recover, and audit.
	for _, addr := range m.addrs {
		m.expect("targets show --server "+addr, 0, "198.18.9.0/24 5")
		m.expect("maintenance list --server "+addr, 0, `AS64500 at site "ams"`)
	}
	m.write("after.jsonl", record())
	m.expect("import before.jsonl after.jsonl", 0, "")
	if counted := m.status().ResultsCounted; counted != 6 || len(m.blocks) > 0 {
		t.Errorf("%d results of 6 are counted, and %d of the page's blocks were not run", counted, len(m.blocks))
	}
}
