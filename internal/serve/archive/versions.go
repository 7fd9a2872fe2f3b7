package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/snappy"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
	"hopscope/internal/model/verdict"
	"hopscope/internal/tier"
)

// A day's versions of a verdict lie under its id, one of these, and then their order. Evidence is apart, since it is large and seldom read.
const briefPart, evidencePart = "\x00b", "\x00e"

// evidenceKey keeps each spell's apart, and within that the case for a name from the harm that was left when it was taken back.
func evidenceKey(v *verdict.Verdict) string {
	return fmt.Sprint(v.ID+evidencePart, int64(v.Shown), v.Recurrences, slices.Contains(withdrawals, v.ReasonCode))
}

// A brief is a version with no more of its evidence than the low end of its size, since only a day's last evidence is kept.
type brief struct {
	verdict.Verdict
	Low *float64 `json:"low,omitempty"`
}

func (t tx) addVersions(a *tier.Addition) error {
	for i, v := range a.Verdicts {
		var err error
		kept := brief{Verdict: v}
		if v.Evidence != nil {
			kept.Low, err = &v.Evidence.Low, t.putJSON(a.Stamp, []byte(evidenceKey(&v)), v.Evidence)
		}
		if kept.Evidence = nil; err == nil {
			err = t.putJSON(a.Stamp, binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte(v.ID+briefPart), uint64(a.Stamp)), uint32(i)), kept)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t tx) putJSON(stamp clock.Time, key []byte, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return t.putRecord(versions, stamp, key, snappy.Encode(nil, text))
}

// countVersions finds a day that has lost some, which a look-up by key would pass over.
func (t tx) countVersions() error {
	for p, s := range t.versionDays {
		cursor := t.periods.Bucket(p[:]).Cursor()
		for key, _ := cursor.First(); key != nil; key, _ = cursor.Next() {
			s.Sent--
		}
		if s.Sent != 0 {
			return damage{p}
		}
	}
	return nil
}

// readJSON returns the values whose keys start alike, oldest first.
func readJSON[T any](t tx, start string) (all []T, _ error) {
	for p := range t.versionDays {
		cursor := t.periods.Bucket(p[:]).Cursor()
		for key, sealed := cursor.Seek([]byte(start)); bytes.HasPrefix(key, []byte(start)); key, sealed = cursor.Next() {
			value, err := openJSON[T](p, key, sealed)
			if err != nil {
				return nil, err
			}
			all = append(all, value)
		}
	}
	return all, nil
}

func openJSON[T any](p period, key, sealed []byte) (value T, _ error) {
	packed, err := unseal(key, sealed)
	if err != nil {
		return value, damage{p}
	}
	text, err := snappy.Decode(nil, packed)
	err = errors.Join(err, json.Unmarshal(text, &value))
	return value, err
}

func (t tx) addEvidence(v *verdict.Verdict) error {
	if v.Evidence != nil {
		return nil
	}
	all, err := readJSON[verdict.Evidence](t, evidenceKey(v))
	if len(all) > 0 {
		v.Evidence = &all[len(all)-1]
	}
	return err
}

// Verdict returns the last version of one that the log's state has forgotten.
func (a *Archive) Verdict(ctx context.Context, id string) (found verdict.Verdict, _ error) {
	err := a.read(ctx, func(t tx) error {
		all, err := readJSON[verdict.Verdict](t, id+briefPart)
		if err = cmp.Or(err, t.countVersions()); err != nil || len(all) == 0 {
			return cmp.Or(err, error(api.Errorf(api.NotFound, "there is no verdict %q", id)))
		}
		// A late window stores an earlier version again.
		slices.SortStableFunc(all, func(a, b verdict.Verdict) int { return cmp.Compare(a.Watermark, b.Watermark) })
		found = all[len(all)-1]
		return t.addEvidence(&found)
	})
	return found, err
}

// lives returns all versions, oldest first, of each verdict that has ever listed a network.
func (t tx) lives(now Present, asn uint32) (map[string][]verdict.Verdict, error) {
	lives := map[string][]verdict.Verdict{}
	for p := range t.each(blames, 0, never) {
		if _, err := t.scan(p, series.Blame.Of(asn).Under(), func(row series.Row) {
			_, id := row.Key.ASN()
			lives[id] = nil
		}); err != nil {
			return nil, err
		}
	}
	for v := range now.versions {
		if slices.Contains(v.ASNs, asn) {
			lives[v.ID] = nil
		}
	}
	for v := range now.versions {
		if life, wanted := lives[v.ID]; wanted {
			lives[v.ID] = append(life, *v)
		}
	}
	for id, recent := range lives {
		stored, err := readJSON[verdict.Verdict](t, id+briefPart)
		if err != nil {
			return nil, err
		}
		lives[id] = slices.Concat(stored, recent)
		slices.SortStableFunc(lives[id], func(a, b verdict.Verdict) int { return cmp.Compare(a.Watermark, b.Watermark) })
	}
	return lives, t.countVersions()
}

func (now Present) versions(yield func(*verdict.Verdict) bool) {
	for _, list := range now.Verdicts {
		for i := range list {
			if !yield(&list[i]) {
				return
			}
		}
	}
}

func (now Present) has(id string) bool {
	for v := range now.versions {
		if v.ID == id {
			return true
		}
	}
	return false
}
