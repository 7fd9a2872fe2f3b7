package state

import (
	"cmp"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

const (
	// offsetTolerance is the error left alone, so that an agent's times are not
	// shuffled by the network's jitter.
	offsetTolerance = 500 * time.Millisecond
	// A clock that is this close on its first request is taken to be right. One that
	// is further off may be a late request, until others have agreed for as long.
	plausibleOffset = 2 * time.Second
	// A window closes only after both this long and this many samples, so neither
	// a burst of delayed requests nor a long silence can flush out the good ones.
	offsetWindow        = 4 * time.Second
	offsetWindowSamples = 4
	// unknownAge is given to evidence that cannot be dated. It is counted, and too old to weigh.
	unknownAge = time.Hour
	// futureSlack is how far past its arrival a result may be dated and still be believed.
	futureSlack = 5 * time.Second
)

// offsetFilter tracks cluster time less an agent's time. Too high an offset makes
// old evidence look new, so wherever there is doubt the lower one wins.
type offsetFilter struct {
	Known bool
	// Applied is the correction in use.
	Applied time.Duration
	// First is the first batch that it dates. The clock may have stood still before that.
	First uint64
	// What was made before the offset last rose, by number or by the agent's time, gets Earlier.
	Earlier time.Duration
	RoseSeq uint64
	RoseAt  clock.Time
	// StoodAt is the most that the agent's clock can have read by then, if it has stepped back.
	StoodAt clock.Time
	// These are for distrust. What is dated up to Doubted gets Earlier too. Stamp dates the newest batch, and Stepped is when that last went back.
	Doubted, Stamp, Stepped clock.Time

	// The least sample is Least over the open window, and Before over the one before it.
	Least, Before time.Duration
	Opened        clock.Time
	Samples       int
}

// observe learns from a request whose clock is the one that dated its batch. An earlier release's entry keeps that release's rules.
// last is the highest number of the batches that have come.
func (f *offsetFilter) observe(r *Receipt, last uint64, version byte) {
	before := *f
	// The true offset is this, less the request's delay.
	most := r.Received.Sub(r.Sent)
	switch {
	case r.NotBefore == api.NotYetHeard:
	case r.NotBefore != 0:
		least := min(r.NotBefore, r.Received).Sub(r.Sent)
		if !f.Known || least > f.Applied || most < f.Applied-offsetTolerance {
			f.adopt(least)
		}
	case r.Held:
	case f.Known || f.confirm(most, r.Received):
		f.sample(most, r.Received)
	}
	switch {
	case !before.Known && f.Known:
		f.First, f.Earlier = r.ID.Seq, f.Applied
		// Those that overtook it went undated. To date it would put its traces long after their results, which would then have no path.
		if last > r.ID.Seq && version > version4 {
			f.First = last + 1
		}
	case f.Applied > before.Applied:
		f.Earlier, f.RoseSeq, f.RoseAt = min(f.Earlier, before.Applied), max(f.RoseSeq, r.ID.Seq), r.Sent
		if version >= version4 {
			f.StoodAt = max(f.StoodAt, r.Sent.Add(f.Applied-before.Applied))
			f.takeForOld(r)
		}
	case f.predatesStep(r):
		f.takeForOld(r)
	}
}

// takeForOld moves the boundary past a batch. The end of a backlog is neither late nor early, so it leads by the time that this may take to come.
func (f *offsetFilter) takeForOld(r *Receipt) {
	lead := 2 * min(max(r.Sent.Sub(cmp.Or(r.Newest, r.Sent)), 0), futureSlack)
	f.RoseSeq, f.RoseAt = max(f.RoseSeq, r.ID.Seq), max(f.RoseAt, min(r.Sent.Add(lead), f.StoodAt))
}

// distrust is for a sender that may not mark its backlog. One that it sends at the pace of its making, after its clock stepped back,
// is the same bytes as fresh results from a machine that stood still. So all counts as old that the clock can have read before the step.
// That ends once its newest batch is dated before the last such, and so was made after the step.
func (f *offsetFilter) distrust(r *Receipt, newest, rose bool) {
	if newest && r.Newest != 0 {
		if f.Stamp.Sub(r.Newest) > futureSlack && r.Sent.Sub(r.Newest) <= futureSlack {
			f.Doubted, f.Stepped = 0, r.Received
		}
		f.Stamp = r.Newest
	}
	// With no lower bound, the offset follows a step by up to three windows.
	if rose && r.Received.Sub(f.Stepped) > 3*offsetWindow {
		f.Doubted = f.StoodAt
	}
}

// predatesStep reports whether a batch shows that its sender, whose clock stepped back, is still sending what it measured
// before: it is dated after its own request, or is one more of a backlog.
func (f *offsetFilter) predatesStep(r *Receipt) bool {
	const rounding = 10 * time.Millisecond
	age := r.Sent.Sub(r.Newest)
	return r.Sent <= f.StoodAt && r.Newest != 0 && (age < -rounding || age > futureSlack && r.Newest <= f.RoseAt)
}

// confirm reports whether a first sample may be believed. Requests that waited out
// a pause or a partition arrive together, so theirs do not agree over time.
func (f *offsetFilter) confirm(sample time.Duration, now clock.Time) bool {
	if f.Opened == 0 || (sample-f.Least).Abs() > offsetTolerance {
		f.Least, f.Opened = sample, now
	}
	return sample.Abs() <= plausibleOffset || now.Sub(f.Opened) >= plausibleOffset
}

// sample is for a sender that gives no lower bound. Its least delayed request has to do.
func (f *offsetFilter) sample(sample time.Duration, now clock.Time) {
	switch {
	case !f.Known:
		*f = offsetFilter{Least: sample, Before: sample, Opened: now}
	case f.Samples >= offsetWindowSamples && now.Sub(f.Opened) >= offsetWindow:
		f.Before, f.Least, f.Opened, f.Samples = f.Least, sample, now, 0
	}
	f.Least = min(f.Least, sample)
	f.Samples++
	f.adopt(min(f.Least, f.Before))
}

func (f *offsetFilter) adopt(estimate time.Duration) {
	switch f.Known = true; {
	case estimate.Abs() <= offsetTolerance/2:
		f.Applied = 0
	case (estimate - f.Applied).Abs() > offsetTolerance:
		f.Applied = estimate
	}
}

// date returns what to add to a batch's times, and whether its age is known.
func (f *offsetFilter) date(r *Receipt) (offset time.Duration, known bool) {
	if offset = f.Applied; r.ID.Seq <= f.RoseSeq || r.Newest <= max(f.RoseAt, f.Doubted) {
		offset = min(offset, f.Earlier)
	}
	// A sender that shows no clock vouches for its own times, as a file does.
	known = f.Known && r.ID.Seq >= f.First || r.Sent == 0 && !r.Backlog
	if _, ok := credible(r.Newest.Add(offset), r.Received); known && ok || r.Newest == 0 {
		return offset, true
	}
	return r.Received.Sub(r.Newest) - unknownAge, false
}

// presume gives the likeliest date to a batch that date cannot prove. Its flows have other evidence, before and after it.
// usual is the offset that the agent last proved, which a restart seldom changes.
func (f *offsetFilter) presume(r *Receipt, usual time.Duration) evidence.Presumed {
	guess, most := offsetFilter{Applied: usual}, r.Received.Sub(r.Sent)
	var doubt time.Duration
	switch {
	case f.Known:
		guess.Applied = min(f.Applied, f.Earlier)
	case r.Sent == 0:
	case r.NotBefore > api.NotYetHeard:
		if least := min(r.NotBefore, r.Received).Sub(r.Sent); least > usual || most < usual-offsetTolerance {
			guess.adopt(least)
		}
	case most < usual-offsetTolerance:
		guess.adopt(most)
	case most > usual+plausibleOffset:
		doubt = most - usual // The request was late, or the clock is slow.
	}
	if _, ok := credible(r.Newest.Add(guess.Applied), r.Received); !ok {
		return evidence.Presumed{}
	}
	return evidence.Presumed{Unproved: true, Offset: guess.Applied, Doubt: doubt}
}

// credible caps a result's time at its arrival, and rejects one from the future.
func credible(at, received clock.Time) (clock.Time, bool) {
	return min(at, received), at <= received.Add(futureSlack)
}
