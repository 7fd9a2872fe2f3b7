package listfile

import (
	"errors"
	"fmt"
	"testing"

	"hopscope/internal/base/knownbug"
)

func TestKnownAHeaderIsMissedAboveACommentOrWithAJoiningWord(t *testing.T) {
	var wrong error
	for _, text := range []string{
		"# prefix,rank,asn\n# exported today\n10.0.0.0/8,5,64500",
		"Prefix      Seen by   ASN\n10.0.0.0/8  312       64500",
	} {
		if got := networks(text); got != "[{10.0.0.0/8 64500 }]" {
			wrong = errors.Join(wrong, fmt.Errorf("%q: %s", text, got))
		}
	}
	knownbug.Shows(t, wrong)
}

func TestProseAmongTheFirstCommentsIsNoHeader(t *testing.T) {
	if got := targets("# Top prefixes, Frankfurt, ranked by traffic\n# exported today\n10.1.0.0/24,900"); got != "[{10.1.0.0/24 invalid IP 900}]" {
		t.Error(got)
	}
	if got := networks("# cut from: prefix,peers,asn\n# kept: first and last\n10.0.0.0/8,64500"); got != "[{10.0.0.0/8 64500 }]" {
		t.Error(got)
	}
}
