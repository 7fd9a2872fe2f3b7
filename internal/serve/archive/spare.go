package archive

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"hopscope/internal/base/wait"
)

// A node may go once the voters that stay hold all that it holds. It is told first, and they are asked afterwards.
// So of two that go at once, at least one hears of the other, and does not count on it.

const (
	// stallWait is how long every copy may keep failing before the wait for one ends.
	stallWait = time.Minute
	// hangWait is how long a copy may show no progress, since one parcel can take parcelWait.
	hangWait = parcelWait + stallWait
	// accountWait is for a node to say what it holds. One whose disk hangs does not.
	accountWait = 10 * time.Second
)

// AwaitSpare returns once the voters that stay have all the history that a node has. It waits only while that is being copied, and else refuses.
// The node then counts as leaving for noticeLasts.
func (a *Archive) AwaitSpare(ctx context.Context, leaving string) (err error) {
	n := newNotice()
	defer func() {
		if err != nil {
			n.Withdrawn = true
			a.accountOf(context.WithoutCancel(ctx), leaving, n)
		}
	}()
	var told time.Time
	var last shortfall
	for advanced := time.Now(); ; {
		own := a.accountOf(ctx, leaving, n)
		s := a.sparesFor(ctx, leaving).lack(own)
		if s.progress != last.progress && s.trouble == "" {
			advanced = time.Now()
		}
		switch last = s; {
		case s.what == "" || ctx.Err() != nil:
			return ctx.Err()
		case s.remedy != "":
			return fmt.Errorf("only %s has %s; %s", leaving, s.what, s.remedy)
		case s.trouble != "" && time.Since(advanced) > stallWait:
			return fmt.Errorf("%s must stay until another voter has %s, and %s", leaving, s.what, s.trouble)
		case time.Since(advanced) > hangWait:
			return fmt.Errorf("%s must stay until another voter has %s, and the copy has stood still for %v; a disk may hang", leaving, s.what, hangWait)
		case time.Since(told) > complainEvery:
			told = time.Now()
			a.Log.Info("a node must stay until another voter has copied the history", "stays", leaving)
		}
		if !wait.Sleep(ctx, leastRest) {
			return ctx.Err()
		}
	}
}

// accountOf asks a node what it holds. A notice tells it that it is to go.
func (a *Archive) accountOf(ctx context.Context, addr string, n *notice) account {
	ctx, cancel := context.WithTimeout(ctx, accountWait)
	defer cancel()
	o := order{Need: never, Account: true}
	if n != nil {
		o.Notice = *n
	}
	got, err := wait.For(ctx, func() (*parcel, error) {
		if self, _ := a.Cluster.Members(); addr == self {
			return a.answer(ctx, o)
		}
		return a.ask(ctx, addr, o)
	})
	if err != nil {
		return account{parcel: &parcel{Standing: away}, addr: addr, mute: errors.Is(ctx.Err(), context.DeadlineExceeded)}
	}
	return account{parcel: got, addr: addr}
}

func (a *Archive) sparesFor(ctx context.Context, leaving string) (s spares) {
	self, others := a.Cluster.Members()
	var voters []string
	for _, m := range append([]Member{{self, a.Cluster.Voter()}}, others...) {
		if m.Voter && m.Addr != leaving {
			voters = append(voters, m.Addr)
		}
	}
	s = make(spares, len(voters))
	var asking sync.WaitGroup
	for i, addr := range voters {
		asking.Go(func() { s[i] = a.accountOf(ctx, addr, nil) })
	}
	asking.Wait()
	return s
}
