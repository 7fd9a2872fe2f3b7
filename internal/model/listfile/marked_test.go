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

func TestNoDoNotProbeRowIsDroppedForItsTicket(t *testing.T) {
	for i, text := range []string{
		"| ticket | prefix |\n| --- | --- |\n| #INC4411 | 192.0.2.0/24 |\n",
		"| # | prefix |\n|---|---|\n| # 4411 | 192.0.2.0/24 |\n",
		"#,prefix\n#INC4411,192.0.2.0/24\n",
		"#\tprefix\n#1\t192.0.2.0/24\n",
		"\"#\",\"prefix\"\n\"#1\",\"192.0.2.0/24\"\n",
		"# ticket,prefix\n#INC4411,192.0.2.0/24\n",
		",ticket,prefix\n,#INC4411,192.0.2.0/24\n",
		// The rest have no header that names the address.
		"#INC4411,192.0.2.0/24\n",
		"#INC4411 192.0.2.0/24 # not 10.0.0.0/8\n",
		"#abuse desk;Example;192.0.2.0/24\n",
		"Ticket,Netz\n#INC4411,192.0.2.0/24\n",
		"#,prefix\n# asked by mail\n#INC4411,192.0.2.0/24\n",
	} {
		const refusal = "this line may be an entry or a comment"
		if got := reader(Forbidden)(text); !strings.Contains(got, refusal) {
			t.Errorf("%q: %s", text, got)
		}
		if got := reader(StoredForbidden)(text); got != "[192.0.2.0/24]" {
			t.Errorf("%q, stored: %s", text, got)
		}
		if got := reader(Targets)(text); i < 7 && !strings.Contains(got, refusal) {
			t.Errorf("%q, as targets: %s", text, got)
		}
	}
	for _, text := range []string{"| prefix | why |\n|---|---|\n| #10.0.0.0/8 | gone |\n", "#2024-01-31 10.0.0.0/8 is gone\n", "# INC4411,10.0.0.0/8\n", "#old, see 10.0.0.0/8\n"} {
		if got := reader(Forbidden)(text); got != "[]" {
			t.Errorf("%q: %s", text, got)
		}
	}
}
