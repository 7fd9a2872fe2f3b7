package archive

import (
	"errors"
	"flag"
	"math/rand/v2"
	"net/netip"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"hopscope/internal/model/api"
	"hopscope/internal/model/series"
	"hopscope/internal/tier"
)

var storedDays = flag.Float64("days", 0.25, "how many days BenchmarkKestrel stores before it asks; each takes 1.7 GB")

// kestrelMinute logs a minute as 16 shards do, over 20 s: 400,000 prefixes and 260,000 links, each in about four shards.
func kestrelMinute(c *cluster, random *rand.Rand) {
	const shards, rowsPerSecond = 16, 8500
	slot := series.SlotOf(c.now, true)
	for second := range 20 {
		for range shards {
			var block series.Block
			for range rowsPerSecond {
				n := random.IntN(660_000)
				key, probes := series.PrefixKey(nthPrefix(n)), 60+random.Int64N(40)
				if n >= 400_000 {
					key, probes = series.LinkKey(nthPrefix(n*7919%19_001).Addr(), nthPrefix(n%19_000).Addr()), probes<<random.IntN(7)
				}
				block.Add(slot, key, &series.Cell{Sent: uint64(probes), Lost: uint64(random.Int64N(probes/64 + 1)), RTT: probes * 50_123, Added: random.Int64N(4000) - 2000})
			}
			c.commit(block.End())
		}
		if c.log = nil; second%7 == 5 {
			c.settle()
		}
	}
	c.now = c.now.Add(time.Minute)
}

// An iteration makes and stores a minute. The periods are then copied back in time, since days of them would take hours to make.
func BenchmarkKestrel(b *testing.B) {
	c, random := newCluster(b, 1), rand.New(rand.NewPCG(1, 0))
	for b.Loop() {
		kestrelMinute(c, random)
	}
	n, span := c.nodes[0], time.Duration(*storedDays*float64(day))
	var all *parcel
	must(0, n.view(func(t tx) (err error) { all, err = t.pack(nil, 0, 1<<40); return err }))
	for _, one := range all.Periods {
		l, before, copies := level(one.Period[0]), n.Bytes(), int64(0)
		if one.Period.start() != epoch {
			continue
		}
		for one.Summary.Sent = uint64(widths[l] / time.Minute); time.Duration(copies)*widths[l] < span && (l != minutes || copies < 60); {
			copies++
			one.Period = l.at(epoch.Add(-time.Duration(copies) * widths[l]))
			must(0, n.store.update(func(t tx) error { return t.unpack(&parcel{Stamp: c.stamp, Whole: true, Periods: []packed{one}}) }))
		}
		b.ReportMetric(float64((n.Bytes()-before)/copies)/1e6, "MB/"+widths[l].String())
	}
	for name, ask := range map[string]struct {
		q    api.Query
		step time.Duration
	}{
		"prefix": {q: api.Query{Prefix: nthPrefix(123_456)}}, "finest": {api.Query{Prefix: nthPrefix(234_567)}, 10 * time.Minute},
		"link": {q: api.Query{Far: nthPrefix(99).Addr()}}, "slash16": {q: api.Query{Prefix: netip.MustParsePrefix("11.7.0.0/16")}},
		"refused": {q: api.Query{Prefix: netip.MustParsePrefix("0.0.0.0/0")}},
	} {
		n.restart(0)
		n.Add(&tier.Addition{Stamp: c.stamp, Follows: c.stamp})
		file := must(os.Open(n.Path))
		must(0, errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
		c.settle()
		began := time.Now()
		if got, err := n.series(ask.q, -span, 0, ask.step); (err != nil) != (name == "refused") || err == nil && len(got.Points) == 0 {
			b.Errorf("%s: %v", name, err)
		}
		b.ReportMetric(time.Since(began).Seconds()*1000, "cold-ms/"+name)
	}
}
