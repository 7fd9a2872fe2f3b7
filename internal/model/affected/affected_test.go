package affected

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

var epoch = clock.FromSeconds(1.8e9)

func onLink(state verdict.State, far string) *verdict.Verdict {
	place := verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Far: netip.MustParseAddr(far)}}}
	if state == verdict.Undetermined {
		return &verdict.Verdict{State: state, Candidates: []verdict.Place{place}}
	}
	return &verdict.Verdict{State: state, Place: place}
}

func setOf(rows ...Row) *Set {
	s := new(Set)
	for _, r := range rows {
		s.Add(s.Site(r.Site), r.Prefix, r.Measured)
	}
	return s
}

func grown(old *Record, v *verdict.Verdict, found *Set, now clock.Time) (next *Record, bytes int) {
	next = old
	for _, u := range Updates(old, v, found, now) {
		next, bytes = u.Apply(next), bytes+u.Size()
	}
	return next, bytes
}

var anyPrefix = rapid.Custom(func(t *rapid.T) netip.Prefix {
	n := rapid.Byte().Draw(t, "n") % 8
	switch rapid.IntRange(0, 4).Draw(t, "kind") {
	case 0:
		return netip.Prefix{}
	case 1:
		return netip.PrefixFrom(netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, n, 15: n}), rapid.SampledFrom([]int{0, 32, 39, 48, 128}).Draw(t, "bits")).Masked()
	}
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{10, n / 4, n, n}), rapid.SampledFrom([]int{0, 8, 16, 23, 24, 32}).Draw(t, "bits")).Masked()
})

func TestARecordHoldsExactlyWhatItsSurveysFound(t *testing.T) {
	anySite := rapid.Map(rapid.IntRange(0, 19), func(n int) string { return fmt.Sprint("site", n) })
	rapid.Check(t, func(t *rapid.T) {
		var record *Record
		want, v := map[Row]bool{}, onLink(verdict.Named, "10.0.0.1")
		for range rapid.IntRange(1, 4).Draw(t, "surveys") {
			var rows []Row
			for range rapid.IntRange(0, 30).Draw(t, "rows") {
				r := Row{Site: anySite.Draw(t, "site"), Prefix: anyPrefix.Draw(t, "prefix"), Measured: rapid.Bool().Draw(t, "measured")}
				key := Row{Site: r.Site, Prefix: r.Prefix}
				rows, want[key] = append(rows, r), want[key] || r.Measured
			}
			record, _ = grown(record, v, setOf(rows...), epoch)
			if again := Updates(record, v, setOf(rows...), epoch); again != nil {
				t.Fatalf("the same survey is logged twice: %+v", again)
			}
		}
		var got []Row
		for total := 1; len(got) < total; {
			var page []Row
			page, total = record.Set().Table().Page("", netip.Prefix{}, len(got), 7)
			got = append(got, page...)
		}
		if len(got) != len(want) || slices.ContainsFunc(got, func(r Row) bool {
			measured, found := want[Row{Site: r.Site, Prefix: r.Prefix}]
			return !found || measured != r.Measured
		}) {
			t.Fatalf("got %v, want %v", got, want)
		}
		site, prefix, holds := rapid.OneOf(anySite, rapid.Just("")).Draw(t, "asked site"), anyPrefix.Draw(t, "asked prefix"), false
		for r := range want {
			holds = holds || (site == "" || site == r.Site) && (!prefix.IsValid() || prefix.Overlaps(r.Prefix))
		}
		if record.Holds(site, prefix) != holds {
			t.Fatalf("holds %q to %v: %v, of %v", site, prefix, !holds, want)
		}
	})
}

func TestOnlyABetterNameDropsWhatWasFound(t *testing.T) {
	first, second := Row{Site: "ams", Prefix: netip.MustParsePrefix("10.1.0.0/24")}, Row{Site: "ams", Prefix: netip.MustParsePrefix("10.2.0.0/24"), Measured: true}
	for name, c := range map[string]struct {
		was, is *verdict.Verdict
		after   time.Duration
		kept    bool
	}{
		"a suspect gives way to a name": {onLink(verdict.Undetermined, "10.0.0.1"), onLink(verdict.Named, "10.0.0.2"), time.Hour, false},
		"a suspect gets its name":       {onLink(verdict.Undetermined, "10.0.0.1"), onLink(verdict.Named, "10.0.0.1"), time.Second, false},
		"a young name narrows":          {onLink(verdict.Named, "10.0.0.1"), onLink(verdict.Named, "10.0.0.2"), time.Second, false},
		"an old name changes":           {onLink(verdict.Named, "10.0.0.1"), onLink(verdict.Named, "10.0.0.2"), time.Minute, true},
		"routes change":                 {onLink(verdict.Named, "10.0.0.1"), onLink(verdict.Named, "10.0.0.1"), time.Second, true},
		"the name is lost":              {onLink(verdict.Named, "10.0.0.1"), onLink(verdict.Undetermined, "10.0.0.2"), time.Second, true},
	} {
		record, _ := grown(nil, c.was, setOf(first), epoch)
		record, _ = grown(record, c.is, setOf(second), epoch.Add(c.after))
		if record.Holds("", first.Prefix) != c.kept || !record.Holds("", second.Prefix) || !record.Covers(c.is) {
			t.Errorf("%s: %+v", name, record)
		}
	}
}

func TestARecordIsWholeOnlyIfANamedPlaceWasSurveyedInTime(t *testing.T) {
	evidence := &verdict.Evidence{PrefixCount: 5}
	named, suspected, drained := onLink(verdict.Named, "10.0.0.1"), onLink(verdict.Undetermined, "10.0.0.1"), onLink(verdict.Undetermined, "10.0.0.1")
	named.Evidence, suspected.Evidence, drained.Evidence = evidence, evidence, evidence
	drained.ReasonCode, drained.LastNamed = verdict.Drained, &verdict.LastNamed{Place: named.Place}
	for name, c := range map[string]struct {
		versions []*verdict.Verdict
		whole    bool
	}{
		"never named":               {[]*verdict.Verdict{suspected}, false},
		"named in the end":          {[]*verdict.Verdict{suspected, named}, true},
		"in doubt for a while":      {[]*verdict.Verdict{named, suspected, named}, true},
		"drained":                   {[]*verdict.Verdict{named, drained}, true},
		"drained before the survey": {[]*verdict.Verdict{drained, drained}, false},
	} {
		var record *Record
		for _, v := range c.versions {
			record, _ = grown(record, v, setOf(Row{Site: "ams"}), epoch)
		}
		if record.Whole() != c.whole {
			t.Errorf("%s: %+v", name, record)
		}
	}
}

func TestAnUpdateAppliesOnceAndOnlyToItsOwnRecord(t *testing.T) {
	u := Updates(nil, onLink(verdict.Named, "10.0.0.1"), setOf(Row{Site: "ams"}), epoch)[0]
	if record := u.Apply(nil); record == nil || u.Apply(record) != nil {
		t.Errorf("got %+v", record)
	}
}

// wide is a fault that some of 240 sites meet on the way to each of 400,000 prefixes, which lie behind 20,000 routers.
func wide(seed uint64) (s *Set, prefixes []netip.Prefix) {
	s = new(Set)
	random, behind := rand.New(rand.NewPCG(1, 1)), make([]Sites, 20_000)
	site := func() Sites { return s.Site(fmt.Sprint("site", random.IntN(240))) }
	for i := range behind {
		for range 30 {
			behind[i] = behind[i].Or(site())
		}
	}
	churn, router := rand.New(rand.NewPCG(seed, 2)), 0
	for i, n := 0, 1<<16; i < 400_000; i, n = i+1, n+1+random.IntN(50) {
		if random.IntN(4) == 0 {
			router = random.IntN(len(behind))
		}
		prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(n >> 16), byte(n >> 8), byte(n)}), 24)
		s.Add(behind[router], prefix, false)
		// Its own flows are among those that lead to its router.
		sites := slices.Collect(behind[router].each())
		for range 2 {
			s.Add(s.Site(s.names[sites[random.IntN(len(sites))]]), prefix, true)
		}
		if churn.IntN(100) == 0 {
			s.Add(s.Site(fmt.Sprint("site", churn.IntN(240))), prefix, true)
		}
		prefixes = append(prefixes, prefix)
	}
	return s, prefixes
}

func TestARecordOf400000PrefixesStaysSmall(t *testing.T) {
	t.Parallel()
	v := onLink(verdict.Named, "10.0.0.1")
	found, prefixes := wide(1)
	updates := Updates(nil, v, found, epoch)
	var record *Record
	for i, u := range updates {
		if record = u.Apply(record); u.Size() > 2<<20 || record.Covers(v) != (i == len(updates)-1) {
			t.Errorf("step %d of %d has %d bytes, and covers the verdict: %v", i+1, len(updates), u.Size(), record.Covers(v))
		}
	}
	first := record.Size()
	found, _ = wide(2)
	record, added := grown(record, v, found, epoch)
	if t.Logf("%d bytes at first, and %d for a change to 1%% of the prefixes", first, added); first > 20*len(prefixes) || added > first/20 || record.Prefixes != len(prefixes) {
		t.Errorf("it counts %d prefixes", record.Prefixes)
	}
	for i := 0; i < len(prefixes); i += 997 {
		if !record.Holds("", prefixes[i]) {
			t.Errorf("it lacks %v", prefixes[i])
		}
	}
}

func BenchmarkWide(b *testing.B) {
	v := onLink(verdict.Named, "10.0.0.1")
	found, prefixes := wide(1)
	record, _ := grown(nil, v, found, epoch)
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			Updates(nil, v, found, epoch)
		}
	})
	b.Run("again", func(b *testing.B) {
		for b.Loop() {
			Updates(record, v, found, epoch)
		}
	})
	b.Run("holds", func(b *testing.B) {
		for i := 0; b.Loop(); i += 997 {
			record.Holds("", prefixes[i%len(prefixes)])
		}
	})
	b.Run("page", func(b *testing.B) {
		table := record.Set().Table()
		for b.Loop() {
			table.Page("", netip.Prefix{}, 1e6, 500)
		}
	})
}

func FuzzABlockIsReadOrRefused(f *testing.F) {
	f.Add(setOf(Row{"ams", netip.MustParsePrefix("10.0.0.0/24"), "", true}, Row{Site: "fra"}).blocks()[0].Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		record := &Record{Blocks: []Block{{Data: data}}}
		if rows, total := record.Set().Table().Page("", netip.Prefix{}, 0, 1<<20); len(rows) != total {
			t.Errorf("%d rows of %d", len(rows), total)
		}
	})
}

func TestTrafficThatNeverCrossedIsNoMove(t *testing.T) {
	inUse := []Alternative{{Egress: "b", CrossesFault: new(false), InUse: true, Loss: new(0.0), RTTMs: new(9.0)}}
	moved, replies := Advice{Row{Site: "ams", Egress: "a"}, inUse}, Advice{Row{Site: "ams"}, inUse}
	if moves := Moves([]Advice{moved, replies}); len(moves) != 1 || moves[0].From != "a" || moves[0].InUse != 1 {
		t.Errorf("got %+v", moves)
	}
}
