package server

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// These are shares of one node's cores. A look at the shards spends its share on all their nodes together.
const (
	// Only the leader surveys: names, and the suspects of verdicts with none.
	surveyShare, suspectShare = 0.075, 0.025
	// Every node has these, so five that are all besieged spend a tenth of their cores on each.
	lookupShare   = 0.1
	crossingShare = 0.1
	readerShare   = 0.25
	// Controllers read for ever, and past this get older readings.
	controllerShare = 0.025
	// A scrape comes every few seconds for ever, and its figures are means over 30 s.
	scrapeShare = 0.005

	// askedBurst lets a person open several costly pages, and a few faults be surveyed together, with no wait.
	askedBurst = 10 * time.Second
	// readerBurst is lower, since it is spent on one node, beside its acknowledgements.
	readerBurst = 2 * time.Second
	scrapeBurst = 500 * time.Millisecond
)

// classes holds an allowance for each kind of work that somebody asks for. No verdict waits for any of it.
type classes struct {
	surveys, suspects, lookups, crossings, readers, scrapes allowance

	controllers allowance
}

func newClasses(cores int) *classes {
	all := float64(cores)
	return &classes{
		surveys:   allowance{cores: surveyShare * all, burst: askedBurst},
		suspects:  allowance{cores: suspectShare * all, burst: askedBurst},
		lookups:   allowance{cores: lookupShare * all, burst: askedBurst},
		crossings: allowance{cores: crossingShare * all, burst: askedBurst},
		readers:   allowance{cores: readerShare * all, burst: readerBurst},
		scrapes:   allowance{cores: scrapeShare * all, burst: scrapeBurst},

		controllers: allowance{cores: controllerShare * all, burst: scrapeBurst},
	}
}

func (c *classes) addMetrics(add promauto.Factory) {
	named := map[string]*allowance{
		"surveys": &c.surveys, "suspects": &c.suspects, "lookups": &c.lookups, "filters": &c.crossings, "readers": &c.readers, "scrapes": &c.scrapes,
		"controllers": &c.controllers,
	}
	for work, a := range named {
		add.NewCounterFunc(prometheus.CounterOpts{
			Name: "asked_cpu_seconds_total", Help: "CPU spent, on any node, on what was asked of this one.", ConstLabels: prometheus.Labels{"work": work},
		}, a.seconds)
	}
}
