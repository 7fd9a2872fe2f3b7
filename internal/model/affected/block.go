package affected

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"

	"go4.org/netipx"

	"hopscope/internal/base/fields"
)

const (
	blockVersion = 1
	// blockPrefixes bounds what a search for one prefix decodes.
	blockPrefixes = 2048
)

// Block holds the rows of some prefixes, which all lie between From and To.
//
// Data is a version, the sites' names, the distinct sets of sites, and a line for each prefix: how many bytes
// of its binary form it shares with the last, the rest of them, the number of its set, and its measured sites.
type Block struct {
	From, To netip.Addr
	Data     []byte
}

func (s *Set) blocks() (blocks []Block) {
	for prefixes := range slices.Chunk(s.keys(), blockPrefixes) {
		blocks = append(blocks, s.block(prefixes))
	}
	return blocks
}

func appendText[T ~string | ~[]byte](dst []byte, text T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

func (s *Set) block(prefixes []netip.Prefix) Block {
	b, numbers := Block{From: prefixes[0].Addr()}, map[Sites]int{}
	var sets, lines, last []byte
	var used Sites
	for _, prefix := range prefixes {
		c := s.cells[prefix]
		if _, known := numbers[c.all]; !known {
			numbers[c.all], sets, used = len(numbers), appendText(sets, c.all), used.Or(c.all)
		}
		// The length goes first, since neighbours tend to share it.
		key, shared := append([]byte{byte(prefix.Bits() + 1), byte(prefix.Addr().BitLen())}, prefix.Addr().AsSlice()[:(prefix.Bits()+7)/8]...), 0
		for shared < min(len(key), len(last)) && key[shared] == last[shared] {
			shared++
		}
		lines, last = appendText(append(lines, byte(shared)), key[shared:]), key
		lines = binary.AppendUvarint(lines, uint64(numbers[c.all]))
		for i := range c.measured.each() {
			lines = binary.AppendUvarint(lines, uint64(i+1))
		}
		lines = append(lines, 0)
		if end := netipx.PrefixLastIP(prefix); b.To.Less(end) {
			b.To = end
		}
	}
	b.Data = binary.AppendUvarint([]byte{blockVersion}, uint64(len(s.names)))
	for i, name := range s.names {
		if !used.has(i) {
			name = ""
		}
		b.Data = appendText(b.Data, name)
	}
	b.Data = slices.Concat(b.Data, binary.AppendUvarint(nil, uint64(len(numbers))), sets, lines)
	return b
}

// line is one prefix of a block. Its sites are places in the block's names.
type line struct {
	prefix   netip.Prefix
	all      Sites
	measured []int
}

var errLine = errors.New("a line names no prefix or no site")

// read gives each line until see returns false. The line is valid only during the call.
func (b *Block) read(see func(names []string, l *line) (more bool)) error {
	in := fields.NewReader(b.Data)
	count := func(what string) int { return in.UpTo(len(in.Rest()), what) }
	in.Version(blockVersion)
	names := make([]string, count("sites"))
	for i := range names {
		names[i] = string(in.Take(count("a name's bytes")))
	}
	sets := make([]Sites, count("sets"))
	for i := range sets {
		sets[i] = Sites(in.Take(count("a set's bytes")))
		for site := range sets[i].each() {
			if site >= len(names) {
				in.Fail(errLine)
			}
		}
	}
	var l line
	for key := []byte{}; len(in.Rest()) > 0; {
		key = key[:in.UpTo(len(key), "shared bytes")]
		key = append(key, in.Take(count("a prefix's bytes"))...)
		set, ok := in.UpTo(len(sets), "a set's number"), false
		l.measured = l.measured[:0]
		for site := in.UpTo(len(names), "a site"); site != 0; site = in.UpTo(len(names), "a site") {
			l.measured = append(l.measured, site-1)
		}
		if l.prefix, ok = prefixOf(key); !ok || set == len(sets) {
			in.Fail(errLine)
		}
		if in.Err() != nil {
			break
		}
		if l.all = sets[set]; !see(names, &l) {
			break
		}
	}
	return in.Err()
}

func prefixOf(key []byte) (prefix netip.Prefix, ok bool) {
	if len(key) < 2 || key[0] == 0 {
		return prefix, len(key) == 2
	}
	var full [16]byte
	copy(full[:], key[2:])
	addr, _ := netip.AddrFromSlice(full[:min(key[1]/8, 16)])
	prefix = netip.PrefixFrom(addr, int(key[0])-1)
	return prefix, prefix.IsValid()
}

// mayHold reports whether any of its prefixes can overlap the given one.
func (b *Block) mayHold(prefix netip.Prefix) bool {
	return !b.To.Less(prefix.Addr()) && !netipx.PrefixLastIP(prefix).Less(b.From)
}
