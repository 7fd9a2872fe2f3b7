package cli

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
)

type commandFlags struct {
	ASN        uint32
	Site, Name string
	Worker     bool
	Near       netip.Addr
	Retain     time.Duration `default:"0s"`
	Skew       time.Duration `hidden:""`
}

func parseCommand(t *testing.T, line, config string) (commandFlags, error) {
	path := filepath.Join(t.TempDir(), "options.yaml")
	if err := os.WriteFile(path, []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	var root struct {
		Globals
		Agent, Add, Credential commandFlags              `cmd:""`
		Status                 struct{ Server []string } `cmd:""`
	}
	_, err := kong.Must(&root, optionSources()...).Parse(append(strings.Fields(line), "--config", path))
	return map[string]commandFlags{"agent": root.Agent, "add": root.Add, "credential": root.Credential}[strings.Fields(line)[0]], err
}

func TestNoOptionIsDroppedInSilence(t *testing.T) {
	for _, c := range [][3]string{
		{"add --asn 1 --asn 2", "", "one value"},
		{"add --asn 0 --asn 2", "", "one value"},
		{"add --site a --site=b", "", "one value"},
		{"add --near ::1 --near ::2", "", "one value"},
		{"agent --retain=-1h", "", "negative"},
		{"agent", "retain: -1h", "negative"},
		{"agent", "server:\n  site: a", "a map"},
		{"agent", "server:\n- site: a", "a map"},
	} {
		if got, err := parseCommand(t, c[0], c[1]); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%q gives %+v, %v", c, got, err)
		}
	}
}

func TestOptionsMeanWhatWasWritten(t *testing.T) {
	const host = "name: a-1\nworker: true"
	t.Setenv("HOPSCOPE_SITE", "a")
	t.Setenv("HOPSCOPE_ASN", "010")
	for line, want := range map[string]commandFlags{
		"agent":                       {ASN: 10, Site: "a", Name: "a-1", Worker: true},
		"add":                         {},
		"credential":                  {ASN: 10, Site: "a", Name: "a-1", Worker: true},
		"add --asn 064500 --site 010": {ASN: 64500, Site: "010"},
		"add --asn=09 --asn 9":        {ASN: 9},
		"add --asn 00 --skew=-1h":     {Skew: -time.Hour},
		"add --retain 2h --retain 1h": {Retain: time.Hour},
	} {
		if got, err := parseCommand(t, line, host); err != nil || got != want {
			t.Errorf("%q gives %+v, %v", line, got, err)
		}
	}
}
