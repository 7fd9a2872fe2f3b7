package recording

import (
	"slices"

	"hopscope/internal/model/api"
)

// A record's id follows from how it is read, and other tools' files are read better than they
// were. A cluster may hold the same measurement under the id that an earlier release gave it.
// So each change to what a released parser makes of a file needs a new reading here.
// mtr has none: its reports have no time, so a poorer reading gives different ones the same id.

// reading is a way to read other tools' files. Greater ones are older.
type reading uint8

const (
	current reading = iota
	// tooBigIsAHop took "packet too big" for an answer from the hop that was probed, and a null in a reply for a value.
	tooBigIsAHop
	// byAddress also told arrival by address alone, and knew no totals.
	byAddress
)

func (p *parser) digestOf(r *Record) api.RecordID {
	p.content = r.appendContent(p.content[:0])
	return hash(p.content)
}

// inEachReading adds records by add, and gives them the other digests that they have had.
func (p *parser) inEachReading(add func(*parser) error) error {
	first := len(p.records)
	if err := add(p); err != nil {
		return err
	}
	if p.earlier == nil {
		p.earlier = new(parser)
	}
	old, records := p.earlier, p.records[first:]
	for old.reading = current + 1; old.reading <= byAddress; old.reading++ {
		if old.reset(); add(old) != nil {
			continue // That release refused the file.
		}
		// Readings differ in their count of records only at the end.
		for i := range min(len(records), len(old.records)) {
			r := &records[i]
			if digest := p.digestOf(&old.records[i]); digest != p.digestOf(r) && !slices.Contains(r.former, digest) {
				r.former = append(r.former, digest)
			}
		}
	}
	return nil
}
