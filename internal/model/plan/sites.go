package plan

import (
	"encoding/binary"
	"iter"
	"math"
)

// SiteWeights says how much of a prefix's traffic each site sends. If it is empty, all send alike.
// It is packed in a string so that targets stay small and comparable.
type SiteWeights string

// With adds a site.
func (s SiteWeights) With(site string, weight float64) SiteWeights {
	b := binary.LittleEndian.AppendUint64(nil, math.Float64bits(weight))
	return s + SiteWeights(binary.LittleEndian.AppendUint32(b, uint32(len(site)))) + SiteWeights(site)
}

// All yields each site with its weight.
func (s SiteWeights) All() iter.Seq2[string, float64] {
	const head = 8 + 4
	return func(yield func(string, float64) bool) {
		for rest := string(s); rest != ""; {
			b := []byte(rest[:head])
			end := head + int(binary.LittleEndian.Uint32(b[8:]))
			if !yield(rest[head:end], math.Float64frombits(binary.LittleEndian.Uint64(b))) {
				return
			}
			rest = rest[end:]
		}
	}
}

// At returns a site's weight, and whether it is listed.
func (s SiteWeights) At(site string) (float64, bool) {
	for name, weight := range s.All() {
		if name == site {
			return weight, true
		}
	}
	return 0, false
}

// ServedBy returns the targets of one site, with their weights there.
func ServedBy(site string, targets []Target) (served []Target) {
	for _, t := range targets {
		if weight, listed := t.Sites.At(site); listed {
			t.Weight, t.Sites = weight, ""
		}
		if t.Sites == "" {
			served = append(served, t)
		}
	}
	return served
}
