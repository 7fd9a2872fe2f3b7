package recording

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"hopscope/internal/model/evidence"
)

// These are made up, in each tool's layout.
const (
	atlasHead  = `{"prb_id":7,"msm_id":9,"timestamp":1600000000,"src_addr":"192.0.2.1","dst_addr":"192.0.2.9","proto":"ICMP",`
	atlasTrace = atlasHead + `"type":"traceroute","paris_id":3,"result":[` +
		`{"hop":1,"result":[{"x":"*"},{"from":"10.0.0.1","rtt":1,"ittl":0,"icmpext":{"obj":[{"mpls":[{"label":5}]}]}}]},` +
		`{"hop":2,"result":[{"from":"10.0.0.2","rtt":1},{"from":"10.0.0.3","rtt":1}]},` +
		`{"hop":3,"result":[{"from":"10.0.0.2","late":1}]},{"hop":4,"error":"sendto failed"},` +
		`{"hop":5,"result":[{"from":"10.0.0.2","rtt":1,"err":"N"}]},{"hop":255,"result":[{"from":"192.0.2.9","rtt":2}]}]}`
	atlasPing = atlasHead + `"type":"ping","result":[{"rtt":5},{"rtt":6,"dup":1},{"x":"*"},{"error":"sendto failed"}]}`

	scamperHead  = `{"version":"0.1","src":"192.0.2.1","dst":"192.0.2.9","start":{"sec":1600000000,"usec":5},`
	scamperTrace = scamperHead + `"type":"trace","method":"udp-paris","firsthop":1,"hop_count":3,` +
		`"hops":[{"addr":"10.0.0.1","probe_ttl":1,"rtt":1,"icmp_q_ttl":1},{"addr":"192.0.2.9","probe_ttl":3,"rtt":2}]}`
	scamperPing = scamperHead + `"type":"ping","method":"icmp-echo","ping_sent":3,` +
		`"responses":[{"from":"192.0.2.9","seq":0,"rtt":4},{"from":"192.0.2.9","seq":0,"rtt":5},{"from":"10.0.0.1","seq":1,"rtt":1}]}`
	scamperMultipath = scamperHead + `"type":"tracelb","method":"udp-dport","nodes":[{"addr":"10.0.0.1","links":[[` +
		`{"addr":"10.0.0.2","probes":[{"ttl":2,"flowid":1,"replies":[{"rtt":1}]}]},{"addr":"10.0.0.3","probes":[{"ttl":2,"flowid":2,"replies":[{"rtt":1}]}]}]]},` +
		`{"addr":"10.0.0.2","links":[[{"addr":"*"}],[{"addr":"192.0.2.9","probes":[{"ttl":4,"flowid":1,"replies":[{"rtt":2}]}]}]]}]}`

	oldMTR = `{"report":{"mtr":{"src":"host","dst":"192.0.2.9"},"hubs":[` +
		`{"count":"1","host":"gw (10.0.0.1)","Loss%":"50.00","Snt":"2","Avg":"1.5"},{"count":"2","host":"???","Loss%":100.0,"Snt":2,"Avg":0}]}}`
)

// describe gives each record as a line, with a hop as ttl=address/flags.
func describe(b *evidence.Batch) (lines []string) {
	for _, trace := range b.Traces {
		line := fmt.Sprintf("loose=%v reached=%v", b.Flows[trace.Flow].Loose, trace.Reached)
		for _, hop := range trace.Hops {
			line += strings.Replace(fmt.Sprintf(" %d=%s/%d", hop.TTL, hop.Addr, hop.Flags), "invalid IP", "*", 1)
		}
		lines = append(lines, line)
	}
	for _, p := range b.Probes {
		lines = append(lines, fmt.Sprintf("loose=%v ttl=%d sent=%d %v", b.Flows[p.Flow].Loose, p.TTL, p.Sent, p.RTTs))
	}
	return lines
}

func TestOtherTools(t *testing.T) {
	const atlasHops = "reached=true 1=10.0.0.1/20 2=*/2 3=*/0 5=*/0 255=192.0.2.9/0"
	const scamperHops = "reached=true 1=10.0.0.1/0 2=*/0 3=192.0.2.9/0"
	for _, c := range []struct {
		text    string
		want    []string
		skipped int
	}{
		{atlasTrace, []string{"loose=false " + atlasHops}, 3},
		{strings.Replace(atlasTrace, `"paris_id":3`, `"paris_id":0`, 1), []string{"loose=false " + atlasHops}, 3},
		{strings.Replace(atlasTrace, `"paris_id":3,`, "", 1), []string{"loose=true " + atlasHops}, 3},
		{strings.Replace(atlasTrace, `"ittl":0`, `"edst":"10.9.9.9"`, 1), []string{"loose=false " + strings.Replace(atlasHops, "/20", "/12", 1)}, 3},
		{strings.Replace(scamperPing, `"ping_sent":3`, `"ping_sent":3,"statistics":{"npend":1}`, 1), []string{"loose=true ttl=0 sent=2 [4ms]"}, 3},
		{"[" + atlasPing + `,{"prb_id":1,"type":"dns"},{"prb_id":1,"type":"ping","timestamp":1}]`, []string{"loose=true ttl=0 sent=2 [5ms]"}, 4},
		{scamperTrace, []string{"loose=false " + scamperHops}, 0},
		{strings.Replace(scamperTrace, "udp-paris", "udp", 1), []string{"loose=true " + scamperHops}, 0},
		{strings.Replace(scamperTrace, `"icmp_q_ttl":1`, `"icmp_type":3`, 1), []string{"loose=false reached=true 1=*/0 2=*/0 3=192.0.2.9/0"}, 1},
		{scamperPing, []string{"loose=true ttl=0 sent=3 [4ms]"}, 2},
		{scamperMultipath, []string{
			"loose=false reached=true 1=10.0.0.1/1 2=10.0.0.2/0 4=192.0.2.9/0",
			"loose=false reached=false 1=10.0.0.1/1 2=10.0.0.3/0",
		}, 0},
		{indented(oldMTR), []string{"loose=true reached=false 1=10.0.0.1/0 2=*/0", "loose=true ttl=1 sent=2 [1.5ms]", "loose=true ttl=2 sent=2 []"}, 0},
	} {
		b, summary, err := read(c.text)
		skipped := 0
		for _, n := range summary.Skipped {
			skipped += n
		}
		if diff := cmp.Diff(c.want, describe(b)); err != nil || diff != "" || skipped != c.skipped {
			t.Errorf("%v, %v\n%s", err, &summary, diff)
		}
	}
}

func expectRecords(t *testing.T, text string, want ...string) {
	t.Helper()
	b, summary, err := read(text)
	if diff := cmp.Diff(want, describe(b)); err != nil || diff != "" {
		t.Errorf("%s\n%v, %v\n%s", text, err, &summary, diff)
	}
}

func TestArrivalIsToldByTheReplysType(t *testing.T) {
	const (
		scamper = scamperHead + `"type":"trace","method":"icmp-echo-paris","hops":[`
		atlas   = atlasHead + `"type":"traceroute","paris_id":3,"result":[`
		whole   = "reached=true 1=192.0.2.9/0 2=10.0.0.2/0 3=192.0.2.9/0"
	)
	expectRecords(t, scamper+`{"addr":"192.0.2.9","probe_ttl":1,"icmp_type":11},{"addr":"10.0.0.2","probe_ttl":2,"icmp_type":11},`+
		`{"addr":"192.0.2.9","probe_ttl":3,"icmp_type":0},{"addr":"192.0.2.9","probe_ttl":4,"icmp_type":0}]}`, "loose=false "+whole)
	expectRecords(t, scamper+`{"addr":"192.0.2.9","probe_ttl":1,"icmp_type":11}]}`, "loose=false reached=false 1=192.0.2.9/0")
	expectRecords(t, scamper+`{"addr":"192.0.2.77","probe_ttl":1,"icmp_type":0}]}`, "loose=false reached=true 1=192.0.2.9/0")
	expectRecords(t, strings.ReplaceAll(scamper+`{"addr":"192.0.2.9","probe_ttl":1,"icmp_type":3},{"addr":"192.0.2.9","probe_ttl":2,"icmp_type":129}]}`,
		"192.0.2.", "2001:db8::"), "loose=false reached=true 1=2001:db8::9/0 2=2001:db8::9/0")
	expectRecords(t, scamperHead+`"type":"ping","method":"icmp-echo","ping_sent":1,"responses":[{"from":"192.0.2.9","icmp_type":11,"rtt":1}]}`,
		"loose=true ttl=0 sent=1 []")
	expectRecords(t, atlas+`{"hop":1,"result":[{"from":"192.0.2.9","rtt":1}]},{"hop":2,"result":[{"from":"10.0.0.2","rtt":1}]},`+
		`{"hop":3,"result":[{"from":"192.0.2.9","rtt":1}]}]}`, "loose=false "+whole)
	expectRecords(t, atlas+`{"hop":1,"result":[{"from":"192.0.2.9","rtt":1,"ittl":2}]}]}`, "loose=false reached=false 1=192.0.2.9/0")
	expectRecords(t, `{"report":{"mtr":{"src":"h","dst":"192.0.2.9"},"hubs":[{"count":1,"host":"192.0.2.9"},{"count":2,"host":"10.0.0.2"},`+
		`{"count":3,"host":"192.0.2.9"}]}}`, "loose=true "+whole)
}

func TestAMissingColumnIsNeverZero(t *testing.T) {
	const hop = "loose=true reached=false 1=10.0.0.1/0"
	for columns, want := range map[string][]string{
		`"Drop":3,"Rcv":1,"Snt":4,"Avg":2`: {hop, "loose=true ttl=1 sent=4 [2ms]"},
		`"Drop":2,"Rcv":1,"Best":2`:        {hop, "loose=true ttl=1 sent=3 [2ms]"},
		`"Drop":"3","Snt":"4","Last":"2"`:  {hop, "loose=true ttl=1 sent=4 [2ms]"},
		`"Loss%":80,"Avg":2`:               {hop, "loose=true ttl=1 sent=5 [2ms]"},
		`"Rcv":0`:                          {hop, "loose=true ttl=1 sent=5 []"},
		`"Snt":4,"Avg":2`:                  {hop},
		`"Snt":4,"Rcv":2`:                  {hop},
	} {
		expectRecords(t, `{"report":{"mtr":{"src":"h","dst":"192.0.2.9","tests":5},"hubs":[{"count":1,"host":"10.0.0.1",`+columns+`}]}}`, want...)
	}
	const ping = atlasHead + `"type":"ping",`
	expectRecords(t, ping+`"sent":3,"rcvd":2,"min":1,"avg":2,"max":3}`, "loose=true ttl=0 sent=3 [1ms 3ms]")
	expectRecords(t, ping+`"result":[],"sent":4,"rcvd":4,"min":1,"avg":3,"max":7}`, "loose=true ttl=0 sent=4 [1ms 2ms 2ms 7ms]")
	expectRecords(t, ping+`"sent":3,"rcvd":0,"min":-1,"avg":-1,"max":-1}`, "loose=true ttl=0 sent=3 []")
	expectRecords(t, ping+`"sent":3,"avg":2}`)
	expectRecords(t, scamperHead+`"type":"ping","method":"icmp-echo","ping_sent":3,"statistics":{"replies":1,"avg":2}}`, "loose=true ttl=0 sent=3 [2ms]")
}

func TestNumbersInQuotesAreRead(t *testing.T) {
	expectRecords(t, atlasHead+`"type":"ping","sent":"3","rcvd":"2","dup":"0","min":"11.5","avg":"12.0","max" : "12.5"}`, "loose=true ttl=0 sent=3 [11.5ms 12.5ms]")
	expectRecords(t, atlasHead+`"type":"traceroute","paris_id":"3","result":[{"hop":"1","result":[{"from":"10.0.0.1","rtt":"1e0","ttl":"64"}]}]}`,
		"loose=false reached=false 1=10.0.0.1/0")
	expectRecords(t, strings.Replace(scamperPing, `"ping_sent":3`, `"ping_sent":"3"`, 1), "loose=true ttl=0 sent=3 [4ms]")
	if _, _, err := read(atlasHead + `"type":"ping","sent":"3","rcvd":"two"}`); err == nil || !strings.Contains(err.Error(), "rcvd") {
		t.Error(err)
	}
}

func TestAFileThatWentThroughATableReadsTheSame(t *testing.T) {
	whole := regexp.MustCompile(`(":\d+)([,}])`)
	for _, text := range []string{atlasTrace, atlasPing, scamperTrace, scamperPing, scamperMultipath} {
		plain, _, err := read(text)
		if err != nil {
			t.Fatal(err)
		}
		expectRecords(t, whole.ReplaceAllString(text, "$1.0$2"), describe(plain)...)
		expectRecords(t, whole.ReplaceAllString(text, "${1}e0$2"), describe(plain)...)
		expectRecords(t, `{"agent":null,"report":null,`+text[1:], describe(plain)...)
	}
	expectRecords(t, atlasHead+`"type":"traceroute","paris_id":"3.0","result":[{"hop":1,"result":[{"from":"10.0.0.1","rtt":1,"icmpext":{"obj":[{"mpls":null}]}}]}]}`,
		"loose=false reached=false 1=10.0.0.1/0")
	for text, cause := range map[string]string{
		atlasHead + `"type":"ping","sent":3.5}`:                      "sent cannot be the number 3.5",
		`{"prb_id":null,"msm_id":5,"type":"ping","timestamp":1.6e9}`: "prb_id is missing",
	} {
		if _, _, err := read(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestAHopWithNoNumberIsCountedAsSkipped(t *testing.T) {
	for _, number := range []string{`"hop":null,`, ""} {
		b, summary, err := read(atlasHead + `"type":"traceroute","paris_id":3,"result":[{"hop":1,"result":[{"from":"10.0.0.1","rtt":1}]},` +
			`{` + number + `"result":[{"from":"10.0.0.2","rtt":1}]}]}`)
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(describe(b)); got != "[loose=false reached=false 1=10.0.0.1/0]" || summary.Skipped["hop with no number"] != 1 {
			t.Errorf("with %q it read %s, and skipped %v", number, got, summary.Skipped)
		}
	}
}

func TestScampersOtherRecordsAreSkippedAndCounted(t *testing.T) {
	b, summary, err := read(`{"type":"tbit","tbit_type":"null","src":"192.0.2.1","start":{"sec":1,"usec":2},"pkts":[]}` + "\n" +
		`{"type":"host","userid":0,"qname":"example"}` + "\n" + scamperPing)
	if err != nil || len(b.Probes) != 1 || summary.Skipped["scamper record that is not a trace, tracelb or ping"] != 2 {
		t.Errorf("%v, %v", err, &summary)
	}
}

func TestPacketTooBigIsNoAnswerFromTheHop(t *testing.T) {
	expectRecords(t, atlasHead+`"type":"traceroute","paris_id":3,"result":[{"hop":2,"result":[{"from":"10.0.0.1","rtt":1,"mtu":1400},`+
		`{"from":"10.0.0.2","rtt":2}]},{"hop":3,"result":[{"from":"10.0.0.2","rtt":2,"mtu":1280}]}]}`, "loose=false reached=false 2=10.0.0.2/0 3=*/0")
	expectRecords(t, strings.ReplaceAll(scamperHead+`"type":"trace","method":"udp-paris","hops":[{"addr":"192.0.2.5","probe_ttl":2,"icmp_type":2},`+
		`{"addr":"192.0.2.6","probe_ttl":2,"icmp_type":3}]}`, "192.0.2.", "2001:db8::"), "loose=false reached=false 2=2001:db8::6/0")
}

func TestANullInAnAtlasPacketIsAnAbsentField(t *testing.T) {
	for _, text := range []string{atlasTrace, atlasPing} {
		plain, _, err := read(text)
		if err != nil {
			t.Fatal(err)
		}
		expectRecords(t, strings.ReplaceAll(strings.ReplaceAll(text, `{"from"`, `{"err":null,"mtu":null,"late":null,"from"`), `{"rtt"`, `{"dup":null,"x":null,"rtt"`), describe(plain)...)
	}
}

func TestAPingWithANullKeepsItsFormerID(t *testing.T) {
	parse := func(packets string) (*parser, *Record) {
		p := new(parser)
		p.reset()
		text := `{"prb_id":5,"msm_id":1,"type":"ping","timestamp":1700000000,"dst_addr":"10.0.0.1","result":[` + packets + `]}`
		if err := p.parse([]byte(text)); err != nil || len(p.records) != 1 {
			t.Fatal(p.records, err)
		}
		return p, &p.records[0]
	}
	// The releases skipped the packet with the null.
	p, released := parse(`{"x":"*"},{"rtt":2}`)
	if _, now := parse(`{"rtt":1,"dup":null},{"x":"*"},{"rtt":2}`); len(now.former) != 1 || now.former[0] != p.digestOf(released) {
		t.Errorf("its former digests are %v", now.former)
	}
}
