package shard

import (
	"testing"
	"time"

	"hopscope/internal/model/evidence"
)

// flowsAndProbes defines the flows with some refs, and gives each a probe.
func (a *absence) flowsAndProbes(from, to int) (b evidence.Batch) {
	for ref := from; ref < to; ref++ {
		def := a.first.Flows[0]
		def.Ref, def.Flow.SrcPort = evidence.Ref(ref), uint16(61000+ref)
		b.Flows, b.Probes = append(b.Flows, def), append(b.Probes, evidence.Probes{Flow: def.Ref, Time: a.now, Sent: 1})
	}
	return b
}

func TestAFullMapRefusesNewFlowsAndSaysSo(t *testing.T) {
	a := newAbsence(t)
	a.topo.MostFlows = 8
	a.send(1, a.flowsAndProbes(1, 8))
	a.wait(time.Second, time.Second, func() {})
	if a.Full() {
		t.Error("it is full before it has refused a flow")
	}
	a.send(2, a.flowsAndProbes(5, 11))
	a.wait(time.Second, time.Second, func() {})
	if !a.Full() || len(a.topo.Flows)-1 != 8 {
		t.Errorf("it has %d flows, and Full is %v", len(a.topo.Flows)-1, a.Full())
	}
	a.wait(fullFor, time.Second, func() {})
	if r := a.Cut(a.now); a.Full() || r.Probes != 7+6 || r.Unplaced != 3 {
		t.Errorf("%d of %d probes are unplaced, and Full is %v", r.Unplaced, r.Probes, a.Full())
	}
}

func TestFilesLeaveRoomOnTheMapForAgents(t *testing.T) {
	a := newAbsence(t)
	a.topo.MostFlows, a.config.Index = 8, Of("ams")
	file := a.flowsAndProbes(100, 110)
	for i := range file.Flows {
		file.Flows[i].Agent, file.Flows[i].Site = "file", "ams"
	}
	file.Recorded = true
	a.Add(&file, 0, Everywhere)
	a.send(1, a.flowsAndProbes(1, 3))
	a.wait(time.Second, time.Second, func() {})
	if r := a.Cut(a.now); !a.Full() || r.Probes != 12 || r.Unplaced != 5 || len(a.Waiting) > 0 {
		t.Errorf("%d of %d probes are unplaced, %d wait, and Full is %v", r.Unplaced, r.Probes, len(a.Waiting), a.Full())
	}
}
