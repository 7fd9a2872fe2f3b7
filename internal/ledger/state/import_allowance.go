package state

import (
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
)

// All imports share one allowance, since each flow or link takes about 1 KB on the map until it expires.
var importAllowance = allowance{"flows and links", 1_250_000, 150}

// ChargeImport holds a chunk's growth against the allowance, which the caller knows to be whole again no sooner than a time.
// It returns the new such time, for ImportChargeEntry. A refused chunk never reaches the log.
func (s *State) ChargeImport(whole, now clock.Time, g Growth) (clock.Time, error) {
	a := importAllowance
	next := a.spend(max(whole, s.ImportsWhole), now, g.Flows+g.Links)
	if next > a.spend(0, now, a.burst) {
		return whole, api.Errorf(api.TooLarge,
			"imports may add %d %s at once and then %d a second, and have used that up; all of it is back in %v. Import the same files again then: records that are saved count once",
			a.burst, a.what, a.perSecond, max(whole, s.ImportsWhole).Sub(now).Round(time.Minute))
	}
	return next, nil
}

// ImportChargeEntry tells every node how much of the allowance is used. The next makes up for one that is lost.
func ImportChargeEntry(whole clock.Time) []byte {
	return appendNumbers(newEntry(kindImportCharge, 0, 0), int64(whole))
}

func (s *State) applyImportCharge(body []byte) Outcome {
	in := readEntry(body)
	s.ImportsWhole = max(s.ImportsWhole, clock.Time(in.Varint()))
	return Outcome{Err: in.Err()}
}
