package plan

import (
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// A Loan is one agent's part in a borrowed flow. The sender puts the listener's address and ports on its probes,
// so the replies go to the listener. Both report what they saw, and the cluster joins the two.
type Loan struct {
	// ID is never used again.
	ID   uint64        `json:"id"`
	Flow evidence.Flow `json:"flow"`
	// Sends is set for the sender, and not for the listener.
	Sends bool `json:"sends,omitempty"`
	// Test is set if the flow goes to a third agent, only to see whether borrowing works.
	Test bool `json:"test,omitempty"`
	// Port is the listener's reflector port, where the sender asks for its consent.
	Port uint16 `json:"port,omitempty"`
	// Rate is the sender's probes a second, traces included. It is leased from the target's cap.
	Rate float32 `json:"rate,omitempty"`
	// Hops has a bit for each TTL that the sender asks once for each new value of Round.
	Hops  uint64 `json:"hops,omitempty"`
	Round uint8  `json:"round,omitempty"`
	// Slotted has the sender keep to its slot. The listener knows by itself when to keep to its own.
	Slotted bool `json:"slotted,omitempty"`
	// Epoch is a time, on this agent's clock, at which its slot starts.
	Epoch clock.Time `json:"epoch,omitempty"`
}

// A TCP listener, or a stateful firewall, drops one sender's SYN for another's on the same flow. There the two agents
// send in alternate slots. The gaps between slots allow for the error in clock offsets, and for a half-open connection to be reset.
const (
	SlotPeriod = 2 * time.Second
	SlotLength = 600 * time.Millisecond
)

// InSlot reports whether a time on the agent's clock lies in its slot.
func (l *Loan) InSlot(at clock.Time) bool {
	return (at.Sub(l.Epoch)%SlotPeriod+SlotPeriod)%SlotPeriod < SlotLength
}

const (
	loanSends = 1 << iota
	loanTest
	loanSlotted
)

func (w *writer) loan(l Loan) {
	var flags byte
	for bit, set := range [...]bool{l.Sends, l.Test, l.Slotted} {
		if set {
			flags |= 1 << bit
		}
	}
	w.uint(l.ID)
	*w = append(evidence.AppendFlow(*w, l.Flow), flags, l.Round)
	w.rate(l.Rate)
	w.uint(uint64(l.Port))
	w.uint(l.Hops)
	w.fixed(uint64(l.Epoch))
}

func (r *reader) loan() Loan {
	id, flow, flags := r.Uvarint(), evidence.ReadFlow(&r.Reader), r.Byte()
	return Loan{
		ID: id, Flow: flow, Sends: flags&loanSends != 0, Test: flags&loanTest != 0, Slotted: flags&loanSlotted != 0,
		Round: r.Byte(), Rate: r.rate(), Port: uint16(r.Uvarint()), Hops: r.Uvarint(), Epoch: clock.Time(r.Uint64()),
	}
}
