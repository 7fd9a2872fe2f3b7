package seam

import (
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

// MaxBorrowers is how many borrows of one flow run at once. More are ended as NoSender.
const MaxBorrowers = 4

// BorrowID is the solver's name for a borrow.
type BorrowID uint64

// A Borrow has an agent at another site send a flow's exact tuple, for as long as Orders list it. The replies go to the
// flow's own agent by the flow's own reverse path, so whatever differs between the two lies on a forward path.
type Borrow struct {
	// ID is unique among those listed. Site and Sender are read once, when it or Key is new.
	ID BorrowID
	// Key is a live flow to a target. Flows between agents, and those answered by rationed ICMP errors, are refused.
	Key Key
	// Site is where to send from. If it is empty, one of Borrowers.Senders is picked, and another for each borrow of the flow.
	// The flow's own site means one of its agent's egresses, which has the address itself and needs no permission.
	Site string
	// Sender, if set, is the one agent or egress at Site that may be used.
	Sender string
	// Rate is end-to-end probes a second, within the caps of the target and of both agents.
	Rate float32
	// Retrace asks for the forward path. Each new value asks once, and 0 never does.
	Retrace clock.Time
}

// Borrowed is the news of one borrow since the cut before.
type Borrowed struct {
	ID BorrowID
	// Agent and Site are the sender's.
	Agent, Site string
	// Flow is set when a trace has shown more of the forward path. It has the sender's Agent and Site, and no ID.
	// Its first hop follows the sender, and not Tuple.Src. It has no round trips.
	Flow *Flow
	// Counts are end to end, oldest first, and have no Flow. They hold only probes sent between two that were answered,
	// and whose replies were due while the flow's agent is known to have listened.
	//
	// RTT is read on two clocks, so it is off by an unknown constant: the borrow's first reply reads FirstRTT.
	// Only a change within one borrow means anything, and clocks may drift by 0.1 ms a second.
	Counts []Count
	// Held counts the probes lost since the last that was answered. They are not in Counts, since a source filter would lose them too.
	// While it is high, Counts do not show the flow to be well.
	Held uint32
	// Ended is set once, in the last news. The ID then does nothing until Orders drop it.
	Ended BorrowEnd
}

// FirstRTT keeps the round trips of a borrow positive.
const FirstRTT = 10 * time.Second

// BorrowEnd is why a borrow can give no more evidence. None of the reasons says anything about the network.
type BorrowEnd uint8

// The reasons.
const (
	// NoSender means that no agent is known to be able to send with that address.
	NoSender BorrowEnd = iota + 1
	// Refused means that either agent may not, or cannot, do it for that flow.
	Refused
	// Unanswered means that no reply has come for some seconds.
	Unanswered
	// AgentGone means that either agent has restarted, or stopped reporting.
	AgentGone
)

// Borrowers is what the sites' own tests have shown. The lists are sorted, and indexed by IP version: 4, then 6.
type Borrowers struct {
	// Senders are the sites that can send with another's address, and Listeners those that hear the replies.
	Senders, Listeners [2][]string
}

// For returns the sites that could send a flow of the given site and source.
func (b *Borrowers) For(site string, src netip.Addr) []string {
	v := src.BitLen() / 128
	if _, listens := slices.BinarySearch(b.Listeners[v], site); !listens {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(b.Senders[v]), func(s string) bool { return s == site })
}
