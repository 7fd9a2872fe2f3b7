package state

import (
	"cmp"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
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
	// First is the batch with which it became known. The clock may have stood still before that.
	First uint64
	// What was made before the offset last rose, by number or by the agent's time, gets Earlier.
	Earlier time.Duration
	RoseSeq uint64
	RoseAt  clock.Time
	// StoodAt is the most that the agent's clock can have read by then, if it has stepped back.
	StoodAt clock.Time

	// The least sample is Least over the open window, and Before over the one before it.
	Least, Before time.Duration
	Opened        clock.Time
	Samples       int
}

// observe learns from a request whose clock is the one that dated its batch. An earlier release's entry keeps that release's rules.
func (f *offsetFilter) observe(r *Receipt, earlier bool) {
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
	case f.Applied > before.Applied:
		f.Earlier, f.RoseSeq, f.RoseAt = min(f.Earlier, before.Applied), max(f.RoseSeq, r.ID.Seq), r.Sent
		if !earlier {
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
	if offset = f.Applied; r.ID.Seq <= f.RoseSeq || r.Newest <= f.RoseAt {
		offset = min(offset, f.Earlier)
	}
	// A sender that shows no clock vouches for its own times, as a file does.
	known = f.Known && r.ID.Seq >= f.First || r.Sent == 0 && !r.Backlog
	if _, ok := credible(r.Newest.Add(offset), r.Received); known && ok || r.Newest == 0 {
		return offset, true
	}
	return r.Received.Sub(r.Newest) - unknownAge, false
}

// credible caps a result's time at its arrival, and rejects one from the future.
func credible(at, received clock.Time) (clock.Time, bool) {
	return min(at, received), at <= received.Add(futureSlack)
}
