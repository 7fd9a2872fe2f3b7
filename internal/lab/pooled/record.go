package pooled

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"hopscope/internal/base/parallel"
)

// firstSurveyThrow is past those of any floor, so the miss that gets a case measured does not count against it.
const firstSurveyThrow = 101

// record measures floors, and saves them.
func (s *suite) record(surveys int, names []string, raise bool) error {
	total := floor{throws: surveys}
	for i := range surveys {
		r, err := s.play(whole, firstSurveyThrow+i)
		if err != nil {
			return err
		}
		flawed := r.flawed()
		total.flaws.add(sum(flawed))
		names = slices.AppendSeq(names, maps.Keys(flawed))
		fmt.Fprintf(s.out, "throw %d: %v\n", firstSurveyThrow+i, sum(flawed))
	}
	if surveys > 0 && testFlag("run") == "" && testFlag("skip") == "" {
		s.floors.setTotal(total, raise)
	}
	slices.Sort(names)
	names = slices.Compact(names)
	measured, errs := make([]floor, len(names)), make([]error, len(names))
	parallel.Each(len(names), len(names), func(_, i int) { measured[i], errs[i] = s.measure(names[i]) })
	for i, name := range names {
		if errs[i] != nil {
			errs[i] = fmt.Errorf("%s: %w", name, errs[i])
			continue
		}
		fmt.Fprintf(s.out, "%s: %v in %d throws\n", name, measured[i].flaws, measured[i].throws)
		s.floors.set(name, measured[i], raise)
	}
	return errors.Join(append(errs, os.WriteFile(floorsFile, []byte(s.floors.String()), 0o600))...)
}

func (s *suite) measure(name string) (f floor, err error) {
	for err == nil && f.throws < mostThrows && (f.throws == 0 || f.limit(missed) > f.throws) {
		err = s.throw(name, &f, leastThrows)
	}
	return f, err
}

// set replaces a case's floor. To raise it needs no kind to be worse, and one to be so much better that it is not luck.
func (fs floors) set(name string, now floor, raise bool) {
	old := fs.of(name)
	risen := false
	for k := range kinds {
		// A floor of more throws is compared by its rate.
		was := old.flaws[k] * now.throws / old.throws
		if raise && now.flaws[k] > was {
			return
		}
		risen = risen || fisher(was, now.flaws[k], now.throws) < riseChance
	}
	switch {
	case raise && !risen:
	case now.flaws == flaws{}:
		delete(fs, name)
	default:
		fs[name] = now
	}
}

// setTotal replaces the floor of all cases together. When raising, each kind keeps the better of its two rates.
func (fs floors) setTotal(now floor, raise bool) {
	old := fs.of(whole)
	for k := range kinds {
		if raise {
			now.flaws[k] = min(now.flaws[k], old.flaws[k]*now.throws/old.throws)
		}
	}
	if !raise || now.throws >= old.throws {
		fs[whole] = now
	}
}
