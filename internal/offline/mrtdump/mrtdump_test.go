package mrtdump

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/osrg/gobgp/v3/pkg/packet/mrt"
)

// bird.mrt is the two tables of testdata/bird.conf, as BIRD 2.0.12 dumps them with `mrt dump table "all*" to "bird.mrt"`.
func dump(t testing.TB) []byte {
	file, err := os.ReadFile("testdata/bird.mrt")
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func read(file []byte, ownASN uint32) (Networks, error) {
	return Read(bufio.NewReader(bytes.NewReader(file)), ownASN)
}

func zip(file []byte) *bytes.Buffer {
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	_, _ = zipper.Write(file)
	_ = zipper.Close()
	return &zipped
}

func TestEachPrefixGetsItsOrigin(t *testing.T) {
	zipped := zip(dump(t))
	encoder, _ := zstd.NewWriter(nil)
	for name, file := range map[string][]byte{"plain": dump(t), "gzip": zipped.Bytes(), "zstd": encoder.EncodeAll(dump(t), nil)} {
		networks, err := read(file, 0)
		if err != nil || !Is(bufio.NewReader(bytes.NewReader(file))) || networks.Local != 1 || bytes.Count(networks.Text, []byte("\n")) != 3 {
			t.Fatalf("%s: got %q, %d local, %v", name, networks.Text, networks.Local, err)
		}
		for _, want := range []string{"198.19.0.0/24 AS64510\n", "198.19.1.0/24 AS4200000001\n", "2001:db8:9::/48 AS64511\n"} {
			if !strings.Contains(string(networks.Text), want) {
				t.Errorf("%s: %q lacks %q", name, networks.Text, want)
			}
		}
	}
	if networks, _ := read(dump(t), 64496); !strings.Contains(string(networks.Text), "198.18.0.0/22 AS64496\n") {
		t.Errorf("the router's own prefix is not in %q", networks.Text)
	}
	for size := range zipped.Len() {
		if _, err := read(zipped.Bytes()[:size], 0); err == nil {
			t.Errorf("%d bytes of gzip pass for whole", size)
		}
	}
}

func TestADumpThatIsCutShortIsRefused(t *testing.T) {
	whole := dump(t)
	if _, err := read(whole[:len(whole)-1], 0); err == nil || !strings.Contains(err.Error(), "cut short") {
		t.Errorf("got %v", err)
	}
}

func TestTextIsNoDump(t *testing.T) {
	for _, text := range []string{"", zip([]byte("192.0.2.0/24 AS64500\n")).String(), "192.0.2.0/24 AS64500\n", "\xfe\xff\x00#\x00\r\x00\n\x001\x000\x00."} {
		if Is(bufio.NewReader(strings.NewReader(text))) {
			t.Errorf("%q is taken for one", text)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(dump(f))
	f.Fuzz(func(t *testing.T, file []byte) {
		if networks, err := read(file, 0); (err == nil) == (networks.Text == nil) {
			t.Errorf("got %q and %v", networks.Text, err)
		}
	})
}

// rib is a record of routes to 198.51.100.0/24, each given by its attributes.
func rib(kind mrt.MRTSubTypeTableDumpv2, routes ...[]byte) []byte {
	body := []byte{0, 0, 0, 0, 24, 198, 51, 100, 0, byte(len(routes))}
	for _, attributes := range routes {
		if kind == mrt.RIB_IPV4_UNICAST_ADDPATH {
			body = append(body, 0, 0, 0, 0)
		}
		body = append(append(body, 0, 0, 0, 0, 0, 0, 0, byte(len(attributes))), attributes...)
	}
	return append([]byte{0, 0, 0, 0, 0, byte(mrt.TABLE_DUMPv2), 0, byte(kind), 0, 0, 0, byte(len(body))}, body...)
}

func TestAPrefixsRoutesAreCountedOverAllItsRecords(t *testing.T) {
	from := func(asn byte) []byte { return []byte{0x40, 2, 6, 2, 1, 0, 0, 0, asn} }
	networks, err := read(slices.Concat(dump(t), rib(mrt.RIB_IPV4_UNICAST, from(66)), rib(mrt.RIB_IPV4_UNICAST_ADDPATH, from(1), from(1))), 0)
	if text := string(networks.Text); !strings.Contains(text, "198.51.100.0/24 AS1\n") || strings.Contains(text, "AS66") {
		t.Errorf("got %q, %v", text, err)
	}
}

func TestASteeredPrefixIsNotTheRoutersOwn(t *testing.T) {
	emptyPathAndNoExport := []byte{0x40, 2, 0, 0xc0, 8, 4, 0xff, 0xff, 0xff, 1}
	networks, err := read(slices.Concat(dump(t), rib(mrt.RIB_IPV4_UNICAST, emptyPathAndNoExport)), 64496)
	if err != nil || strings.Contains(string(networks.Text), "198.51.100.0") {
		t.Errorf("got %q, %v", networks.Text, err)
	}
}
