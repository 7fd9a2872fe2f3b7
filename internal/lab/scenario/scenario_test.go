package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

const small = `{"duration_s": 60,
 "routers": [{"id": "r1", "asn": 64500, "reply_addr": null},
  {"id": "2", "asn": 64501, "transit": false}],
 "links": [{"id": "l1", "a": "r1", "b": "2",
   "a_addr": "100.64.0.0", "b_addr": "100.64.0.1",
   "cost_ba": 3}],
 "sites": [{"id": "ams", "router": "r1", "gateway": "198.18.0.254", "agents": ["198.18.0.1"]}],
 "prefixes": [{"prefix": "10.1.2.0/24", "router": "2"}],
 "events": [{"at_s": 20, "kind": "link_loss",
   "link": "l1", "from": "r1", "loss": 0.03}]}
`

const smallYAML = `duration_s: 60
routers:
  - &base {id: r1, asn: 64500}
  - <<: *base
    id: 2
    asn: 64501
    transit: false
links:
  - {id: l1, a: r1, b: 2, a_addr: 100.64.0.0, b_addr: 100.64.0.1, cost_ba: 3}
sites:
  - {id: ams, router: r1, gateway: 198.18.0.254, agents: [198.18.0.1]}
prefixes:
  - {prefix: 10.1.2.0/24, router: 2}
events:
  - at_s: 20
    kind: link_loss
    link: l1
    from: r1
    loss: 3e-2
`

func mustParse(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := Parse("s", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestDefaults(t *testing.T) {
	s := mustParse(t, small)
	r, l, p := s.Routers[0], s.Links[0], s.Prefixes[0]
	got := fmt.Sprintln(s.ProbesPerAgentPerS, r.ICMPBurst, r.Balance, r.Transit, s.Routers[1].Transit,
		l.CostAB, l.CostBA, l.DelayMs, p.Responds, p.Weight, p.Target)
	if want := "667 50 flow true false 1 3 1 true 1 10.1.2.1\n"; got != want {
		t.Errorf("got %swant %s", got, want)
	}
}

func TestEverySpellingReadsAlike(t *testing.T) {
	want := mustParse(t, small)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(small)
	if err != nil {
		t.Fatal(err)
	}
	var written bytes.Buffer
	if err := want.Write(&written); err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"yaml": smallYAML, "utf16": utf16, "written": written.String(),
		"empty":        strings.NewReplacer("null", `"", "balance": ""`, `"at_s"`, `"prefix": "", "agent": "", "until_s": 0, "at_s"`).Replace(small),
		"numbers":      strings.NewReplacer(`"2"`, "2", "64500", "64500.0", `60,`, `60.0, "seed": 0.0,`).Replace(small),
		"windows":      "\ufeff" + strings.ReplaceAll(small, "\n", "\r\n"),
		"windows yaml": "\ufeff" + strings.ReplaceAll(smallYAML, "\n", "\r\n"),
	} {
		if got := mustParse(t, text); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, want %+v", name, got, want)
		}
	}
}

func TestErrorsNameLineAndCause(t *testing.T) {
	for _, c := range []struct{ text, old, new, want string }{
		{small, `"duration_s": 60,`, ``, "s:1: duration_s is required"},
		{small, `"id": "2"`, `"id": "r1"`, `s:3: routers[1]: id "r1" is used twice`},
		{small, `"b": "2"`, `"b": "r9"`, `s:4: links[0]: b is "r9"`},
		{small, `100.64.0.1`, `100.64.0.300`, `s:5: links: b_addr: "100.64.0.300" is not valid`},
		{small, `100.64.0.1`, `100.64.0.0`, `s:5: links[0]: b_addr is 100.64.0.0, which router "r1"`},
		{small, `"cost_ba": 3`, `"x": 1, "cost_ba": "3"`, "s:6: links: cost_ba: want a number, got string"},
		{small, `"cost_ba": 3`, `"cost_ba": 3,`, "s:6: invalid character '}'"},
		{small, `"router": "2"`, `"router": "2", "target": "2001:db8::1"`, "s:8: prefixes[0]: target is 2001:db8::1"},
		{small, `"router": "2"`, `"router": "2", "answers": ["ping"]`, "s:8: prefixes: answers: [\"ping\"] is not valid: want a list of echo"},
		{small, `"id": "2"`, `"id": "2", "reply_from": "out"`, `s:3: routers[1]: reply_from is "out"`},
		{small, `link_loss`, `flood`, `s:9: events[0]: kind is "flood"`},
		{small, `0.03`, `0.03, "dscp": 64`, "s:10: events: dscp: 64 is not valid: want a whole number from 0 to 63"},
		{small, `0.03`, `0.03, "proto": "gre"`, "s:10: events: proto: \"gre\" is not valid: want udp"},
		{small, `0.03`, `0.03, "min_bytes": -1`, "s:10: events: min_bytes: want a whole number"},
		{small, `"link_loss"`, `"link_delay", "dscp": 0`, "only link_loss takes"},
		{small, `0.03`, `3`, "s:10: events[0]: loss is 3"},
		{small, `0.03}]}`, `0.03`, "s:10: the file ends"},
		{small, `0.03}]}`, `0.03}]} {}`, "s:10: text follows"},
		{smallYAML, `from: r1`, `from: r7`, `s:18: events[0]: from is "r7"`},
		{smallYAML, "events:", "---\nevents:", "a second YAML document"},
		{smallYAML, `3e-2`, `.nan`, "s:19: events: loss: want a number"},
		{smallYAML, `    link: l1`, "\tlink: l1", "found a tab"},
		{"a: &a [*a]", "", "", "s:1: values or aliases nest"},
		{"[]", "", "", "s:1: a scenario must be an object"},
		{" \n", "", "", "s:1: the file is empty"},
	} {
		_, err := Parse("s", []byte(strings.Replace(c.text, c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q: got %v, want %q", c.new, err, c.want)
		}
	}
}

func TestAnswersAreWrittenAsRead(t *testing.T) {
	for list, want := range map[string]Answers{`null`: 0, `[]`: Nothing, `["listen", "echo"]`: Echo | Listen} {
		var written strings.Builder
		if err := mustParse(t, strings.Replace(small, `"router": "2"`, `"router": "2", "answers": `+list, 1)).Write(&written); err != nil {
			t.Fatal(err)
		}
		if got := mustParse(t, written.String()).Prefixes[0].Answers; got != want {
			t.Errorf("%s: got %b, want %b", list, got, want)
		}
	}
}

func TestUnknownFieldsWarn(t *testing.T) {
	s := mustParse(t, strings.Replace(small, `"cost_ba": 3`, `"colour": "red", "cost_ba": 3`, 1))
	want := []string{`s:4: unknown field "colour" in links is ignored`}
	if !reflect.DeepEqual(s.Warnings, want) || s.Links[0].CostBA != 3 {
		t.Errorf("got %q and cost %v", s.Warnings, s.Links[0].CostBA)
	}
}

func TestWhatTheProductKnows(t *testing.T) {
	s := mustParse(t, small)
	got := fmt.Sprint(s.Agents(), s.Targets(), s.Networks())
	want := "[{ams-1 ams [198.18.0.1]}] [{10.1.2.0/24 10.1.2.1 1 }] [{100.64.0.0/32 64500} {100.64.0.1/32 64501} " +
		"{198.18.0.254/32 64500} {198.18.0.1/32 64500} {10.1.2.0/24 64501}]"
	if got != want {
		t.Errorf("got %s\nwant %s", got, want)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(small))
	f.Add([]byte(smallYAML))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, err := Parse("s", data)
		if _, located := errors.AsType[*Error](err); err != nil && !located {
			t.Errorf("error names no file: %v", err)
		}
	})
}

func BenchmarkParse400kPrefixes(b *testing.B) {
	s, err := Load("../../../scenarios/diamonds.json")
	if err != nil {
		b.Fatal(err)
	}
	for i := range 400_000 {
		addr := netip.AddrFrom4([4]byte{byte(16 + i>>16), byte(i >> 8), byte(i), 1})
		s.Prefixes = append(s.Prefixes, NewPrefix(netip.PrefixFrom(addr, 24), "d0", addr))
	}
	var text bytes.Buffer
	if err := s.Write(&text); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if _, err := Parse("s", text.Bytes()); err != nil {
			b.Fatal(err)
		}
	}
}
