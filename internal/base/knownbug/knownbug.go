// Package knownbug marks a test as expected to fail. docs/known-issues.md lists each such test.
//
// The test fails as usual if its set-up does, and passes what went wrong, or nil, to one of these.
package knownbug

import "testing"

// Shows passes while the bug shows, and fails once it is gone.
func Shows(t testing.TB, wrong error) {
	t.Helper()
	if wrong == nil {
		t.Error("this known bug is gone: make this a plain test, and take it out of docs/known-issues.md")
		return
	}
	t.Log("expected failure:", wrong)
}

// MayShow is for a bug that shows only in some runs. It says which this was, and passes either way.
func MayShow(t testing.TB, wrong error) {
	t.Helper()
	if wrong == nil {
		t.Log("this known bug did not show in this run")
		return
	}
	Shows(t, wrong)
}
