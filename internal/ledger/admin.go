package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger/replica"
	"hopscope/internal/ledger/transport"
	"hopscope/internal/model/clock"
)

const (
	retryEvery = 100 * time.Millisecond
	// patience bounds the steps that need no copying of data.
	patience = 10 * time.Second
)

// Each command is given by the holder of a credential, and takes no step once that is revoked.

// AddVoter adds a node as a worker, waits for it to catch up, and gives it a vote.
func (l *Ledger) AddVoter(ctx context.Context, by, addr string) error {
	return l.setRole(ctx, by, addr, replica.Voter, nil, "it must be running, and catch up, before it can vote")
}

// AddWorker adds a node that holds the log but has no vote, or takes a voter's vote away.
func (l *Ledger) AddWorker(ctx context.Context, by, addr string) error {
	if _, err := l.ReadBarrier(ctx); err != nil {
		return err
	}
	if l.roleOf(addr) == replica.Voter {
		return l.release(ctx, by, addr, replica.Worker)
	}
	return l.reduce(ctx, by, addr, replica.Worker, nil)
}

// Remove takes a node out of the cluster, unless that would leave it without a quorum.
func (l *Ledger) Remove(ctx context.Context, by, addr string) error {
	if _, err := l.ReadBarrier(ctx); err != nil {
		return err
	}
	if l.roleOf(addr) == replica.Outside {
		return fmt.Errorf("%s is not a member", addr)
	}
	return l.release(ctx, by, addr, replica.Outside)
}

// errVoterLeft means that a change was not asked for, since a voter that it counted on has left.
var errVoterLeft = errors.New("another voter has left meanwhile")

// release gives a node a lesser role once the voters that stay hold all that it holds. It begins again if one of them leaves first.
func (l *Ledger) release(ctx context.Context, by, addr string, role replica.Role) error {
	for {
		if err := l.awaitSecondCopy(ctx, addr); err != nil {
			return err
		}
		var staying []string
		l.call(func(c *replica.Core) { staying = c.VotersBut(addr) })
		if l.cfg.AwaitSpare != nil {
			if err := l.cfg.AwaitSpare(ctx, addr); err != nil {
				return err
			}
		}
		// The leader checks the log again, since the second copy's node may have been drained meanwhile.
		err, needed := l.reduce(ctx, by, addr, role, staying), false
		l.call(func(c *replica.Core) { needed = c.HoldsLastCopy(addr) })
		again := errors.Is(err, errVoterLeft) || needed && errors.Is(err, context.DeadlineExceeded)
		if !again || ctx.Err() != nil {
			return err
		}
	}
}

// awaitSecondCopy waits while a node has old entries that no other voter has fetched.
func (l *Ledger) awaitSecondCopy(ctx context.Context, addr string) error {
	ctx, refuse := context.WithCancelCause(ctx)
	defer refuse(nil)
	var needed bool
	var failure string
	l.run.Load().noteSalvaging()
	return l.until(ctx, func(c *replica.Core) { needed, failure = c.HoldsLastCopy(addr), c.Unsalvaged(addr) },
		addr+" must stay: the other voters are still fetching its raw evidence, or it has a stray- folder to hand over", func(Status) bool {
			if failure != "" {
				refuse(errors.New(failure))
			}
			return !needed
		})
}

// Replace gives a new node the role of an old one, which it then removes.
func (l *Ledger) Replace(ctx context.Context, by, old, replacement string) error {
	if _, err := l.ReadBarrier(ctx); err != nil {
		return err
	}
	add := l.AddVoter
	switch role := l.roleOf(old); {
	case role == replica.Outside:
		return fmt.Errorf("%s is not a member", old)
	case old == replacement:
		return errors.New("a node keeps its place at the same address: just start it, on an empty directory if need be")
	case role == replica.Worker && l.roleOf(replacement) == replica.Voter:
		return fmt.Errorf("%s is a voter, and would lose its vote in a worker's place; to drop %s, remove it", replacement, old)
	case role == replica.Worker:
		add = l.AddWorker
	}
	if err := add(ctx, by, replacement); err != nil {
		return err
	}
	running := func(s Status) bool {
		return slices.ContainsFunc(s.Members, func(m Member) bool { return m.Addr == replacement && m.Reachable && !m.Joining })
	}
	if err := l.until(ctx, func(*replica.Core) {}, old+" is unchanged: "+replacement+" must be running", running); err != nil {
		return err
	}
	return l.Remove(ctx, by, old)
}

// Drain makes this node hand over leadership, and shun it until it restarts.
func (l *Ledger) Drain(ctx context.Context) error {
	ctx, cancel := wait.Running(ctx, 2*time.Second)
	defer cancel()
	wasLeader := l.Status().IsLeader
	return l.until(ctx, (*replica.Core).Drain, "no other voter took over", func(s Status) bool {
		others := slices.ContainsFunc(s.Members, func(m Member) bool { return m.Voter && m.Reachable && m.Addr != s.Self })
		return !wasLeader || !others || !s.IsLeader && s.Leader != ""
	})
}

// Yield tries once to hand the lead to one of these nodes, for a cause that the log does not know.
func (l *Ledger) Yield(to []string, cause string) {
	l.run.Load().step(func(c *replica.Core) { c.Yield(to, cause) })
}

// Leave runs prepare, which makes this node ready to stop, and fails unless the other voters have a
// quorum both before and after that. From then on they do not count on this node until it restarts.
// Its disk may be about to go, so it also waits for the last copy of old entries to be fetched.
// If it fails, it calls undo, unless another Leave holds.
func (l *Ledger) Leave(ctx context.Context, prepare func() error, undo func()) error {
	r := l.run.Load()
	r.step((*replica.Core).Leave)
	quorum := func() error { return l.othersHaveQuorum(ctx) }
	copied := func() error { return l.awaitSecondCopy(ctx, l.cfg.Advertise) }
	for _, step := range []func() error{quorum, copied, prepare, copied, quorum} {
		if err := step(); err != nil {
			var staying bool
			if r.step(func(c *replica.Core) { staying = c.Stay() }); staying {
				undo()
			}
			return err
		}
	}
	return nil
}

func (l *Ledger) othersHaveQuorum(ctx context.Context) error {
	ctx, cancel := wait.Running(ctx, readTimeout)
	defer cancel()
	var census replica.Census
	var others, voters int
	l.call(func(c *replica.Core) { census = c.StartCensus(clock.Now()) })
	err := l.until(ctx, func(c *replica.Core) { others, voters = c.Staying(clock.Now(), census) }, "", func(Status) bool { return 2*others > voters })
	if err != nil && !errors.Is(err, ErrClosed) {
		return fmt.Errorf("without this node only %d of %d voters would be up, current and not drained, with room on their disks", others, voters)
	}
	return err
}

// ErrLapsed means that a recovery had no effect, because its node stood still for longer than an order holds.
var ErrLapsed = errors.New("this node stood still, so the order lapsed and had no effect; look at the cluster again, and repeat it if it should still hold")

// ForceRecover lets the voters that are up resume, if they are a majority, without the others
// and whatever their disks lack. Acknowledged entries may be lost. If it fails, it has no later effect.
func (l *Ledger) ForceRecover(ctx context.Context, by string) error {
	if !l.recovering.TryLock() {
		return errors.New("this node is already being recovered")
	}
	defer l.recovering.Unlock()
	if err := l.refuseSecondCluster(); err != nil {
		return err
	}
	led, before := false, l.Status().Term
	serving := func(s Status) (yes bool) {
		led = led || s.Leader != "" && s.Term > before && s.Cluster != 0
		l.call(func(c *replica.Core) { yes = c.Serving() })
		return yes
	}
	try := func(ctx context.Context, limit time.Duration, request func(*replica.Core)) error {
		ctx, cancel := wait.Running(ctx, limit)
		defer cancel()
		return l.until(ctx, request, "a majority of voters must be running, and none may know the credential as revoked; "+
			"if they are lost, restart the best survivor with --force-alone", serving)
	}
	ordered, lapse := context.WithCancelCause(ctx)
	defer lapse(nil)
	renewed := clock.Now()
	l.call(func(c *replica.Core) { c.AcceptLoss(renewed, by) })
	err := try(ordered, patience, func(c *replica.Core) {
		now := clock.Now()
		if now.Sub(renewed) >= replica.OrderLease {
			lapse(ErrLapsed)
		}
		if c.Seceded() != nil && !c.Serving() {
			lapse(nil)
		}
		renewed = now
		c.RenewOrder(now)
	})
	if l.call((*replica.Core).WithdrawOrder); err != nil {
		// The others may yet act on it, and the operator must not be told otherwise.
		err = try(ctx, replica.OrderLease+retryEvery, func(*replica.Core) {})
	}
	if led { // Its first commit may wait for a long checkpoint to be copied.
		return nil
	}
	if err != nil && l.Status().Disk.Full {
		return errors.New("this node's disk is full; make room on the voters' disks, and they go on by themselves")
	}
	if err != nil && errors.Is(context.Cause(ordered), ErrLapsed) {
		return ErrLapsed
	}
	if err != nil {
		return cmp.Or(l.refuseSecondCluster(), err)
	}
	return nil
}

func (l *Ledger) refuseSecondCluster() (err error) {
	l.call(func(c *replica.Core) {
		if seceded := c.Seceded(); seceded != nil && !c.Serving() {
			err = fmt.Errorf("another cluster serves at %s, as after --force-alone, and recovering this one would make two; "+
				"wipe this node and add it there, or stop that cluster first", strings.Join(seceded, ", "))
		}
	})
	return err
}

func (l *Ledger) reduce(ctx context.Context, by, addr string, role replica.Role, staying []string) error {
	ctx, cancel := wait.Running(ctx, patience)
	defer cancel()
	return l.setRole(ctx, by, addr, role, staying, "a majority of the remaining voters must be up and current, and one must have its raw evidence; one whose disk is full does not count")
}

// setRole asks for the change only while all that are staying are voters. The request names the membership, so it holds for no other.
func (l *Ledger) setRole(ctx context.Context, by, addr string, role replica.Role, staying []string, hint string) error {
	if err := checkAddr(addr); err != nil {
		return err
	}
	if !transport.Dialable(l.cfg.Advertise) {
		return fmt.Errorf("other nodes cannot reach this one at %s; restart it with --advertise", l.cfg.Advertise)
	}
	if _, err := l.ReadBarrier(ctx); err != nil {
		return err
	}
	var founder string
	if l.call(func(c *replica.Core) { founder = c.LoneFounder() }); founder != "" && founder != addr && role == replica.Voter {
		return fmt.Errorf("first restart %s with --peers naming every voter, the new ones too: without that it would found a second cluster if it lost its disk", founder)
	}
	ctx, refuse := context.WithCancelCause(ctx)
	defer refuse(nil)
	var cleared, joined bool
	return l.until(ctx, func(c *replica.Core) {
		if slices.ContainsFunc(staying, func(voter string) bool { return c.RoleOf(voter) != replica.Voter }) {
			refuse(errVoterLeft)
		} else if cleared {
			c.Change(by, addr, role)
		}
	}, addr+" is unchanged: "+hint, func(Status) bool {
		now, err := l.roleOf(addr), l.run.Load().vet(by)
		if cleared = err == nil; errors.Is(err, ErrRevoked) {
			refuse(err)
		} else if joined && now == replica.Outside {
			refuse(errors.New("a later command removed it"))
		}
		joined = now != replica.Outside
		return now == role
	})
}

// roleOf asks the core, because the published status may be a tick old.
func (l *Ledger) roleOf(addr string) (role replica.Role) {
	l.call(func(c *replica.Core) { role = c.RoleOf(addr) })
	return role
}

// until repeats a request to the core until it has had its effect.
func (l *Ledger) until(ctx context.Context, request func(*replica.Core), failure string, reached func(Status) bool) error {
	for ctx.Err() == nil {
		l.call(request)
		if reached(l.Status()) {
			return nil
		}
		select {
		case <-time.After(retryEvery):
		case <-ctx.Done():
		case <-l.done:
			return ErrClosed
		}
	}
	return fmt.Errorf("%s: %w", failure, context.Cause(ctx))
}
