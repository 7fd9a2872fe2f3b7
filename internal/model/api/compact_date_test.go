package api

import (
	"testing"
	"time"
)

func TestADateWithoutDashesIsNotIn1970(t *testing.T) {
	for text, want := range map[string]string{"20270101": "2027-01-01", "1798761600": "2027-01-01", "0": "1970-01-01", "2027": "", "202701": "", "20271301": "", "01012027": ""} {
		got, err := ParseTime(text, 0)
		if (err != nil) != (want == "") || err == nil && got.Std().UTC().Format(time.DateOnly) != want {
			t.Errorf("%s gives %v, %v", text, got.Std(), err)
		}
	}
}
