package host

import (
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"hopscope/internal/base/fields"
	"hopscope/internal/ledger"
	"hopscope/internal/model/plan"
	"hopscope/internal/tier"
)

const (
	// An agent's plan is on the nodes that host its site, and it is told to come to one. Until it does, they are asked
	// while its batch is being committed, and for many agents at once: at most every askEvery, which is less than a commit takes.
	askEvery = 10 * time.Millisecond
	// An acknowledgement goes without a plan after planWait. The agent's next batch asks again.
	planWait = 250 * time.Millisecond
	// A request lasts longer, so that it can set up a connection. A node that fails one is then left alone for a while.
	askTimeout = 2 * time.Second
	restFor    = time.Second
	// Each assignment holds the do-not-probe list. So once an answer is this large, other agents' wait for their next batch.
	bundleBytes = 2 << 20
	// A copy that is this far behind its twin would hold up its agents' orders, so the twin is asked.
	askTwinAfter = 250 * time.Millisecond
	// A plan that came too late for its acknowledgement is kept this long for the agent's next.
	keepLate = 2 * askTimeout
)

type planAsk struct {
	shard       tier.ID
	agent       string
	incarnation uint64
	have        plan.Versions
}

// bundle is the asks of one request. Updates may be read once done is closed, and lacks those that failed.
type bundle struct {
	asks    []planAsk
	done    chan struct{}
	updates []plan.Update
}

// planner is another node, as a source of plans.
type planner struct {
	mu   sync.Mutex
	next *bundle
	// asked is when the request under way began, if there is one.
	asked, failed time.Time
}

// Plan starts to find the parts of an agent's plan that differ from those it has, and returns a function that waits for them.
// If the agent would do better to come to another node, home names it.
func (h *Host) Plan(agent string, incarnation uint64, have plan.Versions) (await func() plan.Update, home string) {
	<-h.started
	ask := planAsk{agent: agent, incarnation: incarnation, have: have}
	var known bool
	h.Inspect(func(b *tier.Book) {
		ask.shard, known = b.PlanOf(agent, incarnation)
		home = homeOf(agent, b.Shards[ask.shard].Hosts)
	})
	if !known {
		return func() plan.Update { return h.ownPlan(ask) }, ""
	}
	status := h.ledger.Status()
	// A few workers would get the whole fleet, on top of all inference.
	votes := slices.ContainsFunc(status.Members, func(m ledger.Member) bool { return m.Addr == home && m.Voter })
	if home == h.self || !votes {
		home = ""
	}
	return h.findPlan(ask, status.Leader), home
}

// homeOf deals a shard's agents evenly to its hosts. One that gains or loses a copy moves only its own share of them.
func homeOf(agent string, hosts []tier.Host) (home string) {
	var best uint64
	for _, host := range hosts {
		draw := xxhash.Sum64String(agent) * (xxhash.Sum64String(host.Addr) | 1)
		if !host.Leaving && draw >= best {
			home, best = host.Addr, draw
		}
	}
	return home
}

// findPlan asks the leader if no host answers. Shards are placed where the leader can reach them, which this node may not.
func (h *Host) findPlan(ask planAsk, leader string) func() plan.Update {
	if h.planning(ask.shard, askTwinAfter) == nil {
		if late := h.latePlan(ask); late != (plan.Update{}) {
			return func() plan.Update { return late }
		}
		for _, addr := range append(h.others(ask.shard), leader) {
			if addr == "" || addr == h.self {
				continue
			}
			if t := h.askFor(addr, ask); t != nil {
				return t.await
			}
		}
	}
	return func() plan.Update { return h.ownPlan(ask) }
}

// latePlan returns what an earlier ask has brought since its acknowledgement. It waits for none, as that node may never answer.
func (h *Host) latePlan(ask planAsk) plan.Update {
	if found, ok := h.latePlans.Load(ask); ok {
		select {
		case <-found.(*ticket).bundle.done:
			h.latePlans.Delete(ask)
			return found.(*ticket).await()
		default:
		}
	}
	return plan.Update{}
}

// ticket is one ask's place in a bundle.
type ticket struct {
	host   *Host
	ask    planAsk
	bundle *bundle
	place  int
	asked  time.Time
}

func (t *ticket) await() plan.Update {
	// A slow commit may have used up the wait, and the plan has then come all the same.
	select {
	case <-t.bundle.done:
	case <-time.After(max(askEvery, planWait-time.Since(t.asked))):
		t.host.latePlans.LoadOrStore(t.ask, t)
		time.AfterFunc(keepLate-time.Since(t.asked), func() { t.host.latePlans.CompareAndDelete(t.ask, t) })
		return plan.Update{}
	}
	if t.place < len(t.bundle.updates) {
		return t.bundle.updates[t.place]
	}
	return plan.Update{}
}

// planning returns this node's copy, unless it trails by so much. One that does would undo a newer plan that the agent got elsewhere.
func (h *Host) planning(id tier.ID, trail time.Duration) *tier.Copy {
	h.mu.Lock()
	defer h.mu.Unlock()
	if r := h.runners[id]; r != nil && r.current.Load() && !r.trails(&h.book.Shards[id], trail) {
		return r.sound.Load()
	}
	return nil
}

func (h *Host) ownPlan(ask planAsk) plan.Update {
	if c := h.planning(ask.shard, trailAfter); c != nil {
		return c.Plan(ask.agent, ask.incarnation, ask.have)
	}
	return plan.Update{}
}

// askFor returns nil if the node is not answering.
func (h *Host) askFor(addr string, ask planAsk) *ticket {
	found, ok := h.planners.Load(addr)
	if !ok {
		found, _ = h.planners.LoadOrStore(addr, new(planner))
	}
	p, now := found.(*planner), time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.failed) < restFor || !p.asked.IsZero() && now.Sub(p.asked) > planWait {
		return nil
	}
	if p.next == nil {
		p.next = &bundle{done: make(chan struct{})}
	}
	if p.asked.IsZero() {
		p.asked = now
		go h.sendBundles(addr, p)
	}
	p.next.asks = append(p.next.asks, ask)
	return &ticket{h, ask, p.next, len(p.next.asks) - 1, now}
}

func (h *Host) sendBundles(addr string, p *planner) {
	for {
		p.mu.Lock()
		b, began := p.next, time.Now()
		if p.next, p.asked = nil, began; b == nil {
			p.asked = time.Time{}
			p.mu.Unlock()
			return
		}
		p.mu.Unlock()
		err := h.sendBundle(addr, b)
		if close(b.done); err != nil {
			p.mu.Lock()
			p.failed = time.Now()
			p.mu.Unlock()
		}
		time.Sleep(askEvery - time.Since(began))
	}
}

func (h *Host) sendBundle(addr string, b *bundle) error {
	var body []byte
	for _, ask := range b.asks {
		body = append(binary.AppendUvarint(append(body, byte(ask.shard)), uint64(len(ask.agent))), ask.agent...)
		for _, n := range []uint64{ask.incarnation, ask.have.Assignment, ask.have.Coverage, ask.have.Focus} {
			body = binary.LittleEndian.AppendUint64(body, n)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), askTimeout)
	defer cancel()
	return h.call(ctx, addr, "plans", body, func(response *http.Response) error {
		data := make([]byte, max(0, response.ContentLength))
		if _, err := io.ReadFull(response.Body, data); err != nil {
			return err
		}
		for in := fields.NewReader(data); len(b.updates) < len(b.asks); {
			update, err := plan.Decode(in.Take(in.UpTo(len(in.Rest()), "the plan's size")))
			if err != nil {
				return err
			}
			b.updates = append(b.updates, update)
		}
		return nil
	})
}

func (h *Host) servePlans(w http.ResponseWriter, r *http.Request, _ tier.ID) error {
	data, err := io.ReadAll(r.Body)
	if err != nil {
		return err
	}
	var awaits []func() plan.Update
	leads := h.ledger.Status().IsLeader
	for in := fields.NewReader(data); len(in.Rest()) > 0; {
		ask := planAsk{
			shard: tier.ID(in.UpTo(tier.Count-1, "the shard")), agent: string(in.Take(in.UpTo(len(in.Rest()), "the name's size"))),
			incarnation: in.Uint64(), have: plan.Versions{Assignment: in.Uint64(), Coverage: in.Uint64(), Focus: in.Uint64()},
		}
		if in.Err() != nil {
			return in.Err()
		}
		if leads {
			awaits = append(awaits, h.findPlan(ask, ""))
		} else {
			awaits = append(awaits, func() plan.Update { return h.ownPlan(ask) })
		}
	}
	writeBytes(w, packPlans(awaits))
	return nil
}

func packPlans(awaits []func() plan.Update) (body []byte) {
	var one []byte
	for _, await := range awaits {
		update := await()
		if len(body) > bundleBytes && update.Assignment != nil {
			update = plan.Update{}
		}
		one = plan.Append(one[:0], update)
		body = append(binary.AppendUvarint(body, uint64(len(one))), one...)
	}
	return body
}
