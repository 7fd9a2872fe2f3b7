package feed

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"hopscope/internal/model/listfile"
)

const quarter = 15 * time.Minute

// atRate gives the bytes of a quarter of an hour.
func atRate(bitsPerSecond float64) float64 { return bitsPerSecond / 8 * quarter.Seconds() }

func linesIn(text string) []line { return linesOf(must(listfile.Targets("", strings.NewReader(text)))) }

func TestWeightsFollowTrafficAndWaitForASilentRouter(t *testing.T) {
	steady, stopped := keyFor("198.51.100.0/24"), keyFor("203.0.113.0/24")
	w := weightsIn(nil, []string{"ams", "fra"})
	w.update(counts{"ams": {steady: atRate(1000), stopped: atRate(1000)}, "fra": {stopped: atRate(70)}}, quarter, 24*time.Hour, 10)
	if got := w["ams"].sent[steady].bitsPerSecond; math.Abs(got-1000) > 1 {
		t.Errorf("the first weight is %v", got)
	}
	for n := 1; n <= 97; n++ {
		w.update(counts{"ams": {steady: atRate(5000)}}, quarter, 24*time.Hour, 10)
		if _, kept := w["ams"].sent[stopped]; kept != (n <= 96) {
			t.Fatalf("after %d updates with no traffic, it is listed: %v", n, kept)
		}
	}
	if got := string(targetsText(w.list(nil, nil))); got != "# Measured at: ams fra\nprefix,address,site,weight\n198.51.100.0/24,,ams,5000\n203.0.113.0/24,,fra,70\n" {
		t.Error(got)
	}
}

func TestAFullListTakesTheHeaviestAFewAtATime(t *testing.T) {
	const most = 100
	w := weightsIn(nil, []string{"ams"})
	for round := range 2 {
		sent := map[key]float64{}
		for i := range 1000 {
			sent[key(1000*round+i)] = atRate(float64(1000*round + i + 1))
		}
		w.update(counts{"ams": sent}, quarter, time.Hour, most)
	}
	all := w.all()
	slices.SortFunc(all, heavierFirst)
	newcomers := slices.IndexFunc(all, func(c candidate) bool { return c.prefix < 1000 })
	if len(all) != most || all[0].prefix != 1999 || newcomers != most/turnover+1 || all[newcomers].prefix != 999 {
		t.Errorf("%d are new of %v", newcomers, all)
	}
}

func TestAListChangesOnlyWhereItsTrafficHas(t *testing.T) {
	fed := linesIn("prefix,site,weight\n192.0.2.0/24,ams,1000\n192.0.2.0/24,lon,7\n198.51.100.0/24,ams,1000\n")
	own := linesIn("198.51.100.9/24 3\n203.0.113.0/24 0.5\n")
	w := weightsIn(fed, []string{"ams"})
	w.update(counts{"ams": {keyFor("192.0.2.0/24"): atRate(1500), keyFor("198.51.100.0/24"): atRate(9000)}}, quarter, time.Hour, 10)
	next, measured := w.list(own, fed)
	want := "# Measured at: ams lon\nprefix,address,site,weight\n192.0.2.0/24,,ams,1000\n192.0.2.0/24,,lon,7\n198.51.100.0/24,198.51.100.9,ams,3000\n203.0.113.0/24,,,0.5\n"
	if got := string(targetsText(next, measured)); got != want {
		t.Error(got)
	}
	if c := lostTargets(next, fed); c.had != 4 || c.lost != 2 {
		t.Errorf("going back loses %d of %d", c.lost, c.had)
	}
}

func TestAnySiteAndWeightAreReadBack(t *testing.T) {
	for _, site := range []string{"", "ams", "007", "123", "a,b", `the "hub"`, "São Paulo", "dc#2", "a;b|c", "10.0.0.1"} {
		lines := linesIn("192.0.2.1\n2001:db8::/32 1.234\n198.51.100.0/24 1500\n")
		for i := range lines {
			lines[i].site = site
		}
		body := targetsText(lines, []string{site})
		text := append(heading(body), body...)
		got, err := listfile.Targets("", bytes.NewReader(text))
		if err != nil || !slices.Equal(measuredLines(text, linesOf(got), nil), lines) {
			t.Errorf("%q: %v, %v", site, linesOf(got), err)
		}
	}
}

func TestAListWithNoHeadingIsMeasuredWhereItDiffersFromTheFile(t *testing.T) {
	const text = "prefix,site,weight\n192.0.2.0/24,ams,1000\n192.0.2.0/24,lon,7\n"
	listed := linesIn(text)
	if got := measuredLines([]byte(text), listed, listed[1:]); !slices.Equal(got, listed[:1]) {
		t.Error(got)
	}
}

func TestWhatAListLosesIsCountedByLine(t *testing.T) {
	measured := linesIn("prefix,site,weight\n192.0.2.0/24,ams,1000\n")
	if c := lostTargets(linesIn("192.0.2.0/24\n"), measured); c.lost != 1 {
		t.Errorf("a line for all sites gives way to one site's, and %d are lost", c.lost)
	}
}

func TestTheFilesLinesAtAMeasuredSiteAreNoTraffic(t *testing.T) {
	listed := linesIn("prefix,site,weight\n192.0.2.0/24,ams,1000\n198.51.100.0/24,ams,7\n")
	if got := measuredLines(append(heading(nil), targetsText(listed, []string{"ams"})...), listed, listed[1:]); !slices.Equal(got, listed[:1]) {
		t.Error(got)
	}
}
