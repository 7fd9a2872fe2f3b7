//go:build long

package server_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"hopscope/internal/model/api"
)

// The blocks of commands in docs/backup.md, in their order.
const (
	saveLists = iota
	putListsBack
	drain
	pack
	unpack
	acceptLoss
	blocks
)

// manual runs those blocks on three voters. It backs up the first.
type manual struct {
	*cluster
	blocks [][]string
	// kept is how many results recover has said that it kept.
	kept uint64
}

func newManual(t *testing.T) *manual {
	page := string(must(os.ReadFile("../../docs/backup.md")))
	m := &manual{cluster: newCluster(t, 3), blocks: regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(page, -1)}
	if len(m.blocks) != blocks {
		t.Fatalf("the page has %d blocks", len(m.blocks))
	}
	return m
}

// try runs a block in a plain shell, as if it were pasted.
func (m *manual) try(block int) (string, error) {
	command := exec.Command("sh", "-c", m.blocks[block][1])
	command.Dir = m.dir
	command.Env = append([]string{"PATH=" + filepath.Dir(m.program) + ":" + os.Getenv("PATH"), "NODE=" + m.addrs[0], "DATA=" + m.path("node0")}, m.env...)
	out, err := command.CombinedOutput()
	return string(out), err
}

// do runs a block, again if it meets an election or a node that is still starting.
func (m *manual) do(block int) {
	m.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		out, err := m.try(block)
		if said := regexp.MustCompile(`Results kept: (\d+)`).FindStringSubmatch(out); said != nil {
			m.kept = must(strconv.ParseUint(said[1], 10, 64))
		}
		if err == nil {
			return
		}
		if !strings.Contains(out, string(api.NoQuorum)) || time.Now().After(deadline) {
			m.Fatalf("%s%v: %s", m.blocks[block][1], err, out)
		}
	}
}

func (m *manual) backUp() {
	m.do(drain)
	m.nodes[0].Stop(time.Minute)
	m.do(pack)
	m.start(0)
}

func (m *manual) loseAllDisks() {
	for i, node := range m.nodes {
		node.Kill()
		m.check(os.RemoveAll(m.path(fmt.Sprint("node", i))))
	}
}

func TestTheManualsBackupRestoresACluster(t *testing.T) {
	t.Parallel()
	m, worker := newManual(t), newCluster(t, 1)
	m.startAll()
	join := func() {
		worker.launch(0, []string{"--worker", "--peers", strings.Join(m.addrs, ",")})
		worker.status()
	}
	join()
	m.write("first.txt", "198.18.9.0/24 5\n198.18.10.0/24 1\n")
	m.write("mistake.txt", "198.18.77.0/24\n198.18.78.0/24\n198.18.79.0/24\n198.18.80.0/24\n")
	m.write("before.jsonl", record())
	m.expect("targets set first.txt", 0, "")
	m.expect("maintenance add --asn 64500 --site ams --for 4h", 0, "")
	m.expect("import before.jsonl", 0, "")

	m.do(saveLists)
	m.expect("targets set mistake.txt", 0, "")
	m.expect("targets set --list forbidden mistake.txt", 0, "")
	m.do(putListsBack)
	m.expect("targets show", 0, "198.18.9.0/24 5")
	if out := m.expect("targets show --list forbidden", 0, ""); strings.Contains(out, "198.18.") {
		t.Errorf("the do-not-probe list is %s", out)
	}

	m.backUp()
	m.expect("targets set mistake.txt", 0, "")

	m.loseAllDisks()
	worker.nodes[0].Kill()
	m.check(os.RemoveAll(worker.path("node0")))
	if _, err := m.try(pack); err == nil {
		t.Error("a directory that is gone was backed up")
	}
	m.do(unpack)
	for i := range m.nodes {
		m.start(i)
	}
	for _, addr := range m.addrs {
		m.expect("status --server "+addr, 3, "accept-loss")
	}
	m.do(acceptLoss)
	m.expect("audit", 0, " 0 problems")
	join()
	for _, addr := range append(worker.addrs, m.addrs...) {
		m.expect("targets show --server "+addr, 0, "198.18.9.0/24 5")
		m.expect("maintenance list --server "+addr, 0, `AS64500 at site "ams"`)
	}
	m.write("after.jsonl", record())
	m.expect("import before.jsonl after.jsonl", 0, "")
	if counted := m.status().ResultsCounted; counted != 6 || m.kept != 3 {
		t.Errorf("%d results of 6 are counted, and recover kept %d of 3", counted, m.kept)
	}
}

func TestTheManualNeverLosesTheLastSavedBans(t *testing.T) {
	t.Parallel()
	const ban = "198.18.77.0/24\n"
	m := newManual(t)
	m.startAll()
	m.write("bans", ban)
	m.expect("targets set --list forbidden bans", 0, "")
	m.nodes[0].Kill()
	m.do(saveLists)

	m.nodes[1].Kill()
	if out, err := m.try(saveLists); err == nil || string(must(os.ReadFile(m.path("forbidden.txt")))) != ban {
		t.Errorf("a save with no quorum gives %v: %s", err, out)
	}
	m.start(0)
	m.start(1)
	m.do(putListsBack)
	m.write("forbidden.txt", "")
	if _, err := m.try(putListsBack); err == nil {
		t.Error("a file that was cut short is put back")
	}
	m.expect("targets show --list forbidden", 0, ban)

	m.write("forbidden.txt", ban)
	m.loseAllDisks()
	m.startAll()
	m.do(saveLists)
	if kept := string(must(os.ReadFile(m.path("forbidden.txt.~1~")))); kept != ban {
		t.Errorf("a save of an empty cluster leaves %q", kept)
	}
}

func TestTheManualBacksUpNoVoterThatLacksHistory(t *testing.T) {
	t.Parallel()
	m := newManual(t)
	// A lock stands in for a short disk, which takes root to make. Either keeps the node from writing its file.
	m.check(os.Mkdir(m.path("node0"), 0o700))
	file := must(os.Create(m.path("node0/HISTORY")))
	defer file.Close()
	m.check(syscall.Flock(int(file.Fd()), syscall.LOCK_EX))
	m.startAll()
	m.expect("status --server "+m.addrs[0], 0, "")
	if out, err := m.try(drain); err == nil || !strings.Contains(out, "history") {
		t.Errorf("the first step gives %v: %s", err, out)
	}
}
