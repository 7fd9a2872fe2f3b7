package rig

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"hopscope/internal/lab/chaos/record"
	"hopscope/internal/lab/netns"
	"hopscope/internal/lab/proc"
	"hopscope/internal/model/clock"
)

// Node is one machine.
type Node struct {
	Name, Addr string
	Worker     bool
	// Skew is the error of its clock from its next start.
	Skew time.Duration
	// Spoil is a fault in its copies of shards, from its next start.
	Spoil string

	rig       *Rig
	disk      string
	ip        netip.Addr
	namespace *netns.Namespace
	args      []string
	process   *proc.Process
	downSince clock.Time
}

func (n *Node) String() string { return n.Name }

func (n *Node) data() string { return filepath.Join(n.disk, "data") }

// Configure writes the command that every later start uses.
func (n *Node) Configure(voters []*Node) {
	n.args = slices.Concat([]string{"server", "--data", n.data(), "--listen", n.Addr, "--peers", strings.Join(Addrs(voters), ",")}, n.rig.Flags)
	if n.Worker {
		n.args = append(n.args, "--worker")
	}
	if n.rig.SecretFile != "" {
		n.args = append(n.args, "--secret-file", n.rig.SecretFile)
	}
}

// Start runs the node's command, unless it is running.
func (n *Node) Start() {
	if n.process != nil {
		return
	}
	args := n.args
	if n.Skew != 0 {
		args = append(slices.Clone(args), fmt.Sprint("--clock-skew=", n.Skew))
	}
	if n.Spoil != "" {
		args = slices.Concat([]string{"lab"}, args, []string{"--spoil=" + n.Spoil})
	}
	start := func() (err error) {
		n.process, err = proc.Start(n.Name, n.disk+".log", n.rig.Program, args...)
		return err
	}
	if n.namespace != nil {
		n.rig.must(n.namespace.Do(start))
	} else {
		n.rig.must(start())
	}
	n.noteDown()
}

// Kill is kill -9.
func (n *Node) Kill() { n.end((*proc.Process).Kill) }

// Stop shuts the node down as a service manager would.
func (n *Node) Stop() { n.end(func(p *proc.Process) { p.Stop(10 * time.Second) }) }

func (n *Node) end(how func(*proc.Process)) {
	if n.Crashed() || n.process == nil {
		return
	}
	n.goDown()
	how(n.process)
	n.process = nil
}

// Crashed reports whether the process has just been found dead, and records that.
func (n *Node) Crashed() bool {
	if n.process == nil || n.process.Err() == nil {
		return false
	}
	n.rig.Recorder.Mishap(record.Recovers, "%v", n.process.Err())
	n.process = nil
	return true
}

// Pause is SIGSTOP.
func (n *Node) Pause() {
	n.goDown()
	n.signal(syscall.SIGSTOP)
}

// Resume is SIGCONT.
func (n *Node) Resume() {
	n.signal(syscall.SIGCONT)
	n.noteDown()
}

func (n *Node) signal(s syscall.Signal) {
	if n.process != nil {
		n.process.Signal(s)
	}
}

func (n *Node) goDown() {
	if n.downSince == 0 {
		n.downSince = clock.Now()
	}
}

// noteDown records the time that the node has been down for, if it is.
func (n *Node) noteDown() {
	if n.downSince != 0 {
		span := record.Span{Node: n.Addr, From: n.downSince, Until: clock.Now()}
		n.rig.Recorder.With(func(r *record.Record) { r.Down = append(r.Down, span) })
		n.downSince = 0
	}
}

// Memory is the process's resident bytes, or 0 if it has ended.
func (n *Node) Memory() int {
	if n.process == nil {
		return 0
	}
	p, err := procfs.NewProc(n.process.PID())
	if err != nil {
		return 0
	}
	stat, _ := p.Stat() // The process may end at any moment.
	return stat.ResidentMemory()
}
