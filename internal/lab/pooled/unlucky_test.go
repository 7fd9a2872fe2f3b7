package pooled

import (
	"os"
	"testing"
)

func TestANewMissOnTheUsualDiceFailsUntilItIsAccepted(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.Mkdir("testdata", 0o700); err != nil {
		t.Fatal(err)
	}
	for i, step := range []struct {
		says           string
		accept, passes bool
	}{
		{"", false, true},
		{"late", false, false},
		{"late", true, true},
		{"late", false, true},
		{FalseBlame, false, false},
		{"", true, true},
		{"late", false, false},
	} {
		first, _ := (&cases{says: map[string]func(int) string{"a/case": until(0, step.says)}}).play(whole, 0)
		if err := hold(first, step.accept); (err == nil) != step.passes {
			t.Errorf("step %d: %v", i, err)
		}
	}
}
