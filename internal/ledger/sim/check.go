package sim

import (
	"encoding/binary"
	"fmt"
	"hash/crc64"
	"io"
)

var crcTable = crc64.MakeTable(crc64.ECMA)

// checker holds what the whole cluster has done. Applying an entry on any node
// counts as acknowledging it.
type checker struct {
	digests   map[uint64]uint64 // of all entries up to an index
	acked     uint64
	leaders   map[uint64]string
	violation error
	// onAck, if set, is given each entry as it is acknowledged.
	onAck func(data []byte)

	// Acks and Reads count checked answers; Digest identifies the run.
	Acks, Reads int
	Digest      uint64
}

func newChecker() checker {
	return checker{digests: map[uint64]uint64{}, leaders: map[uint64]string{}}
}

func (w *World) failf(format string, args ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf("violation: at %v: %s", w.now.Sub(epoch), fmt.Sprintf(format, args...))
	}
}

func (w *World) checkLeader(addr string, term uint64) {
	if other, ok := w.leaders[term]; ok && other != addr {
		w.failf("%s and %s both lead term %d", other, addr, term)
	}
	w.leaders[term] = addr
}

// machine is a state machine whose state is a digest of its entries.
type machine struct {
	node          *node
	index, digest uint64
}

func chain(digest, index uint64, data []byte) uint64 {
	return crc64.Update(digest^index, crcTable, data)
}

func (m *machine) Apply(index uint64, data []byte) {
	w := m.node.world
	m.index, m.digest = index, chain(m.digest, index, data)
	if m.node.forked && m.node.life.core.Status().Joining {
		return
	}
	if index > w.acked {
		if m.digest != chain(w.digests[w.acked], index, data) {
			w.failf("%s applied entry %d without acknowledged entries before it", m.node.addr, index)
		}
		w.digests[index], w.acked = m.digest, index
		if w.Acks++; w.onAck != nil {
			w.onAck(data)
		}
		w.Digest = m.digest ^ uint64(w.now)
	}
	m.check()
}

func (m *machine) check() {
	if w := m.node.world; w.digests[m.index] != m.digest && (!m.node.forked || !m.node.life.core.Status().Joining) {
		w.failf("%s has a log up to entry %d that differs from the acknowledged one", m.node.addr, m.index)
	}
}

func (m *machine) Restore(index uint64, r io.Reader) error {
	m.index = index
	err := binary.Read(r, binary.LittleEndian, &m.digest)
	if err == nil {
		m.check()
	}
	return err
}
