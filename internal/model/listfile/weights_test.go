package listfile

import (
	"strings"
	"testing"
)

func TestWeightsThatCannotBeAddedUpAreRefusedUnlessStored(t *testing.T) {
	const text = "192.0.2.0/24 1e308\n198.51.100.0/24 1e308\n"
	if _, err := Targets("f", strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), `f:1: weight "1e308" is too large`) {
		t.Errorf("a new list: %v", err)
	}
	if stored, err := StoredTargets("f", strings.NewReader(text)); err != nil || len(stored) != 2 || stored[0].Weight != 1e308 {
		t.Errorf("a stored list: %v, %v", stored, err)
	}
}
