// Package mrtdump turns a router's table dump (RFC 6396) into a list of networks.
package mrtdump

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/osrg/gobgp/v3/pkg/packet/mrt"

	"hopscope/internal/model/api"
)

// longestRecord holds one prefix from thousands of peers.
const longestRecord = 16 << 20

var (
	gzipMagic  = []byte{0x1f, 0x8b}
	bzip2Magic = []byte("BZh")
	zstdMagic  = []byte{0x28, 0xb5, 0x2f, 0xfd}
)

// Networks is what a dump says.
type Networks struct {
	// Text has a prefix and its origin on each line.
	Text []byte
	// Local counts the prefixes that were left out for want of an AS path.
	Local int
}

// Is reports whether a file is for Read, and consumes nothing. A list in text may be gzipped too, but has no other packing.
func Is(file *bufio.Reader) bool {
	start, _ := file.Peek(file.Size())
	if bytes.HasPrefix(start, bzip2Magic) || bytes.HasPrefix(start, zstdMagic) {
		return true
	}
	if unzipped, err := gzip.NewReader(bytes.NewReader(start)); err == nil {
		start, _ = io.ReadAll(io.LimitReader(unzipped, mrt.MRT_COMMON_HEADER_LEN))
	}
	var header mrt.MRTHeader
	if header.DecodeFromBytes(start) != nil {
		return false
	}
	// Read says what is wrong with the other kinds.
	return startsTable(&header) || slices.Contains([]mrt.MRTType{mrt.TABLE_DUMP, mrt.BGP4MP, mrt.BGP4MP_ET}, header.Type)
}

func startsTable(h *mrt.MRTHeader) bool {
	return h.Type == mrt.TABLE_DUMPv2 && h.SubType == uint16(mrt.PEER_INDEX_TABLE)
}

// Read takes one dump, or several in a row. Routes with no AS path are the router's own network's, which is ownASN, or 0 if unknown.
func Read(file *bufio.Reader, ownASN uint32) (Networks, error) {
	plain, err := decompress(file)
	if err != nil {
		return Networks{}, err
	}
	defer plain.Close()
	records := bufio.NewReader(plain)
	all := ballot{at: map[netip.Prefix]int{}}
	for n := 1; ; n++ {
		found, err := next(records, n == 1)
		switch {
		case errors.Is(err, io.EOF):
			return all.networks(ownASN)
		case err != nil:
			return Networks{}, fmt.Errorf("record %d of the MRT dump: %w", n, err)
		case found != nil && found.prefix.Bits() > 0:
			all.add(found)
		}
		if len(all.prefixes)*shortestLine > api.MaxSettingBytes {
			return Networks{}, errTooLong
		}
	}
}

func decompress(file *bufio.Reader) (io.ReadCloser, error) {
	start, _ := file.Peek(len(zstdMagic))
	switch {
	case bytes.HasPrefix(start, gzipMagic):
		return gzip.NewReader(file)
	case bytes.HasPrefix(start, bzip2Magic):
		return io.NopCloser(bzip2.NewReader(file)), nil
	case bytes.HasPrefix(start, zstdMagic):
		decoder, err := zstd.NewReader(file)
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	}
	return io.NopCloser(file), nil
}

var errCutShort = errors.New("the file is cut short")

// next returns nil for a record that holds no unicast routes, and io.EOF only between records.
func next(records io.Reader, first bool) (*routes, error) {
	var start [mrt.MRT_COMMON_HEADER_LEN]byte
	_, err := io.ReadFull(records, start[:])
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, errCutShort
	}
	if err != nil {
		return nil, err
	}
	var header mrt.MRTHeader
	_ = header.DecodeFromBytes(start[:]) // It fails only on too few bytes.
	if header.Type != mrt.TABLE_DUMPv2 || first && !startsTable(&header) {
		return nil, errors.New("it is not of a TABLE_DUMP_V2; give a dump of the table, not of updates. A list in text may be packed only by gzip")
	}
	if header.Len > longestRecord {
		return nil, fmt.Errorf("it claims %d bytes, so the file is damaged", header.Len)
	}
	body := make([]byte, header.Len)
	_, err = io.ReadFull(records, body)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, errCutShort
	}
	if err != nil {
		return nil, err
	}
	return parseRoutes(mrt.MRTSubTypeTableDumpv2(header.SubType), body)
}
