package server

import (
	"bytes"
	"os"
	"testing"

	"hopscope/internal/ledger/state"
)

func TestADamagedNoteOfTheTimeIsIgnored(t *testing.T) {
	c := newCluster(t, 1, Config{})
	m := c[0]
	m.reboot()
	c.start()
	m.stop()
	recalls := func() (kept bool) {
		m.open()
		m.clocks.with(func(k *state.Timekeeper) { kept = k.Kept() })
		m.run()
		m.stop()
		return kept
	}
	if !recalls() {
		t.Fatal("a sound note is ignored")
	}
	note := must(os.ReadFile(m.timeNotePath()))
	_, rest, _ := bytes.Cut(note, []byte("median"))
	rest[bytes.IndexAny(rest, "0123456789")+3] ^= 1 // It is still a digit.
	if err := os.WriteFile(m.timeNotePath(), note, 0o600); err != nil {
		t.Fatal(err)
	}
	if recalls() {
		t.Error("a damaged note is believed")
	}
}
