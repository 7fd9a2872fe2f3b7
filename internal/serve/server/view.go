package server

import (
	"cmp"
	"context"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// quorumTimeout outlasts an election, and leaves a busy node time to refuse
// within the promised 2 s.
const quorumTimeout = 1250 * time.Millisecond

func (n *Node) noQuorum() error {
	return api.Errorf(api.NoQuorum, "%s", cmp.Or(n.ledger.Status().Waiting,
		"this node cannot reach a majority of the voters, or has yet to catch up with them"))
}

// View is the cluster at one moment of a linearizable read. It never changes.
type View struct {
	state.Record
	// Now is cluster time.
	Now          clock.Time
	Acknowledged state.Totals
	// Affected holds what each incident has hurt, by id.
	Affected map[string]*affected.Record
	Arrears  affected.Arrears
	outages  []verdict.Spell
	node     *Node
}

// ownView is what this node has applied, which may be behind the cluster. It has no time.
func (n *Node) ownView() *View {
	v := &View{node: n}
	n.inspect(func(s *state.State) {
		v.Record, v.Acknowledged, v.Affected, v.Arrears = s.Record(), s.Acknowledged(), s.AffectedRecords(), s.AffectedArrears()
		v.outages = s.RecentOutages()
	})
	return v
}

// Read returns a view that holds everything committed before the call, or an
// *api.Error.
func (n *Node) Read(ctx context.Context) (*View, error) {
	ctx, done := n.awaitQuorum(ctx)
	defer done()
	if _, err := n.ledger.ReadBarrier(ctx); err != nil {
		return nil, n.noQuorum()
	}
	// A node that has just started may need a moment to hear the voters' clocks,
	// and a new cluster to commit its first watermark.
	for {
		v := n.ownView()
		var timed bool
		v.Now, timed = n.clocks.now()
		switch {
		case timed && (v.Time != 0 || ctx.Err() != nil):
			return v, nil
		case ctx.Err() != nil:
			return nil, n.noQuorum()
		}
		wait.Sleep(ctx, 10*time.Millisecond)
	}
}

// ReadAs is Read for a caller, who is refused if revoked before the call.
func (n *Node) ReadAs(ctx context.Context, caller auth.Principal) (*View, error) {
	view, err := n.Read(ctx)
	if err != nil {
		return nil, err
	}
	return view, n.recheck(caller)
}

// inTouch returns cluster time, once it is sure that this node is no more than
// moments behind the cluster. A recent cut proves that for free, and so does a recent read.
func (n *Node) inTouch(ctx context.Context, caller auth.Principal) (clock.Time, error) {
	var lastCut clock.Time
	n.inspect(func(s *state.State) { lastCut = s.Time() })
	now, timed := n.clocks.now()
	justRead := clock.Now().Sub(clock.Time(n.lastRead.Load())) < state.SlowCutInterval/2
	if timed && (justRead || now.Sub(lastCut) < state.SlowCutInterval) {
		return now, n.recheck(caller)
	}
	began := clock.Now()
	view, err := n.ReadAs(ctx, caller)
	if err != nil {
		return 0, err
	}
	n.lastRead.Store(int64(began))
	return view.Now, nil
}

// Answers returns a channel that closes when the next answer is committed here.
func (n *Node) Answers() <-chan struct{} { return n.answered.Next() }

// Fresh refuses a read whose evidence is too old to answer from.
func (v *View) Fresh() error {
	if why := v.Stale(v.Now); why != "" {
		return api.Errorf(api.Stale, "%s", why)
	}
	return nil
}
