package bench

import (
	"reflect"
	"strings"
	"testing"
)

func TestResultsOfThisVersionAreReadBack(t *testing.T) {
	var file strings.Builder
	written := &Result{Job: &Job{Command: "hopscope lab bench", Runs: 4}, N: 3}
	if err := written.Write(&file); err != nil {
		t.Fatal(err)
	}
	read, err := Load(saveAs(t, file.String()))
	if err != nil || !reflect.DeepEqual(read, []*Result{written}) {
		t.Errorf("%s gave %+v, %v", &file, read, err)
	}
}
