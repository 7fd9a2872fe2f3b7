package report

import "testing"

func TestAnIDIsFoundWithItsGeneration(t *testing.T) {
	for text, want := range map[string]string{"v-7": "v-7", "see v-7.": "v-7", "v-7.1": "v-7.1", "(v-2.1.1).": "v-2.1.1"} {
		if got := IncidentID.FindString(text); got != want {
			t.Errorf("in %q, found %q", text, got)
		}
	}
}
