package solve

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
)

// A snapshot does not tell an empty list from none, so nothing else may.
func TestATrialWithNoRivalsLeftIsRestoredAsItWas(t *testing.T) {
	s, restored := New(Defaults()), New(Defaults())
	s.Trials = []*trial{{ID: 1}}
	(&view{trial: s.Trials[0]}).track(nil)
	var file bytes.Buffer
	if err := errors.Join(s.Snapshot()(&file), restored.Restore(&file)); err != nil {
		t.Fatal(err)
	}
	if got, want := restored.Trials[0].Open, s.Trials[0].Open; !reflect.DeepEqual(got, want) {
		t.Errorf("got %#v, want %#v", got, want)
	}
}
