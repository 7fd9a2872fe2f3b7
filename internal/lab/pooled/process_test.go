package pooled

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestARealPackageIsJudged(t *testing.T) {
	program := filepath.Join(t.TempDir(), "sample.test")
	output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-o", program, "./testdata/sample").CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	for name, failure := range map[string]string{
		"Unlucky":                          "run with -accept",
		"BugHides":                         "",
		"UnluckyBesideAKnownContradiction": "run with -accept",
		"Always":                           "misses on further dice",
		"ParentOfAnUnluckyOne":             "misses on further dice",
		"SkipsFurtherDice":                 "misses on further dice",
		"InCompany":                        "passes alone on the usual dice",
		"NoDice":                           "throws no dice",
		"Promise":                          "must hold on any dice",
		"PromiseBelowAMiss":                "broken promises on further dice",
		"PromiseAboveAMiss":                "broken promises on further dice",
		"PanicAfterAMiss":                  "panic: on further dice",
		"Exit":                             "did not end",
		"BugIsGone":                        "gone on 10 further dice",
	} {
		output, err := exec.CommandContext(t.Context(), program, "-test.run=^Test"+name+"$").CombinedOutput()
		if (err != nil) != (failure != "") || !strings.Contains(string(output), failure) {
			t.Errorf("%s: %v:\n%s", name, err, output)
		}
	}
}
