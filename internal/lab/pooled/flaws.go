package pooled

import (
	"fmt"
	"regexp"
	"strings"
)

// A failing test puts one of these in its message to say what kind of flaw it found. With none it is a miss.
// The scorer's and the recount's own lines have them already.
const (
	FalseBlame    = "FALSE BLAME"
	FalseAllClear = "FALSE ALL-CLEAR"
	// Broken is for what must hold on any dice.
	Broken = "BROKEN PROMISE"
)

const goneLabel = "THIS KNOWN BUG DID NOT SHOW"

type kind int

const (
	// missed is any failure, so it counts those of the next three kinds too.
	missed kind = iota
	blamed
	cleared
	broke
	gone
	kinds
)

var kindNames = [kinds]string{"misses", "false blames", "false all-clears", "broken promises", "known bugs gone"}

var labels = map[kind]*regexp.Regexp{
	blamed:  regexp.MustCompile(FalseBlame + `|false_blame`),
	cleared: regexp.MustCompile(FalseAllClear),
	broke:   regexp.MustCompile(Broken + `|CONTRADICTED|CRASH|race detected`),
}

// expected matches what knownbug logs of a bug that showed, with its further lines.
var expected = regexp.MustCompile(`(?m)^ *\S+: expected failure:.*\n( {8}.*\n)*`)

// flaws counts, for each kind, the plays that showed it.
type flaws [kinds]int

// flawsOf reads one play of one case.
func flawsOf(output string, failed bool) (f flaws) {
	if strings.Contains(output, goneLabel) {
		f[gone] = 1
	}
	if !failed {
		return f
	}
	f[missed] = 1
	output = expected.ReplaceAllString(output, "")
	for k, label := range labels {
		if label.MatchString(output) {
			f[k] = 1
		}
	}
	return f
}

func (f *flaws) add(more flaws) {
	for k, n := range more {
		f[k] += n
	}
}

func (f flaws) String() string {
	var parts []string
	for k, n := range f {
		if n > 0 {
			parts = append(parts, fmt.Sprintf("%s %d", kindNames[k], n))
		}
	}
	if parts == nil {
		return "no flaws"
	}
	return strings.Join(parts, ", ")
}
