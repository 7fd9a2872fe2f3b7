package listfile

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
)

func TestNotesAndCommentsForbidNothingMore(t *testing.T) {
	for text, want := range map[string]string{
		"203.0.113.0/24 asked on 12.03.2026":                      "[203.0.113.0/24]",
		"203.0.113.7,asked on 12.03.26 at 10:00:00, 2026-03-12":   "[203.0.113.7/32]",
		"203.0.113.0/24 - ticket 123, their desk answers 24/7":    "[203.0.113.0/24]",
		"203.0.113.7 - asked by phone (ticket 4711)":              "[203.0.113.7/32]",
		"24x7 NOC opt-outs\n203.0.113.0/24 24/7 NOC, 3/1 opt-out": "[203.0.113.0/24]",
		"203.0.113.0/24 - 12.03.2026":                             "[203.0.113.0/24]",
		"::ffff:0:0/96 IPv4-mapped\n::ffff:192.0.2.0/120\n::1":    "[192.0.2.0/24 ::1/128]",
		"192.0.2.7, 203.0.113.9":                                  "[192.0.2.7/32 203.0.113.9/32]",
		"203.0.113.0/24, and also (198.51.100.0/24)":              "[203.0.113.0/24 198.51.100.0/24]",
		"Block list\nprefix,reason\n203.0.113.0/24,by phone":      "[203.0.113.0/24]",
		"2027-01-05 export\n;203.0.113.0/24;first cell empty":     "[203.0.113.0/24]",
		"; Drop list 2027/01/05\n; https://example.net/drop.txt\n; Expires: Tue, 05 Jan 2027 11:00:00 GMT\n" +
			"203.0.113.0/24 ; REF1001\n198.51.100.0/24 ; REF1002\n; EOF": "[203.0.113.0/24 198.51.100.0/24]",
	} {
		if got := forbidden(text); got != want {
			t.Errorf("%q: %s", text, got)
		}
	}
}

func TestALineThatMaySayMoreIsRefusedOrElseReadWhole(t *testing.T) {
	// Each line is meant to cover this address.
	const v4, v6 = "203.0.113.200", "2001:db8::200"
	for line, meant := range map[string]string{
		"203.0.113.0\t203.0.113.255\tA lab": v4, "203.0.113.0,NL,203.0.113.255": v4, "203.0.113.10 203.0.113.250": v4,
		"202.0.0.0 203.255.255.255": v4, "198.51.100.7 to 203.0.113.201": v4, "203.0.113.1 – 203.0.113.254": v4,
		"203.0.113.1-203.0.113.254": v4, "203.0.113.1..203.0.113.254": v4, "203.0.113.1-254": v4, "203.0.110.0/24 to 203.0.115.0/24": v4,
		"203.0.113.0 255.255.255.0": v4, "203.0.113.0 netmask 0xffffff00": v4, "203.0.113.0 0.0.0.255": v4,
		"203.0.113.0,mask 24": v4, "203.0.113.0 /24": v4, "203.0.113.0|256|20270105": v4,
		"203.0.113.*": v4, "203.0.x.x": v4, "203.0/16": v4, "203.0.113/24": v4, "203/8": v4, "203.0.113.": v4,
		"192.0.2.0/24 203/8": v4, "192.0.2.0/24 and 203.0/16": v4, "Theirs: 203.0.113.*": v4,
		"2001:db8:: 2001:db8::ffff": v6, "2001:db8/32": v6, "2001:db8:*": v6, "2001:db8:: ffff:ffff::": v6,
		"3405803776": "", "AS64500": "", "*.example.net": "", "203.0.113.0/255.255.255.0": "", "203.0.113": "",
		"2001:db8::1-ff": "", "2001:db8::1000-2000": "", "203.0.110.0-113.255": "", "203.0.0.0,16.0": v4, "8/5": "",
		"203.0.113.1-.250": "", "203.0.110.0/24 up to 203.0.115.0/24": v4, "203.0.0.0,16.00": v4,
	} {
		for text, at := range map[string]string{line + "\n198.18.0.1": "f:1: ", "A title\n" + line + "\n198.18.0.1": "f:2: ", "198.18.0.1\n" + line: "f:2: "} {
			if got := forbidden(text); !strings.HasPrefix(got, at) {
				t.Errorf("%q: %s", text, got)
			}
			stored, err := StoredForbidden("f", strings.NewReader(text))
			for _, addr := range strings.Fields(meant + " 198.18.0.1") {
				if err != nil || !slices.ContainsFunc(stored, func(p netip.Prefix) bool { return p.Contains(netip.MustParseAddr(addr)) }) {
					t.Errorf("stored %q: %v, %v", text, stored, err)
				}
			}
		}
	}
}

func TestAListTooLongForEveryAgentIsRefusedUnlessStored(t *testing.T) {
	text := strings.Repeat("192.0.2.0/24,198.51.100.0/24\n", maxForbidden/2+1)
	if got := forbidden(text); !strings.HasPrefix(got, "f:125001: a do-not-probe list holds at most 250000") {
		t.Errorf("%.80s", got)
	}
	if stored, _ := StoredForbidden("f", strings.NewReader(text)); len(stored) != maxForbidden+2 {
		t.Errorf("%d are kept", len(stored))
	}
}

func TestATableOfRangesIsRefused(t *testing.T) {
	if got := forbidden("prefix,start,end\n198.19.0.0/24,2027-01-05,2027-02-05"); got != "[198.19.0.0/24]" {
		t.Error(got)
	}
	for _, text := range []string{"start,end\n198.19.0.0/24,198.19.9.0/24", "first ip;last ip\n198.19.0.7;203.0.113.9", "start,count\n198.19.0.64,1024"} {
		if got := forbidden(text); !strings.HasPrefix(got, "f:") {
			t.Errorf("%q: %s", text, got)
		}
	}
}

func TestATableOfDatesIsNoTableOfRanges(t *testing.T) {
	for _, text := range []string{
		"ip,start,end\n198.19.0.0/24,2026-01-01,2027-01-01", "IP,From,To,Reason\n198.19.0.0/24,2026-01-01,2027-01-01,abuse",
		"ip first last\n198.19.0.0/24 1767225600 1798761600", "ip,from,country\n198.19.0.0/24,NOC,NL",
	} {
		if got := forbidden(text); got != "[198.19.0.0/24]" {
			t.Errorf("%q: %s", text, got)
		}
	}
}

func TestAStoredTableOfRangesIsReadWhole(t *testing.T) {
	const ends, noted = "\n198.19.0.0/24,198.19.9.0/24", "\n198.19.0.0/24 198.19.9.0/24 asked by their NOC"
	for _, text := range []string{
		"start,end" + ends, "# start,end" + ends, "network_start,network_end" + ends,
		"start ip  end ip\n198.19.0.0/24 198.19.9.0/24", "start,count\n198.19.0.64,2000",
		"start,end" + ends + " abuse", "start,end\n198.19.0.0/24,,198.19.9.0/24", "# start,end (inclusive)" + ends,
		"start,count\n198.19.0.64,2000 addresses", "start,size\n198.19.0.64,2k", "start ip  count\n198.19.0.64 2000 their NOC",
		"first ip  last ip" + noted, "start ip  end ip  note" + noted, "ip start  ip end" + noted,
		"# start ip  end ip" + noted, "# from to reason" + noted,
	} {
		stored, err := StoredForbidden("f", strings.NewReader(text))
		holds := func(addr string) bool {
			return slices.ContainsFunc(stored, func(p netip.Prefix) bool { return p.Contains(netip.MustParseAddr(addr)) })
		}
		if err != nil || !holds("198.19.5.1") || holds("198.19.10.1") || !strings.HasPrefix(forbidden(text), "f:") {
			t.Errorf("%q: stored as %v, %v; given anew, %s", text, stored, err, forbidden(text))
		}
	}
}

func TestAPlainCommentIsNoHeaderOfRanges(t *testing.T) {
	for _, comment := range []string{"# From Tom", "# from last audit", "# from today on", "# first country"} {
		for line, want := range map[string]string{
			"198.19.0.0/24 20260101":      "[198.19.0.0/24]",
			"198.19.0.0/24 198.19.9.0/24": "[198.19.0.0/24 198.19.9.0/24]",
		} {
			text := comment + "\n" + line
			stored, err := StoredForbidden("f", strings.NewReader(text))
			if err != nil || fmt.Sprint(stored) != want || forbidden(text) != want {
				t.Errorf("%q: stored as %v, %v; given anew, %s", text, stored, err, forbidden(text))
			}
		}
	}
}
