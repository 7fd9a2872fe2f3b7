package affected

import (
	"encoding/binary"
	"errors"
	"math/bits"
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
	for entries := range slices.Chunk(s.inOrder(), blockPrefixes) {
		blocks = append(blocks, s.block(entries))
	}
	return blocks
}

func appendText[T ~string | ~[]byte](dst []byte, text T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

func (s *Set) block(entries []entry) Block {
	b, numbers := Block{From: entries[0].prefix.Addr()}, map[Sites]int{}
	var sets, lines, key, last []byte
	var used Sites
	for _, e := range entries {
		number, known := numbers[e.all]
		if !known {
			number = len(numbers)
			numbers[e.all], sets, used = number, appendText(sets, e.all), used.Or(e.all)
		}
		// The length goes first, since neighbours tend to share it.
		addr, length, shared := e.prefix.Addr(), e.prefix.Bits(), 0
		key, _ = addr.AppendBinary(append(key[:0], byte(length+1), byte(addr.BitLen()))) // It never fails.
		key = key[:2+(length+7)/8]
		for shared < min(len(key), len(last)) && key[shared] == last[shared] {
			shared++
		}
		lines = binary.AppendUvarint(appendText(append(lines, byte(shared)), key[shared:]), uint64(number))
		key, last = last, key
		for i := range e.measured.each() {
			lines = binary.AppendUvarint(lines, uint64(i+1))
		}
		lines = append(lines, 0)
		if end := netipx.PrefixLastIP(e.prefix); b.To.Less(end) {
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
	// set is the number of all in the block.
	set int
}

// renumbering turns one block's sites into a set's.
type renumbering struct {
	set *Set
	// sites is by place in the block's names, and sets by number.
	sites, sets []Sites
}

func (r *renumbering) site(names []string, at int) Sites {
	if r.sites == nil {
		r.sites = make([]Sites, len(names))
	}
	if r.sites[at] == "" {
		r.sites[at] = r.set.Site(names[at])
	}
	return r.sites[at]
}

func (r *renumbering) cellOf(names []string, l *line) (c cell) {
	for len(r.sets) <= l.set {
		r.sets = append(r.sets, "")
	}
	if r.sets[l.set] == "" {
		var all []byte
		for at := range l.all.each() {
			site := r.site(names, at)
			all = append(all, make([]byte, max(0, len(site)-len(all)))...)
			all[len(site)-1] |= site[len(site)-1]
		}
		r.sets[l.set] = Sites(all)
	}
	for _, at := range l.measured {
		c.measured = c.measured.Or(r.site(names, at))
	}
	c.all = r.sets[l.set].Or(c.measured)
	return c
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
		if n := len(sets[i]); n > 0 && 8*(n-1)+max(bits.Len8(sets[i][n-1]), 1) > len(names) {
			in.Fail(errLine)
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
		if l.all, l.set = sets[set], set; !see(names, &l) {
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
