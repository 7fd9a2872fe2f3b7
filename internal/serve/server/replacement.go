package server

import (
	"bytes"
	"maps"
	"net/url"
	"slices"
	"strings"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/plan"
	"hopscope/internal/tier"
)

// mayReplace keeps a feed, which listens to the network, to the two lists that it makes, and to changes that need no operator's word.
func mayReplace(caller auth.Principal, name api.Setting, allowed url.Values) error {
	if caller.Role == auth.Feed && (name != api.Targets && name != api.Networks || allowed.Has(api.AllowEmpty) || allowed.Has(api.AllowShrink)) {
		return api.Errorf(api.Denied, "this needs the role %s, and the credential is that of %s", auth.Admin, caller)
	}
	return nil
}

// checkReplacement refuses a list that is unsound, or that looks like a mistake beside what the cluster has.
func (n *Node) checkReplacement(name api.Setting, text []byte, allowed url.Values) (api.Saved, error) {
	saved, targets, err := n.checkList(name, text)
	if err != nil {
		return saved, err
	}
	emptied := saved.Entries == 0 && allowed.Has(api.AllowEmpty)
	if name == api.Targets && saved.Entries == 0 && !emptied {
		return saved, api.Errorf(api.Invalid, "the list has no targets, so the cluster would watch none; if that is meant, give --%s (or ?%[1]s)", api.AllowEmpty)
	}
	if emptied || allowed.Has(api.AllowShrink) {
		return saved, nil
	}
	had, old := n.entriesIn(name)
	if listfile.LosesMuch(had, had-saved.Entries) {
		return saved, api.Errorf(api.Invalid, "the %s list would go from %d entries to %d, so the file may be cut short; if that is meant, give --%s (or ?%[4]s)",
			name, had, saved.Entries, api.AllowShrink)
	}
	if site, had, has := listfile.GuttedSite(old, targets); site != "" {
		return saved, api.Errorf(api.Invalid, "the site %q would go from %d targets to %d, so the file may be cut short; if that is meant, give --%s (or ?%[4]s)",
			site, had, has, api.AllowShrink)
	}
	return saved, nil
}

// entriesIn counts the list that is in force, as this node has parsed it. To parse a long one again would outlast the request for a short one.
func (n *Node) entriesIn(name api.Setting) (entries int, targets []plan.Target) {
	switch name {
	case api.Names:
		return len(n.Names()), nil
	case api.Maintenance:
		n.inspect(func(s *state.State) { entries = len(s.Windows) })
		return entries, nil
	}
	lists, err := n.host.Shop.Lists(tier.Settings{name: n.packedSetting(name)})
	if err != nil {
		return 0, nil // None was ever set.
	}
	return len(lists.Targets) + len(lists.Forbidden) + len(lists.Networks) + len(lists.Aliases) + len(lists.Exchanges()), lists.Targets
}

func (n *Node) checkList(name api.Setting, text []byte) (api.Saved, []plan.Target, error) {
	if name != api.Targets {
		entries, err := state.CheckSetting(name, string(name), text)
		return api.Saved{Entries: entries}, nil, err
	}
	targets, err := listfile.Targets(string(name), bytes.NewReader(text))
	if err != nil {
		return api.Saved{}, nil, api.Errorf(api.Invalid, "%v", err)
	}
	var sites []string
	n.inspect(func(s *state.State) { sites = slices.Sorted(maps.Keys(s.Sites)) })
	unknown, err := unknownSites(targets, sites)
	return api.Saved{Entries: len(targets), UnknownSites: unknown}, targets, err
}

// unknownSites returns the sites that have weights and no agent. They may be yet to start, unless they are a known site in other letter case.
func unknownSites(targets []plan.Target, known []string) ([]string, error) {
	listed := map[string]bool{}
	for _, t := range targets {
		for site := range t.Sites.All() {
			listed[site] = true
		}
	}
	spelt := map[string]string{}
	for _, site := range known {
		spelt[strings.ToLower(site)] = site
		delete(listed, site)
	}
	unknown := slices.Sorted(maps.Keys(listed))
	for _, site := range unknown {
		if right := spelt[strings.ToLower(site)]; right != "" {
			return nil, api.Errorf(api.Invalid, "the list has weights at the site %q, which its agents call %q; write it as they do", site, right)
		}
	}
	return unknown, nil
}
