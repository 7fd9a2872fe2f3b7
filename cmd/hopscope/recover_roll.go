package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/client"
	"hopscope/internal/ledger"
	"hopscope/internal/model/api"
)

// Any majority of voters obeys an order to recover. So none is given until the voters with logs are heard.

const (
	rollEvery   = 250 * time.Millisecond
	rollTimeout = 2 * time.Second
	// silentPatience is how long a silent voter is waited for. The lost ones may be listed too, so it is then given up.
	silentPatience = 10 * time.Second
	// onlyLogPatience is how long it is waited for if the rest are empty. The command then fails.
	onlyLogPatience = time.Minute
)

// roll is what the listed nodes, and the voters that those know of, say of themselves.
type roll struct {
	// voters have answered.
	voters []ledger.Status
	// These are listed, and either reading their directories or silent.
	opening, silent []string
	// othersOpening were left out of the list, as one whose disk hangs would be.
	othersOpening []string
}

func (c *clusterRecoverCommand) callRoll(ctx context.Context) (r roll) {
	var mu sync.Mutex
	ask := func(nodes []string) {
		var all sync.WaitGroup
		for _, node := range nodes {
			all.Go(func() {
				var s ledger.Status
				err := c.at(node).send(ctx, client.Request{Method: http.MethodGet, Path: api.PathReplica, Timeout: rollTimeout}, &s)
				mu.Lock()
				defer mu.Unlock()
				r.note(node, slices.Contains(c.Server, node), &s, err)
			})
		}
		all.Wait()
	}
	ask(c.Server)
	ask(slices.DeleteFunc(r.missing(), func(node string) bool { return slices.Contains(c.Server, node) }))
	return r
}

// note leaves any other refusal for the order to meet.
func (r *roll) note(node string, listed bool, s *ledger.Status, err error) {
	refusal, refused := errors.AsType[*api.Error](err)
	switch {
	case refused && refusal.Message == api.StillOpening && listed:
		r.opening = append(r.opening, node)
	case refused && refusal.Message == api.StillOpening:
		r.othersOpening = append(r.othersOpening, node)
	case listed && errors.Is(err, client.ErrUnreachable):
		r.silent = append(r.silent, node)
	case err == nil && memberOf(s, s.Self).Voter && !r.has(s.Self):
		r.voters = append(r.voters, *s)
	}
}

func memberOf(s *ledger.Status, addr string) ledger.Member {
	if i := slices.IndexFunc(s.Members, func(m ledger.Member) bool { return m.Addr == addr }); i >= 0 {
		return s.Members[i]
	}
	return ledger.Member{}
}

func (r *roll) has(addr string) bool {
	return slices.ContainsFunc(r.voters, func(s ledger.Status) bool { return s.Self == addr })
}

// missing lists the voters that are known and have not answered.
func (r *roll) missing() (addrs []string) {
	for _, s := range r.voters {
		for _, m := range s.Members {
			if m.Voter && !r.has(m.Addr) && !slices.Contains(addrs, m.Addr) {
				addrs = append(addrs, m.Addr)
			}
		}
	}
	return addrs
}

// unheard lists the voters that have a log, and that another voter has yet to hear.
func (r *roll) unheard() (addrs []string) {
	for _, s := range r.voters {
		deaf := func(other ledger.Status) bool {
			m := memberOf(&other, s.Self)
			return m.Voter && !m.Reachable
		}
		if memberOf(&s, s.Self).Last > 0 && slices.ContainsFunc(r.voters, deaf) {
			addrs = append(addrs, s.Self)
		}
	}
	return addrs
}

// wouldBeEmpty reports that some voter hears a majority, and no log among them.
func (r *roll) wouldBeEmpty() bool {
	return slices.ContainsFunc(r.voters, func(s ledger.Status) bool {
		voters, heard := 0, 0
		for _, m := range s.Members {
			if m.Voter {
				voters++
			}
			if m.Voter && m.Reachable {
				if heard++; m.Last > 0 {
					return false
				}
			}
		}
		return 2*heard > voters
	})
}

// awaited returns the nodes to wait for, that long after the command began.
func (r *roll) awaited(waited time.Duration) ([]string, error) {
	if slices.ContainsFunc(r.voters, func(s ledger.Status) bool { return s.Leader != "" && s.Waiting == "" }) {
		return nil, nil
	}
	late := append(r.unheard(), r.othersOpening...)
	if r.missing() != nil || r.voters == nil {
		late = append(late, r.silent...)
	}
	switch empty := r.wouldBeEmpty(); {
	case r.opening != nil:
		return r.opening, nil
	case empty && r.othersOpening != nil:
		return r.othersOpening, nil
	case empty && late != nil && waited >= onlyLogPatience:
		return nil, fmt.Errorf("nothing was changed: the cluster would be empty, since its voters have no word from %s; "+
			"start that node or, if its disk is lost too, leave it out of --server", strings.Join(late, ", "))
	case empty && late != nil:
		return late, nil
	case waited >= silentPatience:
		return nil, nil
	case empty:
		return r.missing(), nil
	}
	return late, nil
}

// awaitLogs returns once an order would take the best log that survives.
func awaitLogs(ctx context.Context, call func(context.Context) roll) error {
	told := map[string]bool{}
	for began := time.Now(); ; {
		r := call(ctx)
		awaited, err := r.awaited(time.Since(began))
		if awaited == nil {
			if err == nil && r.voters != nil && r.silent != nil {
				fmt.Fprintf(os.Stderr, "Going on without %s.\n", strings.Join(r.silent, ", "))
			}
			return err
		}
		for _, node := range awaited {
			if !told[node] {
				told[node] = true
				fmt.Fprintf(os.Stderr, "Waiting for %s.\n", node)
			}
		}
		if !wait.Sleep(ctx, rollEvery) {
			return ctx.Err()
		}
	}
}
