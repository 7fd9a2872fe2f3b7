package direct

import (
	"context"
	"fmt"
	"net/rpc"
	"sort"
)

// errand is a lane's business with one process.
type errand struct {
	Request
	granted []bool
	call    *rpc.Call
}

// Settle ends the walks of all that a lane's agents have sent. In a mesh it must come between their steps.
// A slow process or network then holds agents up, and cannot make a reply miss its time.
// After an error the lane is of no more use.
func (f *Fleet) Settle(ctx context.Context, lane int) error {
	if l, next := f.lanes[lane], f.next.Load(); next != l.moved {
		l.moved, l.walker = next, next.Share(nil, l)
	}
	for l := f.lanes[lane]; l.errands != nil; {
		tokens, handovers := l.walker.Outstanding()
		if len(tokens)+len(handovers) == 0 {
			break
		}
		for _, token := range tokens {
			e := &l.errands[token.Bucket.Owner(len(l.errands))]
			e.Tokens = append(e.Tokens, token)
		}
		for _, h := range handovers {
			e := &l.errands[sort.SearchInts(f.mesh.Bounds, int(h.Agent)+1)-1]
			e.Handovers = append(e.Handovers, h)
		}
		if err := l.runErrands(ctx); err != nil {
			return err
		}
		l.granted = append(l.granted[:0], make([]bool, len(tokens))...)
		for i := len(tokens) - 1; i >= 0; i-- {
			e := &l.errands[tokens[i].Bucket.Owner(len(l.errands))]
			l.granted[i], e.granted = e.granted[len(e.granted)-1], e.granted[:len(e.granted)-1]
		}
		l.walker.Proceed(l.granted)
	}
	return nil
}

// runErrands turns each errand's request into its answers.
func (l *lane) runErrands(ctx context.Context) error {
	for i, p := range l.fleet.peers {
		if e := &l.errands[i]; p != nil && len(e.Tokens)+len(e.Handovers) > 0 {
			e.call = p.client.Go("Service.Serve", &e.Request, &e.granted, make(chan *rpc.Call, 1))
		}
	}
	for i := range l.errands {
		var err error
		e := &l.errands[i]
		if e.call != nil {
			err = await(ctx, e.call)
		} else {
			err = (&Service{l.fleet}).Serve(&e.Request, &e.granted)
		}
		if err == nil && len(e.granted) != len(e.Tokens) {
			err = fmt.Errorf("%d answers to %d requests", len(e.granted), len(e.Tokens))
		}
		if err != nil {
			return fmt.Errorf("lost the agents at %s: %w", l.fleet.mesh.Addrs[i], err)
		}
		e.Tokens, e.Handovers, e.call = e.Tokens[:0], e.Handovers[:0], nil
	}
	return nil
}
