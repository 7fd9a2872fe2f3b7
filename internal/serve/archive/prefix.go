package archive

import (
	"context"
	"net/netip"

	"hopscope/internal/model/api"
	"hopscope/internal/model/series"
)

// StoredAs returns the prefix under which the probes to another were stored in a period: itself, or else the longest around it.
// Lists change, so today, under which they would be stored now, counts only if it lies elsewhere.
func (a *Archive) StoredAs(ctx context.Context, asked, today netip.Prefix, during api.Period) (netip.Prefix, error) {
	found := asked
	err := a.readPeriod(ctx, during, func(t tx) error {
		if stored, err := t.holds(within(asked), during); stored || err != nil {
			return err
		}
		var others []netip.Prefix
		if !today.Overlaps(asked) {
			others = append(others, today)
		}
		for bits := asked.Bits() - 1; bits >= 0; bits-- {
			others = append(others, netip.PrefixFrom(asked.Addr(), bits).Masked())
		}
		for _, other := range others {
			if stored, err := t.holds(exactly(series.PrefixKey(other)), during); stored || err != nil {
				found = other
				return err
			}
		}
		return nil
	})
	return found, err
}

func (t tx) holds(s subject, during api.Period) (stored bool, err error) {
	for p := range t.each(hours, during.From, during.To) {
		_, err = t.scan(p, s.span, func(row series.Row) { stored = stored || s.wants == nil || s.wants(row.Key) })
		if stored || err != nil {
			break
		}
	}
	return stored, err
}
