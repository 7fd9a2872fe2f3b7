package solve

import (
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// fenceOff moves the lanes to memory in which a read of any page after the first crashes the test.
func fenceOff(t *testing.T, m *laneMap) {
	memory, err := syscall.Mmap(-1, 0, len(m.lanes)*int(unsafe.Sizeof(lane{})), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = syscall.Munmap(memory) })
	m.lanes = append(unsafe.Slice((*lane)(unsafe.Pointer(&memory[0])), len(m.lanes))[:0], m.lanes...)
	if err := syscall.Mprotect(memory[os.Getpagesize():], syscall.PROT_NONE); err != nil {
		t.Fatal(err)
	}
}

func TestACutReadsOnlyTheLanesThatItHasNewsOf(t *testing.T) {
	addr := func(net, host int) netip.Addr {
		return netip.AddrFrom4([4]byte{10, byte(net), byte(host >> 8), byte(host)})
	}
	var news seam.Report
	hops := []seam.Hop{{Addr: addr(1, 1)}, {Addr: addr(1, 3)}}
	for i := range 8 {
		f := &seam.Flow{ID: seam.FlowID(i), Live: true, Reached: true, Hops: hops, Rate: 10}
		f.Tuple.Src, f.Tuple.Dst = addr(0, 1), addr(2, i)
		news.Harm = append(news.Harm, seam.Harm{Flow: f, Sent: 3, Lost: 1, Weight: 1})
	}
	for _, step := range news.Harm[0].Flow.Steps() {
		news.Rates = append(news.Rates, seam.Rate{Step: step, PerSecond: 80})
	}
	all := seam.Report{Rates: news.Rates}
	for i := range 20_000 {
		all.Rates = append(all.Rates, seam.Rate{Step: seam.Step{Near: addr(3, i%100), Far: addr(4, i/100), Gap: 1}, PerSecond: 1})
	}
	s, now := New(Defaults()), clock.Time(time.Hour)
	s.Step(&seam.Cut{Now: now, Reports: []seam.Report{all}})
	fenceOff(t, &s.Gauges.laneMap)
	for range 40 {
		now = now.Add(250 * time.Millisecond)
		for i := range news.Harm {
			news.Harm[i].At = now
		}
		s.Step(&seam.Cut{Now: now, Reports: []seam.Report{news}})
	}
	if s.LastTrial == 0 {
		t.Error("the loss opened no trial")
	}
	// A verdict's census asks these.
	back := verdict.Link{Near: hops[1].Addr, Far: hops[0].Addr}
	s.oppositeShare([]verdict.Link{back})
	s.onlyWayIn(back)
}
