package importer

import (
	"context"
	"slices"

	"hopscope/internal/offline/recording"
)

// order keeps probes behind the traces that come before them. A probe that overtook its flow's trace would be counted on the path before.
type order struct {
	// traces holds a channel for each offer of them that may be on its way, which is closed once it is taken.
	traces []chan struct{}
}

// next is given the offers in turn. It returns a function that calls send once that may be done.
func (q *order) next(o *offer) func(ctx context.Context, send func() error) error {
	q.traces = slices.DeleteFunc(q.traces, func(taken chan struct{}) bool {
		select {
		case <-taken:
			return true
		default:
			return false
		}
	})
	var after []chan struct{}
	taken := make(chan struct{})
	traces, probes := o.kinds()
	if probes {
		after = slices.Clone(q.traces)
	}
	if traces {
		q.traces = append(q.traces, taken)
	}
	return func(ctx context.Context, send func() error) error {
		for _, earlier := range after {
			select {
			case <-earlier:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		err := send()
		if err == nil {
			close(taken)
		}
		return err
	}
}

func (o *offer) kinds() (traces, probes bool) {
	var unpacker recording.Unpacker
	for i := 0; i < len(o.records) && (!traces || !probes); i++ {
		// Sending reports one that cannot be read.
		if record, err := unpacker.Unpack(o.records[i].packed); err == nil {
			traces, probes = traces || record.IsTrace, probes || !record.IsTrace
		}
	}
	return traces, probes
}
