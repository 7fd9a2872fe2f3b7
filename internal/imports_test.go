package internal

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// mayImport gives the groups that each may import. None lists the lab, so the truth reaches the product only as packets.
var mayImport = map[string][]string{
	"base":    {},
	"model":   {"base"},
	"client":  {"base", "model"},
	"agent":   {"base", "model", "client"},
	"steer":   {"base", "model"},
	"shard":   {"base", "model"},
	"solve":   {"base", "model", "shard"},
	"engine":  {"base", "model", "shard", "solve"},
	"ledger":  {"base", "model", "shard"},
	"tier":    {"base", "model", "shard", "engine", "ledger"},
	"serve":   {"base", "model", "client", "shard", "engine", "ledger", "tier"},
	"offline": {"base", "model", "client", "engine", "serve"},
	"feed":    {"base", "model", "client", "offline"},
	"lab":     {"base", "model", "client", "agent", "shard", "solve", "engine", "ledger", "tier", "serve", "offline"},
}

func TestImportsFollowTheWayOfTheData(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...").Output()
	if err != nil {
		t.Fatal(err)
	}
	seen := map[string]bool{}
	for line := range strings.Lines(string(out)) {
		packages := strings.Fields(line)
		from := group(packages[0])
		if from == "" {
			continue
		}
		seen[from] = true
		if mayImport[from] == nil {
			t.Errorf("%s is in no known group", packages[0])
		}
		for _, imported := range packages[1:] {
			if to := group(imported); to != "" && to != from && !slices.Contains(mayImport[from], to) {
				t.Errorf("%s imports %s", packages[0], imported)
			}
		}
	}
	if len(seen) != len(mayImport) {
		t.Errorf("found only the groups %v", seen)
	}
}

func group(path string) string {
	rest, ours := strings.CutPrefix(path, "hopscope/internal/")
	if !ours {
		return ""
	}
	name, _, _ := strings.Cut(rest, "/")
	return name
}
