package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

const (
	// While cluster time is ahead of the voters' clocks it runs slow by one part
	// in slewDivisor, since it may never go back.
	slewDivisor = 100
	// offsetDrift is how far a voter's clock may move before the log is told.
	offsetDrift = time.Second
	// A sound clock gains or loses less than one part in soundDivisor.
	soundDivisor = 1000
	// Of two clocks that are further apart than widestTie, the later is not believed on its own word.
	widestTie = 2 * time.Hour
)

// Timekeeper is one node's estimate of cluster time: the median of the voters'
// clocks, but never less than the log has already seen. Every "at" is the
// node's own monotonic clock, so a pause or an outage counts in full.
type Timekeeper struct {
	// ahead holds each node's clock less ours.
	ahead  map[string]time.Duration
	median time.Duration
	ready  bool
	// recalled is set if the median was carried over from an earlier run.
	recalled bool
	// heardAt is the time of the newest reading, and votedAt what that was at the last vote.
	heardAt, votedAt clock.Time
	// Cluster time was at least floor when our clock read floorAt.
	floor, floorAt clock.Time
}

// Hear notes what a node's clock read.
func (k *Timekeeper) Hear(node string, reading, at clock.Time) {
	if k.ahead == nil {
		k.ahead = map[string]time.Duration{}
	}
	k.ahead[node], k.heardAt = reading.Sub(at), at
}

// Forget drops the reading of a node that has fallen silent. Its clock may have been set since.
func (k *Timekeeper) Forget(node string) { delete(k.ahead, node) }

// SawCut notes a cut's time.
func (k *Timekeeper) SawCut(cut, at clock.Time) {
	if cut > k.slewed(at) {
		k.floor, k.floorAt = cut, at
	}
}

// Recall notes what the median would now be by an earlier run of this node, or by others who kept time. It only breaks a tie.
func (k *Timekeeper) Recall(median, at clock.Time) { k.median, k.recalled = median.Sub(at), true }

// Median returns the time by the voters' clocks alone.
func (k *Timekeeper) Median(at clock.Time) (clock.Time, bool) { return at.Add(k.median), k.ready }

// Kept reports whether the node has followed cluster time up to now, and so can break a tie.
func (k *Timekeeper) Kept() bool { return k.ready || k.recalled }

// Tied reports whether the voters' clocks, less their logged offsets, are split between two times, and neither has a majority.
func (k *Timekeeper) Tied(voters []string, logged map[string]time.Duration) bool {
	_, earlier, later := k.poll(voters, logged)
	return later-earlier > 2*offsetDrift
}

// poll returns the voters' readings and the two guesses at cluster time that it lies between, or nothing without a majority.
// Those are the middle two, unless the middle has stepped away from the time that was kept, and the unheard could outvote it.
func (k *Timekeeper) poll(voters []string, logged map[string]time.Duration) (readings []time.Duration, earlier, later time.Duration) {
	var guesses, proven []time.Duration
	for _, voter := range voters {
		if ahead, ok := k.ahead[voter]; ok {
			readings, guesses = append(readings, ahead), append(guesses, ahead-logged[voter])
			if offset, measured := logged[voter]; measured {
				proven = append(proven, ahead-offset)
			}
		}
	}
	if 2*len(readings) <= len(voters) {
		return nil, 0, 0
	}
	// With one good clock, one bad and one dead, the readings alone cannot say
	// which is which. Less their logged offsets, the two agree on cluster time,
	// and that stands in for the third. A new voter has no say in that.
	if proven != nil {
		guesses = proven
	}
	slices.Sort(guesses)
	earlier, later = guesses[(len(guesses)-1)/2], guesses[len(guesses)/2]
	// Past these, a majority of all voters is on one side.
	outer := max(len(guesses)-1-len(voters)/2, 0)
	steadiest := slices.MinFunc(guesses[outer:len(guesses)-outer], func(a, b time.Duration) int {
		return cmp.Compare((a - k.median).Abs(), (b - k.median).Abs())
	})
	if k.Kept() && max(earlier-steadiest, steadiest-later) > 2*offsetDrift {
		earlier, later = min(earlier, steadiest), max(later, steadiest)
	}
	return readings, earlier, later
}

// Vote recomputes the median, given each voter's offset as last logged. It needs
// to have heard a majority.
func (k *Timekeeper) Vote(voters []string, logged map[string]time.Duration) {
	readings, earlier, guess := k.poll(voters, logged)
	if readings == nil {
		return
	}
	// With nothing to go by in a tie, the later hides no outage. But before the first cut there is
	// none to hide, and only the earlier can be put right by a voter that returns.
	if first := k.floor == 0 && len(readings) < len(voters) && !k.recalled; first && guess-earlier > offsetDrift {
		guess = earlier
	} else if k.Kept() {
		guess = k.steadier(earlier, guess)
	} else if sinceCut := k.heardAt.Add(earlier).Sub(k.floor); guess-earlier > widestTie && k.floor != 0 && sinceCut >= 0 {
		// Too early can be put right, and too late cannot. To pass StaleAfter is enough to hide no outage.
		guess = earlier + max(StaleAfter+offsetDrift-sinceCut, 0)
	}
	for _, voter := range voters {
		if _, ok := k.ahead[voter]; !ok {
			readings = append(readings, guess)
		}
	}
	slices.Sort(readings)
	low, high := readings[(len(readings)-1)/2], readings[len(readings)/2]
	k.median, k.ready, k.votedAt = min(max(guess, low), high), true, k.heardAt
}

// Likeliest is Median as it would be after a Vote. It is false unless the node can tell a slow clock from a fast one.
func (k *Timekeeper) Likeliest(voters []string, logged map[string]time.Duration, at clock.Time) (clock.Time, bool) {
	// A clock that is behind by less than this may have stood still through an outage.
	const longestOutage = 30 * 24 * time.Hour
	trial := *k
	if _, earlier, later := k.poll(voters, logged); k.Kept() || k.floor != 0 && later-earlier > longestOutage {
		trial.Vote(voters, logged)
	}
	return trial.Median(at)
}

// steadier breaks a tie against the clock that has moved, by a step or by drifting.
// The median goes towards the nearer one, and no faster than a sound clock could.
func (k *Timekeeper) steadier(earlier, later time.Duration) time.Duration {
	step := k.heardAt.Sub(k.votedAt) / soundDivisor
	if k.median-earlier < later-k.median {
		step = -step
	}
	return min(max(k.median+step, earlier), later)
}

// HeardAll reports whether every one of the nodes has been heard.
func (k *Timekeeper) HeardAll(nodes []string) bool {
	return !slices.ContainsFunc(nodes, func(node string) bool {
		_, heard := k.ahead[node]
		return !heard
	})
}

// Disputed reports whether some voters are unheard while the rest disagree by more
// than the log explains. A majority that is heard first may be mostly wrong clocks.
func (k *Timekeeper) Disputed(voters []string, logged map[string]time.Duration) bool {
	var guesses []time.Duration
	for _, voter := range voters {
		if ahead, ok := k.ahead[voter]; ok {
			guesses = append(guesses, ahead-logged[voter])
		}
	}
	return len(guesses) > 0 && len(guesses) < len(voters) && slices.Max(guesses)-slices.Min(guesses) > 2*offsetDrift
}

// Now returns cluster time. It is false until Vote has had enough readings.
func (k *Timekeeper) Now(at clock.Time) (clock.Time, bool) {
	return max(at.Add(k.median), k.slewed(at)), k.ready
}

func (k *Timekeeper) slewed(at clock.Time) clock.Time {
	if k.floor == 0 {
		return 0
	}
	elapsed := at.Sub(k.floorAt)
	return k.floor.Add(elapsed - elapsed/slewDivisor)
}

// Offset is a node's clock less the voters' median.
func (k *Timekeeper) Offset(node string) (time.Duration, bool) {
	ahead, ok := k.ahead[node]
	return ahead - k.median, ok && k.ready
}

// Drifted returns the offsets that the log should hold, or nil if those will do.
func (k *Timekeeper) Drifted(voters []string, logged map[string]time.Duration) map[string]time.Duration {
	offsets := map[string]time.Duration{}
	for _, voter := range voters {
		offset, heard := k.Offset(voter)
		old, measured := logged[voter]
		if heard && (offset-old).Abs() > offsetDrift {
			offsets[voter] = offset
		} else if heard || measured {
			offsets[voter] = old
		}
	}
	if maps.Equal(offsets, logged) {
		return nil
	}
	return offsets
}
