package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/peers"
)

// Version 2 adds false all-clears and stuck verdicts, 3 second ids, strays, times and the causes of misses, 4 storms, 5 placed faults,
// and 6 verdicts open in calm, stale pages and further fields of a verdict. Earlier results have none.
const resultsVersion = 6

// Job names a whole bench, of which one machine may run only a share.
type Job struct {
	Command string `json:"command"`
	Runs    int    `json:"runs"`
	// Peers describes the methods that each run has a summary for.
	Peers []Method `json:"peers,omitempty"`
}

// Method is a published method at one setting.
type Method struct {
	Name    string `json:"name"`
	Setting string `json:"setting"`
}

// Job returns the bench that the config is a share of.
func (cfg *Config) Job() *Job {
	job := &Job{Runs: cfg.Runs * len(cfg.Classes), Command: "hopscope lab bench"}
	var classes []string
	for _, class := range cfg.Classes {
		classes = append(classes, class.Name)
	}
	if !slices.EqualFunc(cfg.Classes, gen.Classes, func(a, b gen.Class) bool { return a.Name == b.Name }) && cfg.Schedule.Faults == 0 {
		job.Command += " --class " + strings.Join(classes, ",")
	}
	if !slices.Equal(cfg.Families, gen.FamilyNames()) {
		job.Command += " --family " + strings.Join(cfg.Families, ",")
	}
	job.Command += fmt.Sprintf(" --size %s --runs %d --seed %d", cfg.Size, cfg.Runs, cfg.Seed)
	if cfg.Quirks != gen.Realistic {
		job.Command += " --quirks " + cfg.Quirks.String()
	}
	if s := cfg.Schedule; s.Faults > 0 {
		job.Command += fmt.Sprintf(" --faults %d --gap %g --hold %g", s.Faults, s.GapS, s.HoldS)
	}
	if cfg.Loop {
		job.Command += " --loop"
	} else {
		job.Command += fmt.Sprintf(" --link-rate %g", cfg.LinkRate)
	}
	if cfg.Why {
		job.Command += " --why"
	}
	if cfg.Gate {
		job.Command += " --gate"
	}
	for _, rule := range cfg.Without {
		job.Command += " --without " + string(rule)
	}
	if cfg.Analyze {
		job.Command += " --analyze"
	}
	for _, peer := range cfg.Peers {
		job.Peers = append(job.Peers, Method{peer.Name, peer.String()})
	}
	if job.tunes() {
		job.Command += " --tune"
	} else if len(job.Peers) > 0 {
		job.Command += " --peers"
	}
	return job
}

func (j *Job) tunes() bool { return len(j.Peers) > len(peers.Tuned) }

// record is one line of a results file. Each stands alone, so files can be joined.
type record struct {
	Version int `json:"version"`
	*Result
}

// Write adds the result to a results file, as one line.
func (r *Result) Write(w io.Writer) error {
	return json.NewEncoder(w).Encode(record{resultsVersion, r})
}

// Load reads results files. A run that is there twice counts once, as last given.
func Load(paths ...string) ([]*Result, error) {
	type run struct {
		command string
		n       int
	}
	var results []*Result
	places := map[run]int{}
	for _, path := range paths {
		err := eachResult(path, func(r *Result) {
			if place, seen := places[run{r.Job.Command, r.N}]; seen {
				results[place] = r
			} else {
				places[run{r.Job.Command, r.N}], results = len(results), append(results, r)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	if len(results) == 0 {
		return nil, errors.New("the files hold no results")
	}
	for _, r := range results {
		if !slices.Equal(r.Job.Peers, results[0].Job.Peers) {
			return nil, fmt.Errorf("`%s` and `%s` ran different methods, so they cannot share a table", results[0].Job.Command, r.Job.Command)
		}
	}
	return results, nil
}

func eachResult(path string, use func(*Result)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	lines := json.NewDecoder(file)
	for n := 1; lines.More(); n++ {
		var r record
		switch err := lines.Decode(&r); {
		case err != nil:
			return fmt.Errorf("%s:%d: %w", path, n, err)
		case r.Version > resultsVersion:
			return fmt.Errorf("%s:%d: version %d is newer than this program", path, n, r.Version)
		case r.Version < 1 || r.Result == nil || r.Job == nil || len(r.Peers) != len(r.Job.Peers):
			return fmt.Errorf("%s:%d: not a line from lab bench --results", path, n)
		}
		use(r.Result)
	}
	return nil
}
