package evidence

import (
	"encoding/binary"
	"errors"
	"net/netip"

	"hopscope/internal/model/clock"
)

// Limits on what a batch says about borrowed flows.
const (
	MaxLoans = 256
	// MaxLoanPackets bounds those of one record.
	MaxLoanPackets = 1024
	// MaxBorrowPrefixes bounds Hello.Borrows.
	MaxBorrowPrefixes = 4096
)

// A LoanRecord is what one agent has done for a plan.Loan since its last batch. Its packets are not results:
// they are in no link's totals, and mean nothing until the cluster joins the sender's with the listener's.
type LoanRecord struct {
	ID uint64
	// Packets lists every probe that the sender sent, or every reply that the listener heard, between From and Until.
	From, Until clock.Time
	Packets     []LoanPacket
	// Void, if not 0, withdraws all that was reported between then and From, since the host may have dropped packets.
	Void clock.Time
	// Refused is set if the agent will not take its part.
	Refused bool
	// Slotted is the listener's word that the two must not send at the same time.
	Slotted bool
}

// LoanPacket is a borrowed probe, or a reply to one.
type LoanPacket struct {
	// At is on the agent's own clock, and is encoded exactly.
	At clock.Time
	// Router is set on a reply that says that the TTL ran out.
	Router netip.Addr
	ID     uint16
	// TTL is the hop that a probe was aimed at, or 0 for the destination. In a reply it is the TTL left.
	TTL   uint8
	Flags HopFlags
}

func (b *Batch) validateLoans() error {
	for i := range b.Loans {
		l := &b.Loans[i]
		if b.Recorded || !validTime(l.From) || !validTime(l.Until) || !validTime(l.Void) {
			return errors.New("a borrowed flow's record needs a live agent and valid times")
		}
		for _, p := range l.Packets {
			if !validTime(p.At) {
				return errTime
			}
		}
		if err := overLimit("packets of a borrowed flow", len(l.Packets), MaxLoanPackets); err != nil {
			return err
		}
	}
	return overLimit("borrowed flows", len(b.Loans), MaxLoans)
}

func (h *Hello) validateBorrows() error {
	for _, p := range h.Borrows {
		if !p.IsValid() {
			return errors.New("one of the prefixes to borrow from is not valid")
		}
	}
	return overLimit("prefixes to borrow from", len(h.Borrows), MaxBorrowPrefixes)
}

const (
	loanRefused = 1 << iota
	loanSlotted
)

func (e *encoder) prefixes(prefixes []netip.Prefix) {
	e.count(len(prefixes))
	for _, p := range prefixes {
		e.addr(p.Addr())
		e.bytes(byte(p.Bits()))
	}
}

func (d *decoder) prefixes() (prefixes []netip.Prefix) {
	for range d.UpTo(min(MaxBorrowPrefixes, len(d.Rest())), "the number of prefixes") {
		prefixes = append(prefixes, netip.PrefixFrom(d.Addr(), int(d.Byte())))
	}
	return prefixes
}

func (e *encoder) loans(loans []LoanRecord) {
	e.count(len(loans))
	for i := range loans {
		l := &loans[i]
		for _, v := range [...]uint64{l.ID, uint64(l.From), uint64(l.Until), uint64(l.Void)} {
			e.uint(v)
		}
		e.bytes(flag(l.Refused, loanRefused) | flag(l.Slotted, loanSlotted))
		e.count(len(l.Packets))
		for _, p := range l.Packets {
			e.buf = binary.AppendVarint(e.buf, int64(p.At-l.From))
			e.addr(p.Router)
			e.uint16(p.ID)
			e.bytes(p.TTL, byte(p.Flags))
		}
	}
}

func (d *decoder) loans() (loans []LoanRecord) {
	for range d.UpTo(min(MaxLoans, len(d.Rest())), "the number of borrowed flows") {
		l := LoanRecord{ID: d.Uvarint(), From: clock.Time(d.Uvarint()), Until: clock.Time(d.Uvarint()), Void: clock.Time(d.Uvarint())}
		flags := d.Byte()
		l.Refused, l.Slotted = flags&loanRefused != 0, flags&loanSlotted != 0
		for range d.UpTo(min(MaxLoanPackets, len(d.Rest())), "the number of a borrowed flow's packets") {
			l.Packets = append(l.Packets, LoanPacket{At: l.From + clock.Time(d.Varint()), Router: d.Addr(), ID: d.Uint16(), TTL: d.Byte(), Flags: HopFlags(d.Byte())})
		}
		loans = append(loans, l)
	}
	return loans
}
