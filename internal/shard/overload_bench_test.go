package shard

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"hopscope/internal/model/evidence"
)

// kestrelAgents are one shard's of 3,000, or a few more.
const kestrelAgents = 230

func reportHeap(b *testing.B, f *fleet) {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	b.ReportMetric(float64(stats.HeapAlloc>>20), "heap-MiB")
	runtime.KeepAlive(f)
}

// Each round is a second, in which every flow has a result. Run it with -benchtime 90x.
func BenchmarkASecondWithBatchesMissing(b *testing.B) {
	for _, percent := range []int{0, 25} {
		b.Run(fmt.Sprint(percent, "%"), func(b *testing.B) {
			f, random := newFleet(kestrelAgents), rand.New(rand.NewPCG(1, 2))
			for b.Loop() {
				for agent := range f.seqs {
					if random.IntN(100) < percent {
						f.seqs[agent]++
					}
				}
				f.probe(kestrelAgents)
				for range time.Second / fleetCut {
					f.cut()
				}
			}
			reportHeap(b, f)
		})
	}
}

// Each round is a second, with four batches from each agent. Run it with -benchtime 48x, since results wait for a minute.
func BenchmarkASecondWithDefinitionsMissing(b *testing.B) {
	const each = 100
	f := newFleet(kestrelAgents)
	for b.Loop() {
		for range time.Second / fleetCut {
			for agent := range f.seqs {
				var batch evidence.Batch
				for i := range each {
					batch.Probes = append(batch.Probes, evidence.Probes{Flow: evidence.Ref(fleetFlows + int(f.seqs[agent])%4*each + i), Time: f.now, Sent: 1})
				}
				f.send(agent, batch)
			}
			f.cut()
		}
	}
	reportHeap(b, f)
}
