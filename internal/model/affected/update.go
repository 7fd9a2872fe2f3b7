package affected

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

const (
	// A name that changes within narrowsFor of the first is the same fault placed better, so what the wider place held is dropped.
	narrowsFor = 30 * time.Second
	// updateBytes keeps an update well within a log entry.
	updateBytes = 1 << 20
)

// Places returns the places, named or suspected, through which traffic meets the verdict's fault.
func Places(v *verdict.Verdict) []verdict.Place {
	return slices.DeleteFunc(append([]verdict.Place{v.Place}, v.Candidates...), func(p verdict.Place) bool {
		return len(p.Links)+len(p.Routers)+len(p.Sites)+len(p.Prefixes) == 0
	})
}

// digest leaves out the ends of a place that is only ends, since those change with every sample.
func digest(v *verdict.Verdict) uint64 {
	sum := xxhash.New()
	for _, p := range Places(v) {
		fmt.Fprint(sum, p.Scope, p.Links, p.Routers)
	}
	return sum.Sum64()
}

// Covers reports whether the record has been surveyed for the verdict's present places.
func (r *Record) Covers(v *verdict.Verdict) bool { return r != nil && r.Places == digest(v) }

// AtHosts reports whether the verdict names or suspects only destinations. It lists those itself, so no survey adds any.
func AtHosts(v *verdict.Verdict) bool {
	places := Places(v)
	return len(places) > 0 && !slices.ContainsFunc(places, func(p verdict.Place) bool { return p.Scope != verdict.ScopeDestination })
}

// Suspected reports whether the verdict has only suspects in the network. It is then known to hurt only the flows that met its harm.
func Suspected(v *verdict.Verdict) bool {
	return v.State != verdict.Named && v.Scope == "" && !v.KeepsPlace() && !AtHosts(v)
}

// Inferred reports whether a survey works out from the map what else meets the verdict's places. Wide harm with no name
// gets no such rows: its suspects may be wrong, so all traffic of the sites that cross them is at risk anyway.
func Inferred(v *verdict.Verdict) bool {
	wide := Suspected(v) && v.Evidence != nil && Untraceable(v)
	return len(Places(v)) > 0 && !AtHosts(v) && !wide
}

// Grows reports whether the verdict may hurt more traffic after a survey.
func Grows(v *verdict.Verdict) bool { return v.Open() && !AtHosts(v) }

// Unplaced reports whether the verdict's fault may lie on a link that it does not list, as on a way back.
func Unplaced(v *verdict.Verdict) bool {
	places := Places(v)
	return len(places) == 0 || slices.ContainsFunc(places, func(p verdict.Place) bool { return p.Scope == verdict.ScopeReturnPath })
}

// Untraceable reports whether the verdict may hurt traffic that the map cannot point to: it lies on a way back,
// or has no name, so that only a sample of the flows that suffer shows where it is.
func Untraceable(v *verdict.Verdict) bool {
	e := v.Evidence
	traced := slices.ContainsFunc(Places(v), func(p verdict.Place) bool { return len(p.Links)+len(p.Routers) > 0 })
	switch {
	case e == nil:
		return !traced && !AtHosts(v)
	case AtHosts(v):
		return e.PrefixCount > len(e.Prefixes) && len(e.Prefixes) > 1
	case traced && (v.State != verdict.Undetermined || v.KeepsPlace()):
		return e.BetweenSites || e.Echoed
	}
	return max(e.PrefixCount, len(e.Prefixes)) > 1
}

// Update is one step in the growth of a verdict's record. Its Blocks are added to those stored, and the rest replaces what was.
type Update struct {
	ID string
	// After is the Revision of the record that it was made for. It applies to no other.
	After uint64
	// Afresh drops the stored blocks.
	Afresh bool
	Record
}

// Revision tells a record from its earlier versions. It is 0 for none.
func (r *Record) Revision() uint64 {
	if r == nil {
		return 0
	}
	return r.Updates
}

// Updates returns the steps that bring a record up to a survey of the verdict, or none if that shows nothing new. It uses up found.
func Updates(old *Record, v *verdict.Verdict, found *Set, now clock.Time) []Update {
	// A name says nothing of whom an earlier spell hurt.
	afresh := old == nil || v.State == verdict.Named && v.Recurrences == 0 && (!old.Named || !old.Covers(v) && now.Sub(old.Began) < narrowsFor)
	return updates(old, v, found, now, afresh)
}

func updates(old *Record, v *verdict.Verdict, found *Set, now clock.Time, afresh bool) []Update {
	next := Update{ID: v.ID, After: old.Revision(), Record: Record{Places: digest(v), Named: v.State == verdict.Named, Began: now, Partial: found.Partial || Untraceable(v)}}
	next.Pending, next.Links = Grows(v), found.Links
	next.Sample = Suspected(v) && (afresh || old.Sample || !old.Named)
	if next.Afresh = afresh; afresh {
		// Routes may have left it before anyone looked.
		old, next.Partial = nil, next.Partial || !AtHosts(v) && (v.OutOfSight() || !v.Open() || found.Left > v.Began())
	} else {
		// What a name has shown outweighs the doubts from a time without it.
		if old.Named && !next.Named {
			next.Partial = old.Partial || found.Partial && v.KeepsPlace()
		} else {
			next.Partial = next.Partial || old.Partial
		}
		next.Named, next.Began = next.Named || old.Named, old.Began
	}
	// What is only at risk from a suspect must not pass for a place's rows.
	switch {
	case old == nil:
	case Suspected(v) && !next.Sample:
		found.OnlyMeasured()
	case old.Sample != next.Sample:
		found.addAll(old.Set().OnlyMeasured())
		old, next.Afresh, next.Partial = nil, true, next.Partial || v.Recurrences > 0
	}
	if next.Sample {
		next.Sufferers = found.measuredSites(cmp.Or(old, new(Record)).Sufferers)
	}
	next.Summary = found.subtract(old)
	blocks := found.blocks()
	if old != nil && blocks == nil && old.standsAs(&next.Record) {
		return nil
	}
	return next.carrying(blocks)
}

func (r *Record) standsAs(other *Record) bool {
	return r.Places == other.Places && slices.Equal(r.Links, other.Links) &&
		[...]bool{r.Partial, r.Named, r.Pending} == [...]bool{other.Partial, other.Named, other.Pending}
}

// carrying spreads some blocks over as many steps as they need.
func (u *Update) carrying(blocks []Block) (steps []Update) {
	next := *u
	for size := 0; len(blocks) > 0; blocks = blocks[1:] {
		if size += len(blocks[0].Data); size > updateBytes && next.Blocks != nil {
			// Until the last step the record covers no place, so nobody takes it for whole.
			step := next
			step.Places = 0
			steps, size = append(steps, step), len(blocks[0].Data)
			next.After, next.Afresh, next.Blocks = next.After+1, false, nil
		}
		next.Blocks = append(next.Blocks, blocks[0])
	}
	return append(steps, next)
}

// Late returns the update that marks a record as not whole, since routes may have come and gone while nobody surveyed it.
func Late(id string, old *Record) Update {
	u := Update{ID: id, After: old.Revision(), Record: *old}
	u.Partial, u.Blocks = true, nil
	return u
}

// Final returns the update that says that no survey is owed any more.
func Final(id string, old *Record) Update {
	u := Late(id, old)
	u.Partial, u.Pending = old.Partial, false
	return u
}

// Apply returns the record after the update, or nil if the update was made for another version.
func (u *Update) Apply(old *Record) *Record {
	if u.After != old.Revision() {
		return nil
	}
	next := u.Record
	if next.Updates = u.After + 1; old != nil && !u.Afresh {
		next.Blocks, next.Reviewed = slices.Concat(old.Blocks, u.Blocks), max(old.Reviewed, u.Reviewed)
	}
	return &next
}
