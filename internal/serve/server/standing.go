package server

import "hopscope/internal/ledger/replica"

// Term rises with each election.
func (n *Node) Term() uint64 { return n.ledger.Status().Term }

// IsOutside reports whether this node knows that it is no member: it was removed, or has yet to be added.
func (n *Node) IsOutside() bool { return n.ledger.Status().Role == replica.Outside }
