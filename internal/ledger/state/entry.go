package state

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"hopscope/internal/base/fields"
	"hopscope/internal/model/clock"
)

// An entry is a version, a kind, a ticket, and a body that depends on the kind.
// Applying any entry twice has the effect of applying it once, so a proposer
// that is unsure may always propose again.
const (
	entryVersion    = 7
	entryHeaderSize = 2 + 8
)

type kind byte

const (
	kindBatch kind = iota + 1
	kindChunk
	kindCut
	kindAnswer
	kindSettingPart
	kindChange
	kindTier
	kindCommand
	kindImportCharge
	kindAffected
	// kindInheritedPart is kindSettingPart for a list that an earlier release took in another history.
	kindInheritedPart
)

// ErrNewerEntry means that a later version of the program wrote an entry. A
// replica that skipped it would silently differ from the rest, so it must stop.
var ErrNewerEntry = errors.New("the log holds an entry from a newer version of hopscope; upgrade this node")

var errShortEntry = errors.New("the entry is cut short")

// Ticket lets a proposer recognise its entry's Outcome. Zero is for nobody.
type Ticket uint64

func newEntry(k kind, ticket Ticket, bodySize int) []byte {
	entry := append(make([]byte, 0, entryHeaderSize+bodySize), entryVersion, byte(k))
	return binary.LittleEndian.AppendUint64(entry, uint64(ticket))
}

func jsonEntry(k kind, ticket Ticket, body any) ([]byte, error) {
	text, err := json.Marshal(body)
	if err != nil {
		return nil, fmt.Errorf("encode a log entry: %w", err)
	}
	return append(newEntry(k, ticket, len(text)), text...), nil
}

// CutEntry closes the evidence so far under the given cluster time.
func CutEntry(now clock.Time) []byte {
	return binary.AppendVarint(newEntry(kindCut, 0, binary.MaxVarintLen64), int64(now))
}

// CutEntryOf is a CutEntry that names its leader's history, by a number that each accepted loss changes.
func CutEntryOf(history uint64, now clock.Time) []byte {
	return binary.AppendUvarint(CutEntry(now), history)
}

// TierEntry starts an entry whose body, which the caller appends, State only passes on.
func TierEntry(ticket Ticket, bodySize int) []byte { return newEntry(kindTier, ticket, bodySize) }

// TierBody returns the body of a TierEntry, or nil for any other entry.
func TierBody(entry []byte) []byte {
	if len(entry) < entryHeaderSize || entry[0] != entryVersion || kind(entry[1]) != kindTier {
		return nil
	}
	return entry[entryHeaderSize:]
}

func appendNumbers(dst []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		dst = binary.AppendVarint(dst, n)
	}
	return dst
}

func appendText(dst []byte, text string) []byte {
	return append(appendNumbers(dst, int64(len(text))), text...)
}

// entryReader reads what appendNumbers and appendText wrote.
type entryReader struct{ fields.Reader }

func readEntry(body []byte) *entryReader { return &entryReader{fields.NewReader(body)} }

// count reads the length of a list whose items take a byte or more each.
func (r *entryReader) count() int {
	n := r.Varint()
	if n < 0 || n > int64(len(r.Rest())) {
		r.Fail(errShortEntry)
		return 0
	}
	return int(n)
}

func (r *entryReader) text() string { return string(r.Take(r.count())) }
