package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/client"
	"hopscope/internal/model/api"
)

type clusterRecoverCommand struct {
	clusterFlags
	AcceptLoss bool `required:"" help:"Accept that acknowledged evidence is lost if one of these nodes has an old or empty disk."`
}

const recoverTries = 8

// recovery is how the order ended at one node.
type recovery struct {
	api.Recovery
	node string
	err  error
}

func (c *clusterRecoverCommand) Run(ctx context.Context) error {
	if err := awaitLogs(ctx, c.callRoll); err != nil {
		return err
	}
	var all sync.WaitGroup
	outcomes := make([]recovery, len(c.Server))
	for i, node := range c.Server {
		all.Go(func() { outcomes[i] = c.order(ctx, node) })
	}
	all.Wait()
	if err := sumUpRecovery(outcomes); err != nil {
		return err
	}
	c.sayWhatIsKept(ctx)
	return nil
}

// sayWhatIsKept never fails, since the recovery has taken effect.
func (c *clusterRecoverCommand) sayWhatIsKept(ctx context.Context) {
	var status api.Status
	err := c.get(ctx, api.PathStatus, &status)
	for try := 1; err != nil && try < recoverTries && wait.Sleep(ctx, client.Backoff(err, try)); try++ {
		err = c.get(ctx, api.PathStatus, &status)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "See `hopscope status` for what was kept. It cannot be read yet:", err)
		return
	}
	fmt.Printf("The cluster serves. Results kept: %d. Agents and egresses: %d.\n", status.ResultsAcknowledged, status.Agents)
}

func (c *clusterRecoverCommand) order(ctx context.Context, node string) recovery {
	r := recovery{node: node}
	// A node that gives up a history of its own reopens in the middle of the request, so an earlier try may have taken effect.
	for try := 1; ; try++ {
		r.err = c.at(node).send(ctx, client.Request{Method: http.MethodPost, Path: api.PathRecover, Timeout: time.Minute}, &r.Recovery)
		reopening := errors.Is(r.err, client.ErrUnreachable) || lacksQuorum(r.err)
		if !reopening || try == recoverTries || !wait.Sleep(ctx, client.Backoff(r.err, try)) {
			r.Needless = r.Needless && try == 1
			return r
		}
	}
}

// sumUpRecovery fails only if no loss was accepted, since an operator who is told that it failed goes on to worse.
func sumUpRecovery(outcomes []recovery) error {
	var (
		serving, apart     []string
		resumed            bool
		refusal, unreached error
	)
	for _, r := range outcomes {
		switch {
		case r.err == nil:
			serving, resumed = append(serving, r.node), resumed || !r.Needless
		case errors.Is(r.err, client.ErrUnreachable): // The voters that are lost may be listed too.
			unreached = r.err
		default:
			apart, refusal = append(apart, r.node), cmp.Or(refusal, r.err)
		}
	}
	if serving == nil {
		return cmp.Or(refusal, unreached)
	}
	if apart == nil {
		return nil
	}
	split := fmt.Sprintf("serving: %s; not serving: %s; `hopscope cluster list` says why", strings.Join(serving, ", "), strings.Join(apart, ", "))
	if !resumed {
		return errors.New("nothing was changed; already " + split)
	}
	fmt.Fprintln(os.Stderr, "The loss is accepted. Now "+split+".")
	return nil
}
