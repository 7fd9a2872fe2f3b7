package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
	"hopscope/internal/model/verdict"
	"hopscope/internal/tier"
)

var (
	epoch   = clock.From(time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC))
	present = Present{Router: func(a netip.Addr) netip.Addr { return a }}
	ams     = api.Query{Site: "ams"}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func codeOf(err error) api.Code {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal.Code
	}
	return ""
}

// cluster is a log and some archives, which the test steps by hand.
type cluster struct {
	testing.TB
	nodes      []*node
	now, stamp clock.Time
	log        []*tier.Addition
	// hasty has ended, so that nothing waits for a step.
	hasty context.Context
}

type node struct {
	*Archive
	c                            *cluster
	addr                         string
	down, short, drained, worker bool
}

func newCluster(t testing.TB, nodes int) *cluster {
	hasty, cancel := context.WithCancel(t.Context())
	cancel()
	c := &cluster{TB: t, now: epoch, hasty: hasty}
	for i := range nodes {
		n := &node{c: c, addr: fmt.Sprint("node", i)}
		n.Archive = New(Config{Path: filepath.Join(t.TempDir(), "HISTORY"), Cluster: n, Log: slog.New(slog.DiscardHandler)})
		t.Cleanup(func() { n.replace(nil) })
		c.nodes = append(c.nodes, n)
	}
	return c
}

func (n *node) Now() (clock.Time, bool) { return n.c.now, true }
func (n *node) ShortOfDisk() bool       { return n.short }

func (n *node) Leaving() bool { return n.drained }
func (n *node) Voter() bool   { return !n.worker }

func (n *node) Members() (self string, others []Member) {
	for _, other := range n.c.nodes {
		if other != n {
			others = append(others, Member{other.addr, other.Voter()})
		}
	}
	return n.addr, others
}

func (n *node) Ask(_ context.Context, addr string, body []byte, read func(*http.Response) error) error {
	peer, w := n.c.nodes[slices.IndexFunc(n.c.nodes, func(n *node) bool { return n.addr == addr })], httptest.NewRecorder()
	if peer.down {
		return errors.New("it is down")
	}
	if err := peer.ServePeer(w, httptest.NewRequestWithContext(n.c.hasty, http.MethodPost, "/", bytes.NewReader(body))); err != nil {
		return err
	}
	return read(w.Result())
}

func (*node) Reply(w http.ResponseWriter, _ *http.Request, body []byte) { must(w.Write(body)) }

// restart goes on from a checkpoint that holds so many additions.
func (n *node) restart(checkpoint int) {
	n.replace(nil)
	if n.Archive, n.down = New(n.Config), false; checkpoint > 0 {
		stamp := n.c.log[checkpoint-1].Stamp
		n.Add(&tier.Addition{Stamp: stamp, Follows: stamp})
	}
	for _, a := range n.c.log[checkpoint:] {
		n.Add(a)
	}
}

func (n *node) work() {
	if n.down {
		return
	}
	if n.trouble = n.step(n.c.Context()); n.store != nil {
		n.store.db.NoSync = true
	}
}

func (c *cluster) settle() {
	for range 200 {
		for _, n := range c.nodes {
			n.work()
		}
		if !slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.down && (n.Behind() != nil || len(n.queue) > 0) }) {
			return
		}
	}
}

func (c *cluster) commit(block []byte, versions ...verdict.Verdict) {
	a := &tier.Addition{Stamp: max(c.now, c.stamp+1), Follows: c.stamp, Series: block, Verdicts: versions}
	c.log, c.stamp = append(c.log, a), a.Stamp
	for _, n := range c.nodes {
		if !n.down {
			n.Add(a)
		}
	}
}

func (c *cluster) count(at clock.Time, wide bool, cell series.Cell, keys ...series.Key) {
	var block series.Block
	for _, key := range keys {
		block.Add(series.SlotOf(at, wide), key, &cell)
	}
	c.commit(block.End())
}

func (n *node) series(q api.Query, from, to, step time.Duration) (*api.Series, error) {
	return n.Series(n.c.hasty, present, q, api.Period{From: epoch.Add(from), To: epoch.Add(to), Step: step})
}

func sent(s *api.Series) (sum uint64) {
	for _, p := range s.Points {
		sum += p.Sent
	}
	return sum
}

func nthPrefix(n int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(10 + n>>16), byte(n >> 8), byte(n)}), 24)
}

func TestANodeAnswersWithAPrefixOfTheLogOrNotAtAll(t *testing.T) {
	for seed := range uint64(8) {
		c, random := newCluster(t, 3), rand.New(rand.NewPCG(seed, 0))
		var old []byte
		for range 150 {
			c.now = c.now.Add(20 * time.Second)
			c.count(epoch+clock.Time(random.Int64N(int64(c.now-epoch))), false, series.Cell{Sent: 1}, series.SiteKey("ams"), series.SiteKey("ams2"))
			// The first node is the majority's: it checkpoints only what it has saved.
			n := c.nodes[1+random.IntN(2)]
			switch random.IntN(16) {
			case 0:
				n.down = true
			case 1:
				old, _ = os.ReadFile(n.Path)
			case 2:
				n.replace(nil)
				must(0, os.WriteFile(n.Path, old[:len(old)*random.IntN(2)], 0o600))
				fallthrough
			case 3, 4:
				n.restart(random.IntN(len(c.log) + 1))
			case 5:
				n.short = !n.short
			case 6:
				c.nodes[0].restart(0)
			}
			c.nodes[random.IntN(3)].work()
			const mayLack = 2
			if got, err := n.series(ams, 0, time.Hour, 0); !n.down && err == nil && uint64(len(c.log))-sent(got) > mayLack {
				t.Fatalf("seed %d: %s has %d probes of %d", seed, n.addr, sent(got), len(c.log))
			}
		}
		for _, n := range c.nodes[1:] {
			n.short = false
			n.restart(len(c.log))
		}
		c.settle()
		for _, n := range c.nodes {
			for _, step := range widths[:hours+1] {
				if got, err := n.series(ams, 0, time.Hour, step); err != nil || sent(got) != 150 || got.StepS != int64(step/time.Second) {
					t.Fatalf("seed %d: %s ends with %+v, %v", seed, n.addr, got, err)
				}
			}
		}
	}
}

func TestAGapIsAcceptedOnlyOnceNoVoterCanFillIt(t *testing.T) {
	c := newCluster(t, 3)
	for i := range 3 {
		if c.count(epoch.Add(time.Duration(i)*time.Minute), false, series.Cell{Sent: 1}, series.SiteKey("ams")); i == 0 {
			c.nodes[1].work()
		}
	}
	for _, n := range c.nodes {
		n.restart(2)
	}
	c.nodes[2].down = true
	if c.settle(); c.nodes[0].Behind() == nil || c.nodes[1].Behind() == nil {
		t.Fatal("they gave up what the third node might have")
	}
	c.nodes[2].down = false
	c.settle()
	for _, n := range c.nodes {
		if got := must(n.series(ams, 0, time.Hour, time.Minute)); len(got.Points) != 2 || got.Points[1].Time != epoch.Add(2*time.Minute) {
			t.Errorf("%s has %+v", n.addr, got)
		}
	}
}

func TestANodeFromAnotherHistoryTakesTheClusters(t *testing.T) {
	for _, lead := range []time.Duration{time.Second, 1000 * time.Hour} {
		c := newCluster(t, 3)
		c.count(epoch, false, series.Cell{Sent: 1}, series.SiteKey("ams"))
		stray := c.nodes[2]
		var block series.Block
		block.Add(series.SlotOf(epoch.Add(20*time.Minute), false), series.SiteKey("ams"), &series.Cell{Sent: 100})
		stray.Add(&tier.Addition{Stamp: c.stamp.Add(lead), Follows: c.stamp, Series: block.End()})
		c.settle()
		c.now = c.now.Add(time.Minute)
		c.count(epoch, false, series.Cell{Sent: 10}, series.SiteKey("ams"))
		stray.restart(0)
		c.settle()
		taken, kept := sent(must(stray.series(ams, 0, 10*time.Minute, 0))), sent(must(stray.series(ams, 0, time.Hour, 0)))
		c.count(minute(20), false, series.Cell{Sent: 100}, series.SiteKey("ams")) // Its log is salvaged.
		if c.settle(); taken != 11 || lead < DefaultKeep && kept != 111 || sent(must(stray.series(ams, 0, time.Hour, 0))) != 111 {
			t.Errorf("ahead by %v, it has %+v", lead, must(stray.series(ams, 0, time.Hour, 0)))
		}
	}
}

func TestDamageIsNeverServedAndIsRepaired(t *testing.T) {
	for name, spoil := range map[string]func([]byte) []byte{
		"a value": func(file []byte) []byte {
			return bytes.ReplaceAll(file, []byte("sams\x01\x07"), []byte("sams\x01\x08"))
		},
		"the head": func(file []byte) []byte {
			return append(make([]byte, 2*os.Getpagesize()), file[2*os.Getpagesize():]...)
		},
		"the size": func(file []byte) []byte { return file[:os.Getpagesize()] },
		"the tree": func(file []byte) []byte { clear(file[2*os.Getpagesize():]); return file },
	} {
		c := newCluster(t, 2)
		c.count(epoch, false, series.Cell{Sent: 7}, series.SiteKey("ams"))
		c.settle()
		n := c.nodes[0]
		n.restart(1)
		must(0, os.WriteFile(n.Path, spoil(must(os.ReadFile(n.Path))), 0o600))
		n.work()
		if got, err := n.series(ams, 0, time.Hour, 0); err == nil {
			t.Errorf("with damage in %s it gives %+v", name, got)
		}
		c.settle()
		if got, err := n.series(ams, 0, time.Hour, 0); err != nil || sent(got) != 7 || got.StepS != 10 {
			t.Errorf("after damage in %s it gives %+v, %v", name, got, err)
		}
	}
}

func TestAFileOfALaterVersionIsLeftAlone(t *testing.T) {
	n := newCluster(t, 1).nodes[0]
	n.work()
	must(0, n.store.update(func(t tx) error { return t.setNumber(numVersion, fileVersion+1) }))
	n.restart(0)
	if n.c.settle(); n.Behind() == nil || !strings.Contains(n.Behind().Error(), "has version 3") {
		t.Error(n.Behind())
	}
}

func TestRowsAddUpInAnyOrderAndAnyRange(t *testing.T) {
	c, random, want := newCluster(t, 1), rand.New(rand.NewPCG(1, 0)), map[netip.Prefix]uint64{}
	for range 40 {
		var block series.Block
		for range 1 << random.IntN(13) {
			p := nthPrefix(random.IntN(1 << 13))
			p = netip.PrefixFrom(p.Addr(), 24-random.IntN(2)*random.IntN(9)).Masked()
			cell := series.Cell{Sent: 1 << random.IntN(30), Added: -5}
			block.Add(series.SlotOf(epoch, false), series.PrefixKey(p), &cell)
			want[p] += cell.Sent
		}
		c.commit(block.End())
		c.settle()
		asked, sum := netip.PrefixFrom(nthPrefix(random.IntN(1<<13)).Addr(), 8+random.IntN(17)).Masked(), uint64(0)
		for p, n := range want {
			if asked.Overlaps(p) && asked.Bits() <= p.Bits() {
				sum += n
			}
		}
		if got := sent(must(c.nodes[0].series(api.Query{Prefix: asked}, 0, time.Minute, 0))); got != sum {
			t.Fatalf("%v has %d probes, not %d", asked, got, sum)
		}
	}
}

func TestAStepIsNeverFinerThanAllProbesAreHeld(t *testing.T) {
	c := newCluster(t, 1)
	n, one := c.nodes[0], series.Cell{Sent: 1}
	want := func(when string, step time.Duration, probes uint64) {
		t.Helper()
		c.settle()
		if got := must(n.series(ams, 0, time.Minute, time.Second)); got.StepS != int64(step/time.Second) || sent(got) != probes {
			t.Errorf("%s: %+v", when, got)
		}
	}
	later := func(d time.Duration) {
		c.now = c.now.Add(d)
		c.count(c.now, false, one, series.SiteKey("ams"))
		c.settle()
	}
	c.count(epoch, false, one, series.SiteKey("ams"))
	want("at first", series.Narrow, 1)
	c.count(epoch, true, one, series.SiteKey("ams"))
	want("with a wide slot", time.Minute, 2)
	later(25 * time.Hour)
	want("after a day", 10*time.Minute, 2)
	c.count(epoch, false, one, series.SiteKey("ams"))
	want("with a late result", 10*time.Minute, 3)
	later(35 * day)
	want("after 35 days", 10*time.Minute, 3)
	later(2 * day)
	want("in the end", series.Narrow, 0)
}

func TestQuestionsPastTheLimitsAreRefused(t *testing.T) {
	c := newCluster(t, 1)
	var keys []series.Key
	for i := range 10_000 {
		keys = append(keys, series.PrefixKey(nthPrefix(i)))
	}
	c.count(epoch, false, series.Cell{Sent: 1}, keys...)
	for i := range 300 {
		c.count(epoch.Add(time.Duration(i)*series.Narrow), false, series.Cell{Sent: 1}, keys[0])
	}
	c.settle()
	for q, want := range map[api.Query]api.Code{
		{Prefix: netip.MustParsePrefix("10.0.0.0/8")}: api.TooLarge, {}: api.Invalid, {Site: "ams", ASN: 1}: api.Invalid, {Near: nthPrefix(1).Addr()}: api.Invalid,
	} {
		if _, err := c.nodes[0].series(q, 0, time.Hour, 0); codeOf(err) != want {
			t.Errorf("%+v: %v", q, err)
		}
	}
	if _, err := c.nodes[0].series(ams, 0, 400*day, time.Hour); codeOf(err) != api.TooLarge {
		t.Error(err)
	}
}

func TestRouteChangesAreFilteredAndPagedNewestFirst(t *testing.T) {
	c := newCluster(t, 1)
	for i := range 12 {
		change := series.RouteChange{
			Time: epoch.Add(time.Duration(i) * 25 * time.Minute), Site: []string{"ams", "fra"}[i%2], Prefix: nthPrefix(i % 3), Before: []uint32{1, 2}, After: []uint32{1, uint32(100 + i)},
		}
		c.count(change.Time, false, series.Cell{}, change.Key())
	}
	c.settle()
	for q, want := range map[api.Query]string{
		{Limit: 3}: "111 110 109 >3", {Limit: 5, Offset: 9}: "102 101 100 >0", {Limit: 9, Site: "ams", Prefix: nthPrefix(0)}: "106 100 >0", {Limit: 9, ASN: 104}: "104 >0",
	} {
		page, got := must(c.nodes[0].RouteChanges(c.hasty, q, api.Period{To: never})), ""
		for _, change := range page.Changes {
			got += fmt.Sprint(change.After[1], " ")
		}
		if got += fmt.Sprint(">", page.Next); got != want {
			t.Errorf("%+v: %s", q, got)
		}
	}
}
