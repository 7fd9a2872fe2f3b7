package solve_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/lab/scenario"
)

// fields is one entry of a scenario file.
type fields map[string]any

// network gathers a scenario from a script's lines.
type network struct {
	routers, links, sites, prefixes, events []fields
	agents, targets                         int
}

var siteRouter, targetRouter = regexp.MustCompile(`^s(\d+)$`), regexp.MustCompile(`^d(\d+)$`)

func (n *network) read(t *testing.T, words []string) {
	switch words[0] {
	case "agents":
		n.agents = int(number(t, words[1]))
	case "targets":
		n.targets = int(number(t, words[1]))
	case "path":
		for i := 2; i < len(words); i++ {
			for a := range strings.SplitSeq(words[i-1], ",") {
				for b := range strings.SplitSeq(words[i], ",") {
					n.join(a, b)
				}
			}
		}
	case "router":
		amend(t, n.routers, "id", words[1:])
	case "link":
		amend(t, n.links, "id", words[1:])
	case "site":
		amend(t, n.sites, "id", words[1:])
	case "target":
		amend(t, n.prefixes, "prefix", words[1:])
	case "from":
		event := fields{"at_s": number(t, words[1])}
		if words = words[2:]; words[0] == "to" {
			event["until_s"], words = number(t, words[1]), words[2:]
		}
		event["kind"] = words[0]
		event.set(words[1:])
		n.events = append(n.events, event)
	default:
		t.Fatalf("no line starts with %q", words[0])
	}
}

func (n *network) join(a, b string) {
	n.addRouter(a)
	n.addRouter(b)
	id := a + "-" + b
	for i := 2; slices.ContainsFunc(n.links, func(l fields) bool { return l["id"] == id }); i++ {
		id = fmt.Sprintf("%s-%s.%d", a, b, i)
	}
	net := fmt.Sprint("100.64.", len(n.links))
	n.links = append(n.links, fields{"id": id, "a": a, "b": b, "a_addr": net + ".0", "b_addr": net + ".1", "jitter_ms": 0.1, "loss": 0.0001})
}

func (n *network) addRouter(id string) {
	if slices.ContainsFunc(n.routers, func(r fields) bool { return r["id"] == id }) {
		return
	}
	site, area := siteRouter.FindStringSubmatch(id), targetRouter.FindStringSubmatch(id)
	n.routers = append(n.routers, fields{"id": id, "transit": site == nil && area == nil})
	if site != nil {
		var agents []string
		for i := range cmp.Or(n.agents, 2) {
			agents = append(agents, fmt.Sprintf("198.18.%s.%d", site[1], i+1))
		}
		n.sites = append(n.sites, fields{"id": id, "router": id, "gateway": "198.18." + site[1] + ".254", "agents": agents})
	}
	for i := 0; area != nil && i < cmp.Or(n.targets, 6); i++ {
		n.prefixes = append(n.prefixes, fields{"prefix": fmt.Sprintf("10.%s.%d.0/24", area[1], i), "router": id})
	}
}

// amend sets fields on the entries that the first word lists, or on all for a star.
func amend(t *testing.T, entries []fields, key string, words []string) {
	for name := range strings.SplitSeq(words[0], ",") {
		found := false
		for _, entry := range entries {
			if name == "*" || entry[key] == name {
				entry.set(words[1:])
				found = true
			}
		}
		if !found {
			t.Fatalf("there is no %s", name)
		}
	}
}

func (f fields) set(words []string) {
	for _, word := range words {
		key, value, _ := strings.Cut(word, "=")
		if f[key] = value; json.Valid([]byte(value)) {
			f[key] = json.RawMessage(value)
		}
	}
}

func (n *network) scenario(t *testing.T, seed uint64, seconds float64) *scenario.Scenario {
	text, err := json.Marshal(fields{
		"seed": seed, "duration_s": seconds, "routers": n.routers, "links": n.links, "sites": n.sites, "prefixes": n.prefixes, "events": n.events,
	})
	if err != nil {
		t.Fatal(err)
	}
	sc, err := scenario.Parse("script.json", text)
	if err != nil {
		t.Fatal(err)
	}
	if len(sc.Warnings) > 0 {
		t.Fatal(sc.Warnings)
	}
	return sc
}
