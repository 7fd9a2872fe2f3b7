package listfile

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"hopscope/internal/model/plan"
)

func reader[T any](read func(string, io.Reader) ([]T, error)) func(string) string {
	return func(text string) string {
		list, err := read("f", strings.NewReader(text))
		if err != nil {
			return err.Error()
		}
		if _, mayHaveSites := any(list).([]plan.Target); mayHaveSites {
			return strings.ReplaceAll(fmt.Sprint(list), " }", "}")
		}
		return fmt.Sprint(list)
	}
}

var targets, networks, aliases, forbidden = reader(Targets), reader(Networks), reader(Aliases), reader(Forbidden)

func TestTargetsReadTheSameHoweverSaved(t *testing.T) {
	const want = "[{10.1.2.0/24 invalid IP 2.5} {2001:db8::1/128 2001:db8::1 1}]"
	for _, text := range []string{
		"10.1.2.0/24 2.5\n2001:db8::1\n",
		"\ufeff10.1.2.0/24 2.5\r\n2001:db8::1",
		"# watched\n\n  10.1.2.0/24\t2.5  # shop\n2001:db8::1#dns\n",
		"prefix,weight\n10.1.2.0/24,2.5\n,\n2001:db8::1,\n",
		"Our targets, exported 05.01.2027 12:30:05\n\nPrefix;Weight\n10.1.2.0/24;2,5\n2001:db8::1;\n",
		`"prefix","weight"` + "\n" + `"10.1.2.0/24", "2,5"` + "\n" + `"2001:db8::1",""`,
		"10.1.2.0/24\u00a02.5\n10.1.2.0/24 2.5\n2001:DB8::1\n",
		"weight,prefix\n2.5,10.1.2.0/24\n,2001:db8::1\n",
	} {
		if got := targets(text); got != want {
			t.Errorf("%q: %s", text, got)
		}
	}
}

func TestLists(t *testing.T) {
	for _, c := range []struct {
		read       func(string) string
		text, want string
	}{
		{targets, "", "[]"},
		{targets, "prefix,weight\n", "[]"},
		{targets, "10.1.2.9/24\n10.1.3.0/24 10.1.3.7 0", "[{10.1.2.0/24 10.1.2.9 1} {10.1.3.0/24 10.1.3.7 0}]"},
		{networks, "10.0.0.0/8 AS64500 Big Net, Inc.\n10.1.0.0/16,64501\n", "[{10.0.0.0/8 64500 Big Net, Inc.} {10.1.0.0/16 64501 }]"},
		{networks, "prefix;asn;name\n10.0.0.0/8;as 64500;\"A \"\"B\"\"; C\"", `[{10.0.0.0/8 64500 A "B"; C}]`},
		{networks, "10.0.0.0/8,64500,Big Net, Inc.", "[{10.0.0.0/8 64500 Big Net, Inc.}]"},
		{networks, "10.0.0.0/8 64500 O'Hare # note", "[{10.0.0.0/8 64500 O'Hare}]"},
		{networks, "10.0.0.0\t8\t64500_64501\n2001:db8::\t32\t7,8\n", "[{10.0.0.0/8 64500 } {2001:db8::/32 7 }]"},
		{networks, "name,asn,note,prefix\rBig Net,64500,x,10.0.0.0/8\r", "[{10.0.0.0/8 64500 Big Net}]"},
		{networks, "10.0.0.1 174 Example", "[{10.0.0.1/32 174 Example}]"},
		{aliases, "10.0.0.1, 10.0.0.2\n10.0.1.1 ::ffff:10.0.1.2", "[[10.0.0.1 10.0.0.2] [10.0.1.1 10.0.1.2]]"},
		{forbidden, "10.0.0.9/8 asked us to stop\n10.9.9.9,2001:db8::/32", "[10.0.0.0/8 10.9.9.9/32 2001:db8::/32]"},
	} {
		if got := c.read(c.text); got != c.want {
			t.Errorf("%q: %s", c.text, got)
		}
	}
}

func TestErrorsNameTheLineAndCause(t *testing.T) {
	for _, c := range []struct {
		read       func(string) string
		text, want string
	}{
		{targets, "10.1.2.300\n10.1.2.1", `f:1: "10.1.2.300" is not an address`},
		{targets, "shop.example\n10.1.2.1", `f:1: "shop.example" is not an address`},
		{targets, "hello\n", `f:1: "hello" is not an address`},
		{targets, "10.1.2.1\n\nprefix", `f:3: "prefix" is not an address`},
		{targets, "10.1.2.1;1,234", `f:1: weight "1,234" is ambiguous; write 1234 or 1.234`},
		{targets, "10.1.2.1,2,5", `f:1: "5" follows the weight`},
		{targets, "10.1.2.1,#N/A", "f:1: #N/A is a spreadsheet's error"},
		{targets, "10.1.2.1 NaN", `f:1: weight "NaN"`},
		{targets, "10.1.2.1 10.1.2.2", "f:1: 10.1.2.2 is not in"},
		{targets, "10.1.2.1 1\n10.1.2.1 2", "f:2: 10.1.2.1/32 has another weight or address on line 1"},
		{targets, "10.1.2.1\n" + strings.Repeat("1", 1<<20), "f:2: the line is over"},
		{targets, "1\x000\x00", "f:1: this is not text"},
		{networks, "10.0.0.0/8", "f:1: 10.0.0.0/8 has no AS number"},
		{networks, "10.0.0.0/8;64.500", `f:1: "64.500" is not an AS number`},
		{networks, "10.0.0.0/8;64,500", `f:1: AS number "64,500" holds a comma`},
		{networks, "10.0.0.0/8 4294967296", `f:1: "4294967296" is not an AS number`},
		{networks, `10.0.0.0/8 1 "Big`, "f:1: a quote is not closed"},
		{aliases, "10.0.0.1 10.0.0.2\n10.0.0.2 10.0.0.3", "f:2: 10.0.0.2 is also on line 1"},
		{forbidden, "10.0.0.1 - 10.0.0.9", `f:1: "10.0.0.9" may make 10.0.0.1 stand for more`},
		{forbidden, "10.0.0.0 8", `f:1: "8" may make 10.0.0.0 stand for more; write 10.0.0.0/8`},
	} {
		if got := c.read(c.text); !strings.HasPrefix(got, c.want) {
			t.Errorf("%.40q: %s", c.text, got)
		}
	}
}

func TestALineInsideARangeWinsItsAddresses(t *testing.T) {
	const parent, child = "10.0.0.0 10.2.255.255 1\n", "10.2.0.0 10.2.255.255 2\n"
	for _, text := range []string{parent + child, child + parent, parent + child + parent + "10.2.0.0/16 3"} {
		if got := reader(Networks)(text); !strings.Contains(got, "{10.2.0.0/16 2 }") || strings.Count(got, "{") != 2 {
			t.Errorf("%q: %s", text, got)
		}
	}
}

func TestANumberedNameHidesNoWeight(t *testing.T) {
	if got := reader(Targets)("prefix,name,weight\n10.0.0.0/24,PoP #1,500 #2\n10.1.0.0/24,old # gone,7"); got != "[{10.0.0.0/24 invalid IP 500} {10.1.0.0/24 invalid IP 1}]" {
		t.Error(got)
	}
}
