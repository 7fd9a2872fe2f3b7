package listfile

import (
	"strings"
	"testing"
)

func TestARowWithNoOriginIsPassedOverWhereEveryRowHasALength(t *testing.T) {
	for _, text := range []string{
		"10.0.0.0\t24\t64500\n10.1.0.0\t24\t\n",
		"10.1.0.0\t24\t\n10.0.0.0\t24\t64500\n",
		"10.0.0.0,24,64500\n2001:db8::,32,\n",
		"10.0.0.0 24 64500\n10.1.0.0 24\n",
	} {
		for _, read := range []func(string) string{networks, reader(StoredNetworks)} {
			if got := read(text); got != "[{10.0.0.0/24 64500 }]" {
				t.Errorf("%q: %s", text, got)
			}
		}
	}
	for _, text := range []string{
		"10.1.0.0 24",
		"10.1.0.0 24\n10.2.0.0 64500",
		"10.1.0.0 24\n10.0.0.0 24 64500\n10.2.0.9 64500",
		"10.1.0.9 24\n10.0.0.0 24 64500",
	} {
		if got := networks(text); !strings.HasPrefix(got, "f:1: 24 may be the length") {
			t.Errorf("%q: %s", text, got)
		}
		if got := reader(StoredNetworks)(text); !strings.Contains(got, "/32 24 }") {
			t.Errorf("stored %q: %s", text, got)
		}
	}
}
