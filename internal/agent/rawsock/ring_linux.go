package rawsock

import (
	"encoding/binary"
	"errors"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
)

const (
	// frameSize holds the longest ICMP error, and the ring's own header.
	frameSize = 2048
	blockSize = 64 << 10
	minFrames = 1024
	maxFrames = 16384
)

// ring is a packet socket whose packets, with the kernel's timestamps, are read
// from shared memory without system calls.
type ring struct {
	fd     int
	frames []byte
	next   int
	drops  uint64
}

func openRing(etherType uint16, program []bpf.Instruction, rate float64) (*ring, error) {
	// With no protocol yet, nothing arrives before the filter is in place.
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	r := &ring{fd: fd}
	if err := r.setUp(etherType, program, max(minFrames, min(int(rate), maxFrames))); err != nil {
		return nil, errors.Join(err, r.close())
	}
	return r, nil
}

func (r *ring) setUp(etherType uint16, program []bpf.Instruction, frames int) error {
	raw, err := bpf.Assemble(program)
	if err != nil {
		return err
	}
	filter := make([]unix.SockFilter, len(raw))
	for i, in := range raw {
		filter[i] = unix.SockFilter{Code: in.Op, Jt: in.Jt, Jf: in.Jf, K: in.K}
	}
	blocks := uint32(frames * frameSize / blockSize)
	request := unix.TpacketReq{Block_size: blockSize, Block_nr: blocks, Frame_size: frameSize, Frame_nr: blocks * blockSize / frameSize}
	if err := errors.Join(
		unix.SetsockoptSockFprog(r.fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}),
		unix.SetsockoptInt(r.fd, unix.SOL_PACKET, unix.PACKET_VERSION, unix.TPACKET_V2),
		unix.SetsockoptTpacketReq(r.fd, unix.SOL_PACKET, unix.PACKET_RX_RING, &request),
	); err != nil {
		return err
	}
	if r.frames, err = unix.Mmap(r.fd, 0, int(blocks)*blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return err
	}
	networkOrder := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, etherType))
	return unix.Bind(r.fd, &unix.SockaddrLinklayer{Protocol: networkOrder})
}

// receive reads at most one lap, so that a flood cannot hold the agent here.
func (r *ring) receive(handle func(clock.Time, []byte)) {
	// Kernel timestamps follow the system clock, which clock.Now does not after a step.
	offset := clock.Now() - clock.From(time.Now())
	for range len(r.frames) / frameSize {
		frame := r.frames[r.next:][:frameSize]
		h := (*unix.Tpacket2Hdr)(unsafe.Pointer(&frame[0]))
		status := atomic.LoadUint32(&h.Status)
		if status&unix.TP_STATUS_USER == 0 {
			return
		}
		b := frame[h.Net:][:h.Snaplen]
		// The kernel would not check these either.
		if status&(unix.TP_STATUS_CSUMNOTREADY|unix.TP_STATUS_CSUM_VALID) != 0 {
			packet.FinishChecksum(b)
		}
		handle(clock.Time(h.Sec)*1e9+clock.Time(h.Nsec)+offset, b)
		atomic.StoreUint32(&h.Status, unix.TP_STATUS_KERNEL)
		r.next = (r.next + frameSize) % len(r.frames)
	}
}

func (r *ring) dropped() uint64 {
	// Reading the statistics resets them.
	if stats, err := unix.GetsockoptTpacketStats(r.fd, unix.SOL_PACKET, unix.PACKET_STATISTICS); err == nil {
		r.drops += uint64(stats.Drops)
	}
	return r.drops
}

func (r *ring) close() (err error) {
	if r.frames != nil {
		err = unix.Munmap(r.frames)
	}
	return errors.Join(err, unix.Close(r.fd))
}
