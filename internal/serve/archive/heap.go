package archive

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"strings"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
)

// headBytes of a key lie in its mark, which is all of any key for IPv4.
const headBytes = 15

// mark stands for a row that still lies in its block. It holds no pointer, and is sorted without following any.
type mark struct {
	// head is the start of the key, padded with zeros, and then its length, or headBytes+1 for any longer one.
	head      [headBytes + 1]byte
	block, at uint32
}

func (m *mark) isCut() bool { return m.head[headBytes] > headBytes }

func (m *mark) row(blocks [][]byte) (key []byte, c series.Cell) {
	return series.RowAt(blocks[m.block], int(m.at))
}

// heap is one slot's rows as they came, and the stamp of the last addition that brought any.
type heap struct {
	slot  series.Slot
	stamp clock.Time
	// pages hold the marks. One slice would be copied several times over as it grew.
	pages [][]mark
}

type heaps map[series.Slot]*heap

func (h heaps) of(slot series.Slot, stamp clock.Time) *heap {
	if h[slot] == nil {
		h[slot] = &heap{slot: slot, pages: make([][]mark, 1)}
	}
	h[slot].stamp = max(h[slot].stamp, stamp)
	return h[slot]
}

func (h *heap) add(key []byte, block, at int) {
	const pageMarks = 8 << 10
	if len(h.pages[len(h.pages)-1]) == pageMarks {
		h.pages = append(h.pages, make([]mark, 0, pageMarks))
	}
	m := mark{block: uint32(block), at: uint32(at)}
	copy(m.head[:], key)
	m.head[headBytes] = byte(min(len(key), headBytes+1))
	page := &h.pages[len(h.pages)-1]
	*page = append(*page, m)
}

// sum adds up each key's rows, and empties the heap.
func (h *heap) sum(blocks [][]byte, pace *pacer) run {
	marks := slices.Concat(h.pages...)
	h.pages = nil
	sorter{blocks, pace}.sort(marks, 0)
	count := 0
	for i := range marks {
		if i == 0 || marks[i].head != marks[i-1].head || marks[i].isCut() {
			count++
		}
	}
	rows := make(run, 0, count)
	// The keys are cut from one string, which saves the collector a great many objects.
	var keys strings.Builder
	keys.Grow(count * headBytes)
	for some := range slices.Chunk(marks, paceRows) {
		warm(some, blocks)
		for i := range some {
			key, cell := some[i].row(blocks)
			if n := len(rows); n > 0 && string(rows[n-1].Key) == string(key) {
				rows[n-1].Add(cell)
				continue
			}
			keys.Write(key)
			rows = append(rows, series.Row{Key: series.Key(keys.String()[keys.Len()-len(key):]), Cell: cell})
		}
		pace.breathe()
	}
	return rows
}

// warm brings rows into the cache. Loads with nothing between them overlap, so this is far quicker than to miss each in turn.
func warm(marks []mark, blocks [][]byte) {
	const rowBytes = 20
	var sum byte
	for i := range marks {
		row := blocks[marks[i].block][marks[i].at:]
		sum += row[0] + row[min(rowBytes, len(row)-1)]
	}
	runtime.KeepAlive(sum)
}

// sorter puts marks in their keys' order, a byte at a time. That takes a third as long as to compare them.
type sorter struct {
	blocks [][]byte
	pace   *pacer
}

// sort is for marks whose heads agree before depth.
func (s sorter) sort(marks []mark, depth int) {
	const fewMarks = 48
	if len(marks) <= fewMarks || depth > headBytes {
		slices.SortFunc(marks, s.compare)
		return
	}
	var ends [256]int
	for i := range marks {
		ends[marks[i].head[depth]]++
	}
	if ends[marks[0].head[depth]] == len(marks) {
		s.sort(marks, depth+1)
		return
	}
	var next [256]int
	total := 0
	for b, count := range ends {
		next[b] = total
		total += count
		ends[b] = total
	}
	// Each swap puts one mark in its bucket for good. To go on down the bucket, and not chase the other mark, lets misses of the cache overlap.
	for left := len(marks); left > 0; {
		for b, end := range ends {
			for i := next[b]; i < end; i++ {
				to := &next[marks[i].head[depth]]
				marks[i], marks[*to] = marks[*to], marks[i]
				*to++
				left--
			}
		}
	}
	if len(marks) >= paceRows {
		s.pace.breathe()
	}
	start := 0
	for _, end := range ends {
		if end-start > 1 {
			s.sort(marks[start:end], depth+1)
		}
		start = end
	}
}

func (s sorter) compare(a, b mark) int {
	for _, at := range [...]int{0, 8} {
		x, y := binary.BigEndian.Uint64(a.head[at:]), binary.BigEndian.Uint64(b.head[at:])
		if x < y {
			return -1
		} else if x > y {
			return 1
		}
	}
	if !a.isCut() {
		return 0
	}
	x, _ := a.row(s.blocks)
	y, _ := b.row(s.blocks)
	return bytes.Compare(x, y)
}
