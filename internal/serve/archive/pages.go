package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"os"
)

// bbolt follows a file's offsets unchecked. Most bad ones make it panic, which safely catches. These end the process:
// an offset in an inline bucket, which it copies to the heap, a ring of branch pages, and a length that it allocates.
// Its own Check follows the same offsets, so they are read here first.

// The layout of bbolt's format 2.
const (
	pageHeader, elementSize, bucketHeader, metaSummed = 16, 16, 16, 56
	branchPage, leafPage, holdsBucket, longCount      = 1, 2, 1, 0xffff
)

var (
	native     = binary.NativeEndian
	errOffsets = fmt.Errorf("%w: a page points outside itself or its tree", errBroken)
)

// pages is a walk through a file that nothing is writing.
type pages struct {
	file *os.File
	size uint64
	seen []bool
	free []uint64
}

// checkPages reads the branches, and the leaves that hold buckets. That is about a hundredth of a large file.
func checkPages(path string) error {
	_, err := walkPages(path)
	return err
}

func walkPages(path string) (p pages, err error) {
	if p.file, err = os.Open(path); errors.Is(err, fs.ErrNotExist) {
		return p, nil
	} else if err != nil {
		return p, err
	}
	defer p.file.Close()
	info, err := p.file.Stat()
	meta := newestMeta(p.file)
	if err != nil || meta == nil {
		return p, err // bbolt judges a file with no sound meta page.
	}
	p.size = uint64(native.Uint32(meta[8:]))
	p.seen = make([]bool, min(uint64(info.Size())/p.size, native.Uint64(meta[40:])))
	if err = p.checkFreeList(native.Uint64(meta[32:])); err == nil {
		// The root holds the three buckets, and one of them the periods.
		err = p.checkBucket(meta[16:], 2)
	}
	return p, err
}

func newestMeta(file *os.File) (newest []byte) {
	at := int64(0)
	for range 2 {
		meta, sum := make([]byte, metaSummed+8), fnv.New64a()
		_, err := file.ReadAt(meta, at+pageHeader)
		sum.Write(meta[:metaSummed])
		if at = int64(os.Getpagesize()); err != nil || sum.Sum64() != native.Uint64(meta[metaSummed:]) {
			continue
		}
		if at = int64(native.Uint32(meta[8:])); newest == nil || native.Uint64(meta[48:]) > native.Uint64(newest[48:]) {
			newest = meta
		}
	}
	return newest
}

// claim reports whether a page is in the file, and nothing else has pointed at it.
func (p *pages) claim(id uint64) bool {
	if id >= uint64(len(p.seen)) || p.seen[id] {
		return false
	}
	p.seen[id] = true
	return true
}

// read returns a page with those that it overflows into.
func (p *pages) read(id uint64) ([]byte, error) {
	if !p.claim(id) {
		return nil, errOffsets
	}
	page := make([]byte, pageHeader)
	if _, err := p.file.ReadAt(page, int64(id*p.size)); err != nil {
		return nil, err
	}
	overflow := uint64(native.Uint32(page[12:]))
	for i := range overflow {
		if !p.claim(id + 1 + i) {
			return nil, errOffsets
		}
	}
	page = make([]byte, (1+overflow)*p.size)
	_, err := p.file.ReadAt(page, int64(id*p.size))
	return page, err
}

func (p *pages) checkFreeList(id uint64) error {
	page, err := p.read(id)
	if err != nil {
		return err
	}
	count, ids := uint64(native.Uint16(page[10:])), page[pageHeader:]
	if count == longCount {
		count, ids = native.Uint64(ids), ids[8:]
	}
	if count > uint64(len(ids)/8) {
		return errOffsets
	}
	// After a lost write it may list a page of the tree. The next write would go there, and can make a ring.
	for i := range count {
		if p.free = append(p.free, native.Uint64(ids[8*i:])); !p.claim(p.free[i]) {
			return errOffsets
		}
	}
	return nil
}

// checkBucket takes a bucket's value, and how many layers of buckets it may hold.
func (p *pages) checkBucket(value []byte, layers int) error {
	if len(value) < bucketHeader || layers < 0 {
		return errOffsets
	}
	if root := native.Uint64(value); root != 0 {
		_, err := p.checkTree(root, layers, nil)
		return err
	}
	return p.checkLeaf(value[bucketHeader:], 0)
}

// checkTree takes the key under which a page's parent lists it, or nil. bbolt finds that entry by the page's first key.
// If a lost write has left another, it keeps pointing at the page after freeing it, which makes a ring.
func (p *pages) checkTree(id uint64, layers int, first []byte) (isLeaf bool, _ error) {
	page, err := p.read(id)
	if err != nil {
		return false, err
	} else if first != nil && !bytes.Equal(first, keyOf(page[pageHeader:], native.Uint16(page[8:]))) {
		return false, errOffsets
	}
	children, isBranch := elementsOf(page, branchPage)
	if !isBranch {
		return true, p.checkLeaf(page, layers)
	}
	// A leaf's siblings are leaves.
	leaves := false
	for _, element := range children {
		if child := native.Uint64(element[8:]); !leaves || layers > 0 {
			leaves, err = p.checkTree(child, layers, keyOf(element, branchPage))
		} else if !p.claim(child) {
			err = errOffsets
		}
		if err != nil {
			break
		}
	}
	return false, err
}

func (p *pages) checkLeaf(page []byte, layers int) error {
	elements, isLeaf := elementsOf(page, leafPage)
	if !isLeaf {
		return errOffsets
	}
	for _, element := range elements {
		start := uint64(native.Uint32(element[4:])) + uint64(native.Uint32(element[8:]))
		end := start + uint64(native.Uint32(element[12:]))
		if end > uint64(len(element)) {
			return errOffsets
		}
		if native.Uint32(element)&holdsBucket != 0 {
			if err := p.checkBucket(element[start:end], layers-1); err != nil {
				return err
			}
		}
	}
	return nil
}

// keyOf returns an element's key, which is empty if it lies outside the page.
func keyOf(element []byte, kind uint16) []byte {
	fields := element
	if kind == leafPage {
		fields = element[4:]
	}
	start, size := uint64(native.Uint32(fields)), uint64(native.Uint32(fields[4:]))
	if start+size > uint64(len(element)) {
		return []byte{}
	}
	return element[start : start+size]
}

// elementsOf returns the rest of a page from each of its elements, whose offsets count from themselves.
func elementsOf(page []byte, kind uint16) (elements [][]byte, isKind bool) {
	if len(page) < pageHeader || native.Uint16(page[8:]) != kind {
		return nil, false
	}
	count := int(native.Uint16(page[10:]))
	if pageHeader+count*elementSize > len(page) {
		return nil, false
	}
	for i := range count {
		elements = append(elements, page[pageHeader+i*elementSize:])
	}
	return elements, true
}
