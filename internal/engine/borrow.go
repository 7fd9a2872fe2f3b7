package engine

import (
	"hopscope/internal/model/api"
	"hopscope/internal/model/seam"
	"hopscope/internal/shard"
	"hopscope/internal/shard/broker"
)

// hearBorrows joins what the shards have passed on of borrowed flows, and adds that to the solver's cut.
func (h *Hub) hearBorrows(reports []*shard.Report, cut *seam.Cut) error {
	return h.tryBroker(func() {
		cut.Borrowed = h.Broker.Hear(h.Now, returnsOf(reports), h.centre)
		cut.Borrowers = h.Broker.Able
	})
}

// orderBorrows turns the solver's borrows into agents' parts.
func (h *Hub) orderBorrows(d *shard.Directive) error {
	return h.tryBroker(func() {
		if d.Solved {
			h.Broker.Obey(d.Orders.Borrows, h.centre)
		}
		d.Orders.Borrows = nil // No shard reads them.
		h.Broker.Direct(&d.Terms)
	})
}

// tryBroker replaces a broker that crashes. Its borrows then end, and the sites are tested again.
func (h *Hub) tryBroker(do func()) error {
	crash := try("broker of borrowed flows", do)
	if crash != nil {
		h.Broker = broker.Broker{Now: h.Now}
	}
	return crash
}

// Borrowing says which sites can borrow and listen. The caller must not change it.
func (a *Atlas) Borrowing() []api.Borrowing { return a.globals.Borrowing }
