package pooled

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"hopscope/internal/base/parallel"
)

// A suite is one package's tests.
type suite struct {
	player
	floors  floors
	out     io.Writer
	verbose bool
	// first is the play on the usual dice, once it is judged.
	first *report
}

// judge plays every case on the usual dice, and those with flaws on further ones.
func (s *suite) judge() error {
	first, err := s.play(whole, 0)
	if err != nil {
		return err
	}
	s.first = first
	if s.verbose {
		fmt.Fprint(s.out, strings.NewReplacer("--- FAIL", "--- MISS", "\nFAIL\n", "\n", "\nPASS\n", "\n").Replace(first.text))
	}
	flawed := first.flawed()
	names := slices.Sorted(maps.Keys(flawed))
	err = s.judgeTotal(flawed)
	if err != nil {
		for _, name := range names {
			fmt.Fprintf(s.out, "--- MISS: %s\n%s", name, first.tests[name].output)
		}
		return err
	}
	tallies, errs := make([]floor, len(names)), make([]error, len(names))
	repeats := make([]error, len(names))
	var repeating sync.WaitGroup
	for i, name := range names {
		repeating.Go(func() { repeats[i] = s.repeat(name, flawed[name]) })
	}
	parallel.Each(len(names), len(names), func(_, i int) { tallies[i], errs[i] = s.retry(names[i], flawed[names[i]]) })
	repeating.Wait()
	for i, name := range names {
		f := s.floors.of(name)
		fmt.Fprintf(s.out, "%s: first %v; then %v in %d throws; its floor is %v in %d\n", name, flawed[name], tallies[i].flaws, tallies[i].throws, f.flaws, f.throws)
		errs[i] = errors.Join(errs[i], repeats[i])
		if errs[i] != nil {
			errs[i] = fmt.Errorf("--- FAIL: %s\n%s    %w", name, first.tests[name].output, errs[i])
		}
	}
	return errors.Join(errs...)
}

// judgeTotal catches a change that makes many cases a little worse.
func (s *suite) judgeTotal(flawed map[string]flaws) (err error) {
	total, f := sum(flawed), s.floors.of(whole)
	for _, k := range []kind{missed, blamed, cleared} {
		limit := f.totalLimit(k)
		fmt.Fprintf(s.out, "%d %s on the usual dice; %d would fail\n", total[k], kindNames[k], limit)
		if total[k] >= limit {
			err = errors.Join(err, fmt.Errorf("--- FAIL: %d %s in all, where the floor is %d in %d throws", total[k], kindNames[k], f.flaws[k], f.throws))
		}
	}
	return err
}

func sum(flawed map[string]flaws) (total flaws) {
	for _, f := range flawed {
		total.add(f)
	}
	return total
}

// repeat plays a miss again on the usual dice. One that does not come again was no luck of theirs, and would pass on all the rest.
func (s *suite) repeat(name string, first flaws) error {
	if first[missed] == 0 {
		return nil
	}
	r, err := s.play(name, 0)
	if err != nil {
		return err
	}
	if r.of(name)[missed] == 0 {
		return errors.New("it passes alone on the usual dice, so it depends on timing or on another test")
	}
	return nil
}

// retry plays a case on further dice until the rest of them could not change its outcome.
func (s *suite) retry(name string, first flaws) (tally floor, err error) {
	f := s.floors.of(name)
	if first[broke] > 0 && f.flaws[broke] == 0 {
		return tally, errors.New("this must hold on any dice")
	}
	for {
		more := 0
		for k := range kinds {
			if first[k] == 0 && (tally.flaws[k] == 0 || k == gone) {
				continue
			}
			short := f.limit(k) - tally.flaws[k]
			if short <= 0 {
				return tally, worse(k, tally, f)
			}
			// So many clean throws would acquit it.
			more = max(more, f.throws-tally.throws-short+1)
		}
		// Even a case that its floor excuses is played once more, to see that it has dice.
		if more == 0 && tally.throws > 0 {
			return tally, nil
		}
		err = s.throw(name, &tally, max(more, 1))
		if err != nil {
			return tally, err
		}
	}
}

func worse(k kind, tally, f floor) error {
	if k == gone {
		return fmt.Errorf("this known bug is gone on %d further dice: make this a plain test, and take it out of the known issues", tally.throws)
	}
	return fmt.Errorf("%d %s on further dice, from -dice 1 to %d, where the floor is %d in %d", tally.flaws[k], kindNames[k], tally.throws, f.flaws[k], f.throws)
}

// throw adds a case's next few throws to its tally.
func (s *suite) throw(name string, tally *floor, count int) error {
	reports, errs := make([]*report, count), make([]error, count)
	parallel.Each(count, count, func(_, i int) { reports[i], errs[i] = s.play(name, tally.throws+1+i) })
	for i, r := range reports {
		if errs[i] != nil {
			return errs[i]
		}
		if !r.usedDice {
			return errors.New("it throws no dice, so luck is no excuse")
		}
		tally.throws++
		tally.flaws.add(r.of(name))
	}
	return nil
}
