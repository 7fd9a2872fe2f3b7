package alert

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// outbox works out what one receiver needs. Its memory only spares repeats: with none, all is due.
type outbox struct {
	// identify returns what the receiver knows an alert by.
	identify func(*Alert) string
	// repeat is the time between copies of an alert, and repeatEndsFor how long those go on once its end is taken.
	repeat, repeatEndsFor time.Duration
	// leaderOnly is for a receiver that would not merge every node's copy.
	leaderOnly bool
	// byKey is for one that cannot keep an incident open by another alert.
	byKey bool

	term     uint64
	receipts map[string]*receipt
	// refusals counts the posts that were refused. endsNext is set while the last post was a refused one of firing alerts.
	refusals int
	endsNext bool
}

// receipt is the last that this node posted about an alert.
type receipt struct {
	alert Alert
	// first and last are when the receiver took this version. last is 0 if it may not have.
	first, last clock.Time
	// settled means that a read after the delivery found it still true. Until then it may have
	// overtaken another leader's later word, so this node sees it through, leading or not.
	settled bool
	// refused is the number of the post in which the receiver last refused this version, or 0.
	refused int
}

// saysTheSame reports whether a receiver that has one of them need not hear the other.
func (a *Alert) saysTheSame(b *Alert) bool {
	return a.Ends == b.Ends && a.Outcome == b.Outcome && a.news == b.news
}

// due returns what the receiver needs to hear, given the alerts of a fresh reading.
func (o *outbox) due(alerts []Alert, r Reading) (firing, ended []Alert) {
	if o.leaderOnly && r.Term != o.term {
		o.forgetLastTerm()
	}
	o.term = r.Term
	for id, a := range o.present(alerts, r) {
		told := o.receipts[id]
		knows := told != nil && told.last != 0 && told.alert.saysTheSame(a)
		if knows {
			told.settled = true
		}
		switch {
		case o.leaderOnly && !r.Leads && !a.isOwn() && (told == nil || told.settled):
		case knows && r.Now.Sub(told.last).Abs() < o.repeat:
		case a.Ends == 0:
			firing = append(firing, *a)
		case !knows || told.last.Sub(told.first) < o.repeatEndsFor:
			ended = append(ended, *a)
		}
	}
	byStart := func(a, b Alert) int { return cmp.Or(cmp.Compare(a.Starts, b.Starts), cmp.Compare(a.key(), b.key())) }
	slices.SortFunc(firing, byStart)
	slices.SortFunc(ended, byStart)
	return firing, ended
}

// forgetLastTerm allows for whatever another leader has said.
func (o *outbox) forgetLastTerm() {
	for id, told := range o.receipts {
		switch {
		case told.alert.isOwn():
		case told.settled:
			delete(o.receipts, id)
		default:
			told.last = 0
		}
	}
}

// present returns one alert for each that the receiver can tell apart: the one that
// fires, or else the last to end. So no end goes out in the name of a firing alert.
func (o *outbox) present(alerts []Alert, r Reading) map[string]*Alert {
	present := make(map[string]*Alert, len(alerts))
	for i := range alerts {
		a := &alerts[i]
		if o.byKey {
			a = new(a.throughDoubt())
		}
		if a.Ends != 0 && r.Now.Sub(a.Ends) > remember {
			continue
		}
		id := o.identify(a)
		if other := present[id]; other == nil || a.Ends == 0 || other.Ends != 0 && a.Ends >= other.Ends {
			present[id] = a
		}
	}
	if r.cutOff() {
		return present
	}
	for id, told := range o.receipts {
		if present[id] != nil || told.alert.Verdict == nil {
			continue
		}
		if told.alert.Ends == 0 {
			*told = receipt{alert: withdrawn(told.alert, alerts, r)}
		}
		if r.Now.Sub(told.alert.Ends) > remember {
			delete(o.receipts, id)
		} else {
			present[id] = &told.alert
		}
	}
	return present
}

// withdrawn ends an alert that the history no longer gives: its start was trimmed, or a lost verdict has turned up.
func withdrawn(a Alert, alerts []Alert, r Reading) Alert {
	a.Ends, a.Outcome = max(r.Now, a.Starts), outcomeUnconfirmed
	if last, _ := r.Last(a.Subject); last.State == verdict.Cleared {
		a.Outcome = outcomeCleared
	}
	for _, other := range alerts {
		if other.Name == Fault && other.Subject == a.Subject {
			if a.Outcome = other.Outcome; other.Ends == 0 {
				a.Outcome = outcomeReplaced
			}
		}
	}
	return a
}

// next picks one post from what is due. Ends go last and apart, so that a day's backlog holds up no page.
// A receiver may refuse a post for one alert in it, so those of a refused post go after the rest, alone and in turn.
func (o *outbox) next(firing, ended []Alert) []Alert {
	alerts := firing
	if len(firing) == 0 || o.endsNext && len(ended) > 0 {
		alerts = ended
	}
	var untried, retry []Alert
	oldest := o.refusals + 1
	for i := range alerts {
		if told := o.receipts[o.identify(&alerts[i])]; told == nil || told.refused == 0 || !told.alert.saysTheSame(&alerts[i]) {
			if untried = append(untried, alerts[i]); len(untried) == alertsPerPost {
				break
			}
		} else if told.refused < oldest {
			oldest, retry = told.refused, alerts[i:i+1]
		}
	}
	if untried == nil {
		return retry
	}
	return untried
}

// posted notes a post. One that failed may still have been acted on.
func (o *outbox) posted(alerts []Alert, now clock.Time, err error) {
	refused := errors.Is(err, errRefused)
	if o.endsNext = refused && alerts[0].Ends == 0; refused {
		o.refusals++
	}
	for _, a := range alerts {
		id, told := o.identify(&a), &receipt{alert: a}
		if err == nil {
			told.first, told.last = now, now
		} else if refused {
			told.refused = o.refusals
		}
		if old := o.receipts[id]; old != nil && old.first != 0 && old.alert.saysTheSame(&a) {
			told.first = old.first
		}
		o.receipts[id] = told
	}
}
