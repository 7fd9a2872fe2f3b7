package feed

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// A weight is a mean over about meanOver: long beside a router's timeouts and sampling, and short beside a day's rise and fall.
	meanOver = time.Hour
	// A full list gives at most a part in turnover to new prefixes at each update. Each one must be mapped, and the lightest are mostly chance.
	turnover = 20
)

// weights holds the traffic of each of the feed's own sites.
type weights map[string]*siteWeights

type siteWeights struct {
	// watched is how long the site's means cover.
	watched time.Duration
	sent    map[key]sent
}

type sent struct {
	bitsPerSecond float64
	// absent is how long the site has sent only to other prefixes.
	absent time.Duration
}

// weightsIn goes on from the lines that a feed has made for some sites.
func weightsIn(lines []line, sites []string) weights {
	w := weights{}
	for _, site := range sites {
		w[site] = &siteWeights{sent: map[key]sent{}}
	}
	for _, l := range lines {
		k, ok := keyOf(l.prefix)
		if s := w[l.site]; ok && s != nil {
			s.sent[k], s.watched = sent{bitsPerSecond: l.weight}, meanOver
		}
	}
	return w
}

type candidate struct {
	site   string
	prefix key
	rate   float64
}

func heavierFirst(a, b candidate) int {
	return cmp.Or(cmp.Compare(b.rate, a.rate), cmp.Compare(a.prefix, b.prefix), cmp.Compare(a.site, b.site))
}

// update uses up the counts. A site that has none is left as it was: more likely its routers have stopped telling than sending.
func (w weights) update(all counts, elapsed, keep time.Duration, most int) {
	var newcomers []candidate
	for site, bytes := range all {
		s := w[site]
		s.watched = max(min(s.watched+elapsed, meanOver), elapsed)
		share, rate := float64(elapsed)/float64(s.watched), 8/elapsed.Seconds()
		for k, was := range s.sent {
			was.bitsPerSecond += share * (rate*bytes[k] - was.bitsPerSecond)
			was.absent += elapsed
			if bytes[k] > 0 {
				was.absent = 0
			}
			s.sent[k] = was
			delete(bytes, k)
		}
		maps.DeleteFunc(s.sent, func(_ key, is sent) bool { return is.absent > keep })
		for k, n := range bytes {
			newcomers = append(newcomers, candidate{site, k, share * rate * n})
		}
	}
	slices.SortFunc(newcomers, heavierFirst)
	listed := w.all()
	newcomers = newcomers[:min(len(newcomers), max(most-len(listed), 0)+most/turnover+1)]
	for _, c := range newcomers {
		w[c.site].sent[c.prefix] = sent{bitsPerSecond: c.rate}
	}
	if listed = append(listed, newcomers...); len(listed) > most {
		slices.SortFunc(listed, heavierFirst)
		for _, c := range listed[most:] {
			delete(w[c.site].sent, c.prefix)
		}
	}
}

func (w weights) all() (all []candidate) {
	for site, s := range w {
		for k, to := range s.sent {
			all = append(all, candidate{site, k, to.bitsPerSecond})
		}
	}
	return all
}
