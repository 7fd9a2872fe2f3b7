// Package alert tells Alertmanager and webhooks of faults that hurt traffic, and of going blind.
//
// A fault's alert is a function of the committed history alone, so every node
// derives the same one, and a node that takes over needs nothing from the last.
// The alerts about blindness take only their patience from a node's own memory.
package alert

import (
	"cmp"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
)

// The names of the alerts.
const (
	Fault       = "HopscopeFault"
	Storm       = "HopscopeStorm"
	Unconfirmed = "HopscopeRepairUnconfirmed"
	Blind       = "HopscopeBlind"
	NoQuorum    = "HopscopeNoQuorum"
	Expiring    = "HopscopeCredentialExpiring"
	SitesBehind = "HopscopeSitesBehind"
	ListOverdue = "HopscopeListOverdue"
)

// The outcomes of a fault's alert. Only the first is a repair.
const (
	outcomeCleared     = "cleared"
	outcomeUnconfirmed = "unconfirmed"
	outcomeMerged      = "merged"
	outcomeClosed      = "closed_by_hand"
	outcomeNoFault     = "no_fault"
	outcomeRefuted     = "refuted"
	outcomeLongerRoute = "longer_route"
	outcomeMaintenance = "maintenance"
	outcomeReplaced    = "replaced"
)

// remember is how long an ended alert is kept: as long as a receiver that missed the end may show it firing.
const remember = faultLease

// Alert is one condition, firing or ended.
type Alert struct {
	Name string
	// Subject is the verdict's id or the node's address, if the name needs one.
	Subject string
	Summary string
	Starts  clock.Time
	// Ends is 0 while it fires.
	Ends    clock.Time
	Outcome string
	Verdict *verdict.Verdict
	// Labelled is the version of the verdict that gives the labels.
	Labelled *verdict.Verdict
	// Under is the key of the page that stands for this alert, which is then only a warning.
	Under string
	// doubt is the warning that follows a fault which was lost from sight.
	doubt *Alert
	// news changes when a receiver should hear of it again, which a new loss figure or another burst does not warrant.
	news string
	// presumed marks the end of a condition that this node did not see fire, though another run or node may have.
	presumed bool
	// guessed marks one whose dates may be off by any amount.
	guessed bool
	// urgent makes a warning critical.
	urgent bool
}

func (a *Alert) key() string {
	if a.Subject == "" {
		return a.Name
	}
	return a.Name + "/" + a.Subject
}

// Severity is critical for an alert that pages.
func (a *Alert) Severity() verdict.Severity {
	switch {
	case a.Name == Fault && (a.Ends != 0 || a.Outcome != outcomeUnconfirmed):
		return a.Labelled.Graded()
	case a.Name == Storm, a.Name == Blind, a.Name == NoQuorum, a.urgent:
		return verdict.Critical
	}
	return verdict.Warning
}

// throughDoubt has a fault that was lost from sight fire on, as a warning, until its doubt ends.
// That is for a receiver that knows it by key alone, and would take an end for a repair.
func (a Alert) throughDoubt() Alert {
	if d := a.doubt; d != nil {
		a.Ends, a.Outcome, a.Summary = d.Ends, cmp.Or(d.Outcome, outcomeUnconfirmed), d.Summary
	}
	return a
}

// isOwn reports whether only this node can vouch for the alert.
func (a *Alert) isOwn() bool { return a.Name == NoQuorum || a.Name == Expiring }

// Reading is what a node learnt from one linearizable read.
type Reading struct {
	Now clock.Time
	// Guessed is set until the node's first read. Now may then be off by any amount.
	Guessed bool
	// Refusal, if set, says why reads are refused. With api.NoQuorum the rest is empty.
	Refusal *api.Error
	Answer  verdict.Answer
	// Past outlasts Changes for a verdict that stood unchanged for long.
	Changes, Past []verdict.Verdict
	// Last finds the last version of a verdict that has left the answer.
	Last func(id string) (verdict.Verdict, bool)
	// Leads, Term and Outside are the node's place in the cluster.
	Leads, Outside bool
	Term           uint64
	// FirstToExpire is among the credentials that the node has lately seen in use.
	FirstToExpire auth.Principal
	// ListsLimited is set if any list could be among ListsOverdue.
	ListsOverdue []string
	ListsLimited bool
}

func (r *Reading) cutOff() bool { return r.Refusal != nil && r.Refusal.Code == api.NoQuorum }

// Tracker turns one node's readings into alerts.
type Tracker struct {
	Node string

	noQuorum, blind, behind, overdue condition
	expiry                           expiry
}

// Observe returns the alerts that this node can vouch for. Without a quorum that
// is only its own: the others must neither end nor be renewed on old knowledge.
func (t *Tracker) Observe(r Reading) []Alert {
	why := ""
	if r.Refusal != nil {
		why = r.Refusal.Message
	}
	alerts := t.noQuorum.observe(r.cutOff() && !r.Outside, r.Now,
		Alert{Name: NoQuorum, Subject: t.Node, Summary: "Node " + t.Node + " refuses reads: " + why}, "Node "+t.Node+" is not waiting for a quorum.")
	if alerts = append(alerts, t.expiry.observe(t.Node, r)...); r.cutOff() {
		for i := range alerts {
			alerts[i].guessed = r.Guessed
		}
		return alerts
	}
	// A cluster whose lists have no limit need not be told that none is passed.
	if r.ListsLimited || t.overdue != (condition{}) {
		alerts = append(alerts, t.overdue.observe(len(r.ListsOverdue) > 0, r.Now,
			Alert{Name: ListOverdue, Summary: "These lists are out of date, so see to the feed or job that sets them: " + report.List(r.ListsOverdue)}, "No list is overdue.")...)
	}
	behind := r.Answer.SitesBehind
	return slices.Concat(alerts,
		t.blind.observe(r.Refusal != nil, r.Now,
			Alert{Name: Blind, Summary: "Hopscope is blind, so the network's state is unknown: " + why}, "Hopscope has fresh evidence."),
		t.behind.observe(len(behind) > 0, r.Now,
			Alert{Name: SitesBehind, Summary: "No recent evidence from these sites: " + report.List(behind)}, "No site is behind."),
		faults(r))
}
