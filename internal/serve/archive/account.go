package archive

import (
	"maps"
	"math/rand/v2"
	"time"
)

// standing is how far a node can be counted on for the history, from least to most.
type standing byte

const (
	away standing = iota
	short
	fetching
	whole
)

func (a *Archive) standing() standing {
	switch {
	case a.Cluster.ShortOfDisk():
		return short
	case a.Behind() != nil:
		return fetching
	}
	return whole
}

// account is what a node has said of its history.
type account struct {
	*parcel
	addr string
	// mute is set for a node that is in reach, and has said nothing.
	mute bool
}

// notice tells a node that it is about to be let go.
type notice struct {
	ID        uint64
	Withdrawn bool
}

// noticeLasts outlasts the change of members that follows. One that is later still begins again if a voter has left.
const noticeLasts = 15 * time.Second

func newNotice() *notice { return &notice{ID: rand.Uint64() | 1} }

// takeNotice reports whether any notice is in force, this one included.
func (a *Archive) takeNotice(n notice) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.notices, func(id uint64, given time.Time) bool { return id == n.ID || time.Since(given) > noticeLasts })
	if n.ID != 0 && !n.Withdrawn {
		a.notices[n.ID] = time.Now()
	}
	return len(a.notices) > 0
}

// describe fills in how far this node can be counted on.
func (a *Archive) describe(out *parcel, n notice) {
	out.Leaving = a.takeNotice(n) || a.Cluster.Leaving()
	out.Standing, out.Holds, out.Keep, out.Steps = a.standing(), a.holding(), a.Keep, a.steps.Load()
	a.mu.Lock()
	defer a.mu.Unlock()
	out.Follows = a.follows()
	if a.trouble != nil {
		out.Trouble = a.trouble.Error()
	}
}

// keptInheritance leaves out what is due to expire.
func (t tx) keptInheritance() map[period]summary {
	all, now := t.inheritance(), t.number(numStamp)
	maps.DeleteFunc(all, func(p period, s summary) bool { return t.expired(p, s, now) })
	return all
}
