package listfile

import (
	"strings"
	"testing"
)

func TestARowThatStartsWithATicketIsNotTakenForAComment(t *testing.T) {
	for _, text := range []string{
		"ticket,prefix\n#INC4411,192.0.2.0/24\n",
		"ticket;prefix\n #CHG-7;192.0.2.0/24\n",
		"channel\tprefix\n#noc\t192.0.2.0/24\n",
		"ticket    prefix\n#INC4411  192.0.2.0/24\n",
	} {
		for _, read := range []func(string) string{reader(Forbidden), reader(Targets)} {
			if got := read(text); !strings.HasPrefix(got, "f:2: this line may be an entry or a comment") {
				t.Errorf("%q: %s", text, got)
			}
		}
	}
	for _, text := range []string{"prefix,note\n#was 10.0.0.0/8,gone\n192.0.2.0/24,kept\n", "#was 10.0.0.0/8\n192.0.2.0/24\n"} {
		if got := reader(Forbidden)(text); got != "[192.0.2.0/24]" {
			t.Errorf("%q: %s", text, got)
		}
	}
}

func TestAnASNumberWithAThousandsCommaIsNotCut(t *testing.T) {
	for _, text := range []string{
		"Name,Address,Subnet,ASN\nExample,192.0.2.0,255.255.255.0,\"64,500\"\n",
		"address;length;asn\n192.0.2.0;24;4,200,000,001\n",
		"192.0.2.0,24,\"64,500\"\n",
		"192.0.2.0\t255.255.255.0\t64,500\n",
		"192.0.2.0\t24\t64,500\tExample\n",
		"address\tlength\tasn\n192.0.2.0\t24\t64,500\n",
	} {
		if got := networks(text); !strings.Contains(got, "holds a comma") {
			t.Errorf("%q: %s", text, got)
		}
	}
	if got := networks("192.0.2.0\t24\t701,702\n"); got != "[{192.0.2.0/24 701 }]" {
		t.Error(got)
	}
}
