package pooled

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
)

// unluckyFile lists the cases that miss on the usual dice, and were found to be no worse on others.
// Any other miss fails, as with a pinned seed, so a bug that spoils one case only some of the time is still seen.
const unluckyFile = "testdata/unlucky.tsv"

// unlucky holds each such case's flaws, in words.
type unlucky map[string]string

func readUnlucky(path string) (unlucky, error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	u := unlucky{}
	for line := range strings.Lines(string(text)) {
		name, flaws, _ := strings.Cut(strings.TrimSpace(line), "\t")
		u[name] = flaws
	}
	return u, nil
}

func (u unlucky) String() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(u)) {
		fmt.Fprintf(&text, "%s\t%s\n", name, u[name])
	}
	return text.String()
}

// check fails each case of a first play that has missed in a way that is not listed.
func (u unlucky) check(first *report) (err error) {
	flawed := first.flawed()
	for _, name := range slices.Sorted(maps.Keys(flawed)) {
		if f := flawed[name]; f[missed] > 0 && u[name] != f.String() {
			const advice = "it is no worse on other dice; if your change deals the luck again, run with -accept"
			err = errors.Join(err, fmt.Errorf("--- FAIL: %s\n%s    %s", name, first.tests[name].output, advice))
		}
	}
	return err
}

// accept brings the list up to date for the cases of a first play.
func (u unlucky) accept(first *report) {
	for name := range first.tests {
		delete(u, name)
	}
	for name, f := range first.flawed() {
		if f[missed] > 0 {
			u[name] = f.String()
		}
	}
}

// hold follows a judgement that has passed.
func hold(first *report, accept bool) error {
	u, err := readUnlucky(unluckyFile)
	if err != nil {
		return err
	}
	if !accept {
		return u.check(first)
	}
	u.accept(first)
	return os.WriteFile(unluckyFile, []byte(u.String()), 0o600)
}
