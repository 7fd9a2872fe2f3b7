package archive

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/tier"
)

// A parcel ends once it has both of these. The second is above the periods that change between two parcels, or none would be the last.
const parcelBytes, parcelPeriods = 16 << 20, 16

// order asks another node for the periods that differ.
type order struct {
	// Need is the least stamp that is of use.
	Need clock.Time
	Have map[period]summary
	// Keep is the orderer's. A sender that has expired something younger gives no periods, unless EvenShortened is set.
	Keep          time.Duration
	EvenShortened bool
	// EvenBehind asks a node whose disk is short for whatever it has beyond the orderer's file, which is at Stamp, and may be Mixed.
	// With AcrossGap, the queued additions need not follow that.
	EvenBehind, Mixed, AcrossGap bool
	Stamp                        clock.Time
	// Digest asks for that of the inherited periods, and OnlyInherited for no others.
	Digest, OnlyInherited bool
	// Account asks for the list of those, and may come with a Notice.
	Account bool
	Notice  notice
}

// parcel answers an order.
type parcel struct {
	// Stamp is the sender's. If the sender is Stuck too, there is nothing else.
	Stamp   clock.Time
	Stuck   bool
	Periods []packed
	// Additions follow the orderer's file. The sender has had no room for them.
	Additions []*tier.Addition
	// Whole is set if the orderer has all as of Stamp, once it has taken the Periods and dropped the Surplus.
	Whole   bool
	Surplus []period
	// Exported is how far the sender knows remote write to have got.
	Exported clock.Time
	// Expired is the sender's numExpired. Shortened is set if it would have sent periods, but for the order's Keep.
	Expired   clock.Time
	Shortened bool
	Standing  standing
	Holds     holding
	// Trouble is why the sender's last step failed.
	Trouble string
	Leaving bool
	Digest  uint64
	// Follows is set if the sender's file is known to be of the cluster's log. Steps counts its tries to bring that further.
	Follows   bool
	Steps     uint64
	Keep      time.Duration
	Inherited map[period]summary
}

func (p *parcel) filled() bool { return p.Whole || len(p.Periods) > 0 }

type packed struct {
	Period       period
	Summary      summary
	Keys, Values [][]byte
}

// unwanted returns the periods that an order does not ask for.
func (t tx) unwanted(o order) map[period]summary {
	if !o.OnlyInherited {
		return o.Have
	}
	all := t.manifest()
	maps.DeleteFunc(all, func(p period, _ summary) bool { return p.isInherited() })
	maps.Copy(all, o.Have)
	return all
}

// pack starts with the periods that have changed least lately.
func (t tx) pack(have map[period]summary, keep time.Duration, most int) (*parcel, error) {
	own, out := t.manifest(), &parcel{Stamp: t.number(numStamp), Expired: t.number(numExpired)}
	differing := slices.DeleteFunc(slices.Collect(maps.Keys(own)), func(p period) bool {
		if p.isInherited() {
			return !own[p].beats(have[p]) || t.expired(p, own[p], out.Stamp)
		}
		// The orderer may keep less for want of room.
		if _, has := have[p]; !has && keep != 0 && keep < t.keep && out.Stamp.Sub(own[p].Stamp) > keep {
			out.Expired = max(out.Expired, own[p].Stamp)
			return true
		}
		return own[p] == have[p]
	})
	slices.SortFunc(differing, func(a, b period) int { return cmp.Compare(own[a].Stamp, own[b].Stamp) })
	for _, p := range differing {
		if most <= 0 && len(out.Periods) >= parcelPeriods {
			return out, nil
		}
		one, size, err := t.packOne(p)
		if err != nil {
			return nil, err
		}
		out.Periods, most = append(out.Periods, one), most-size
	}
	out.Whole, out.Surplus = true, slices.DeleteFunc(slices.Collect(maps.Keys(have)), func(p period) bool { return p.isInherited() || own[p] != summary{} })
	return out, nil
}

func (t tx) packOne(p period) (one packed, size int, err error) {
	one = packed{Period: p, Summary: t.summary(p)}
	err = t.values(p, func(key, sealed []byte) {
		one.Keys, one.Values, size = append(one.Keys, bytes.Clone(key)), append(one.Values, bytes.Clone(sealed)), size+len(sealed)
	})
	return one, size, err
}

// put replaces a period.
func (t tx) put(one packed) error {
	if err := t.drop(one.Period); err != nil {
		return err
	}
	bucket, err := t.touch(one.Period, one.Summary)
	for i := 0; err == nil && i < len(one.Keys); i++ {
		err = bucket.Put(one.Keys[i], one.Values[i])
	}
	return err
}

func (t tx) take(in *parcel) (err error) {
	for i := 0; err == nil && i < len(in.Periods); i++ {
		if one := in.Periods[i]; one.Period.isInherited() {
			err = t.inherit(one)
		} else {
			err = t.put(one)
		}
	}
	return err
}

func (t tx) unpack(in *parcel) error {
	saved, err := t.bequeath(t.displaced(in))
	if saved {
		err = t.take(in)
	}
	if err != nil {
		return err
	}
	if !in.Whole || !saved {
		return t.setNumber(numMixed, max(t.number(numMixed), in.Stamp))
	}
	for _, p := range in.Surplus {
		err = errors.Join(err, t.drop(p))
	}
	return errors.Join(err, t.setNumber(numExpired, in.Expired), t.settle(in.Stamp))
}

// settle takes the periods to be all that there is as of a stamp.
func (t tx) settle(stamp clock.Time) error {
	return errors.Join(t.setNumber(numMixed, 0), t.setStamp(stamp))
}
