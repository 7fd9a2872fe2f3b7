package cli

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/google/go-cmp/cmp"
)

type someFlags struct {
	Site    string
	Spool   uint32
	Rate    float64
	Retain  time.Duration
	Quiet   bool
	Server  []string
	Webhook URLs
	Secret  string   `placeholder:"FILE"`
	Bans    []string `sep:"none" placeholder:"FILE"`
}

func parseWithFile(t *testing.T, text string, args ...string) (someFlags, error) {
	path := filepath.Join(t.TempDir(), "options.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	var root struct {
		Globals
		Flags someFlags `embed:""`
	}
	_, err := kong.Must(&root, optionSources()...).Parse(append(args, "--config", path))
	return root.Flags, err
}

func TestAConfigFilesValuesAreTakenAsWritten(t *testing.T) {
	const tagged = "http://a/hook?tags=net,oncall"
	for text, want := range map[string]someFlags{
		"site: 010":                                   {Site: "010"},
		"site: 1.10":                                  {Site: "1.10"},
		"site: 1e3":                                   {Site: "1e3"},
		"site: 2027-01-06":                            {Site: "2027-01-06"},
		"---\nsite: a\n---\n# the end":                {Site: "a"},
		"site: True":                                  {Site: "True"},
		"site:\nspool: ~":                             {},
		"site: &s 0x1f\nserver: [*s, 07]":             {Site: "0x1f", Server: []string{"0x1f", "07"}},
		"spool: 010\nrate: 1_000":                     {Spool: 10, Rate: 1000},
		"spool: 1e3\nretain: 2h\nquiet: True":         {Spool: 1000, Retain: 2 * time.Hour, Quiet: true},
		"server: a:1,b:1":                             {Server: []string{"a:1", "b:1"}},
		`webhook: ["http://a/x,y", "` + tagged + `"]`: {Webhook: URLs{"http://a/x,y", tagged}},
		"webhook: " + tagged + ",https://b":           {Webhook: URLs{tagged, "https://b"}},
	} {
		got, err := parseWithFile(t, text)
		if diff := cmp.Diff(want, got); err != nil || diff != "" {
			t.Errorf("%q: %v\n%s", text, err, diff)
		}
	}
	got, err := parseWithFile(t, "", "--webhook", tagged, "--webhook=http://b,http://c")
	if diff := cmp.Diff(URLs{tagged, "http://b", "http://c"}, got.Webhook); err != nil || diff != "" {
		t.Errorf("%v\n%s", err, diff)
	}
	for _, text := range []string{"site: [a, b]", "site: {a: b}", "server: [[a]]", "site: a\n---\nrate: 1", "site: a\n---\n---\n["} {
		if got, err := parseWithFile(t, text); err == nil {
			t.Errorf("%q gives %+v", text, got)
		}
	}
}

func TestNoFileThatIsNamedIsDropped(t *testing.T) {
	both := someFlags{Secret: "s", Bans: []string{"a,b", "c"}}
	for text, args := range map[string][]string{
		"":                              {"--bans=a,b", "--bans=c", "--secret=s", "--secret=s"},
		"bans: ['a,b', c]\nsecret: old": {"--secret=s"},
	} {
		got, err := parseWithFile(t, text, args...)
		if diff := cmp.Diff(both, got); err != nil || diff != "" {
			t.Errorf("%q: %v\n%s", text, err, diff)
		}
	}
	for _, args := range [][]string{{"--secret=a", "--secret=b"}, {"--config", os.DevNull}} {
		if got, err := parseWithFile(t, "", args...); err == nil {
			t.Errorf("%q gives %+v", args, got)
		}
	}
}

func TestOnlySteerTakesTheOperatorsOwnASFromAFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "options.yaml")
	if err := os.WriteFile(path, []byte("asn: 64496"), 0o600); err != nil {
		t.Fatal(err)
	}
	var root struct {
		Globals
		Steer, Verdicts struct {
			ASN int `name:"asn"`
		} `cmd:""`
	}
	for command, want := range map[string]int{"steer": 64496, "verdicts": 0} {
		_, err := kong.Must(&root, optionSources()...).Parse([]string{command, "--config", path})
		if got := map[string]int{"steer": root.Steer.ASN, "verdicts": root.Verdicts.ASN}[command]; err != nil || got != want {
			t.Errorf("%s takes %d: %v", command, got, err)
		}
	}
}
