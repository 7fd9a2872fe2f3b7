package planner

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"

	"hopscope/internal/model/plan"
)

// A prefix is heavy if it has heavyFactor times the mean weight.
const (
	heavyFactor = 8
	maxHeavy    = 4096
)

// pool is the central targets that may be probed, in the order of their hashes,
// so that any run of it is a fair sample of the network.
type pool struct {
	targets []poolTarget
	// watchers counts the agents on each target.
	watchers []int32
	// heavy lists the heavy targets, heaviest first.
	heavy []int32
	// served lists the targets that give a site a weight, heaviest first.
	served map[string][]servedTarget
	// ranks gives each target's place in the ranking.
	ranks []int32
	// manned lists the sites in served that have an agent. It is nil until the weight of the others is spread.
	manned []string
	// total is the weight of all.
	total float64
	// marks tells which targets the assignment in hand has weighed.
	marks []uint32
	mark  uint32
}

type servedTarget struct {
	target int32
	weight float32
}

type poolTarget struct {
	hash uint64
	// share is its fraction of all traffic, less what is given to sites that have agents, and joint that of all targets with the same first address.
	// searched is the part of joint that moves on if that address is silent.
	share, joint, searched float32
	// listed is its index in the list that was set.
	listed int32
	is4    bool
}

// SetLists replaces the central targets and the do-not-probe list, and keeps its arguments. Agents keep the targets that remain.
func (c *Centre) SetLists(targets []plan.Target, forbidden []netip.Prefix) {
	old, listed := c.pool, c.targets
	c.targets, c.forbidden = targets, forbidden
	c.fillPool()
	c.spreadUnmanned()
	moved := renumber(old.targets, c.pool.targets)
	for _, s := range c.sites {
		clear(s.holds)
	}
	for _, a := range c.Members {
		var kept, dropped []int32
		for _, t := range a.Targets {
			if to := moved[t]; to >= 0 {
				kept = append(kept, to)
				c.pool.watchers[to] += a.coverage()
				a.site.holds[to]++
			} else {
				dropped = append(dropped, t)
			}
		}
		a.Targets, a.Reassign, a.Retarget = kept, true, true
		c.undeal(a, old.addrs(listed, dropped))
	}
}

// undeal is redeal for an agent that has only lost targets, at these addresses in order. It sorts none of those that stay.
func (c *Centre) undeal(a *member, gone []netip.Addr) {
	for i := 0; i < len(a.Targets) && len(gone) > 0; i++ {
		addr := c.targets[c.pool.targets[a.Targets[i]].listed].Addr
		if at, shared := slices.BinarySearchFunc(gone, addr, netip.Addr.Compare); shared {
			gone = slices.Delete(gone, at, at+1)
		}
	}
	for _, addr := range gone {
		count(c.dealt, addr, a.Shard, -1)
	}
	c.Reshare = append(c.Reshare, gone...)
}

// renumber gives each old target's index in the new pool, or -1.
func renumber(old, now []poolTarget) []int32 {
	moved := make([]int32, len(old))
	j := 0
	for i, t := range old {
		for j < len(now) && now[j].hash < t.hash {
			j++
		}
		moved[i] = -1
		if j < len(now) && now[j].hash == t.hash {
			moved[i] = int32(j)
		}
	}
	return moved
}

// A ranking is the part of making a pool that the do-not-probe list has no part in, and nearly all of its time.
// It has every listed target, in the order of their hashes.
type ranking []rankedTarget

type rankedTarget struct {
	hash   uint64
	weight float64
	// first numbers its first address.
	listed, first         int32
	is4, searched, bySite bool
}

func rank(list []plan.Target) ranking {
	ranked, firsts := make(ranking, len(list)), make(map[[16]byte]int32, len(list))
	var key []byte
	for i, t := range list {
		key, _ = t.Prefix.AppendBinary(key[:0]) // Neither can fail.
		key, _ = t.Addr.AppendBinary(key)
		first, known := firsts[t.First().As16()]
		if !known {
			first, firsts[t.First().As16()] = int32(i), int32(i)
		}
		ranked[i] = rankedTarget{hashOf(key), t.Weight, int32(i), first, t.Prefix.Addr().Is4() || t.Addr.Is4(), !t.Addr.IsValid(), false}
		for range t.Sites.All() {
			ranked[i].bySite = true
		}
	}
	slices.SortFunc(ranked, func(a, b rankedTarget) int {
		return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(a.listed, b.listed))
	})
	return ranked
}

// allowed marks the targets that may be probed, and sums their weights.
func allowed(list []plan.Target, shunned []netip.Prefix) (may []bool, total float64) {
	var forbidden bart.Lite
	for _, prefix := range shunned {
		forbidden.Insert(prefix)
	}
	may = make([]bool, len(list))
	for i := range list {
		if t := &list[i]; !forbidden.LookupPrefix(t.Prefix) && !forbidden.Contains(t.Addr) {
			may[i], total = true, total+t.Weight
		}
	}
	return may, total
}

// newPool returns the part of one that never changes.
func newPool(list []plan.Target, ranked ranking, shunned []netip.Prefix) pool {
	may, total := allowed(list, shunned)
	kept := make([]int32, 0, len(ranked))
	for i := range ranked {
		if may[ranked[i].listed] && (len(kept) == 0 || ranked[kept[len(kept)-1]].hash != ranked[i].hash) {
			kept = append(kept, int32(i))
		}
	}
	targets, served := make([]poolTarget, len(kept)), map[string][]servedTarget{}
	for i, at := range kept {
		r, share := &ranked[at], 1/float32(len(kept))
		if total > 0 {
			share = float32(r.weight / total)
		}
		if r.bySite {
			for site, weight := range list[r.listed].Sites.All() {
				share, served[site] = 0, append(served[site], servedTarget{int32(i), float32(weight / cmp.Or(total, 1))})
			}
		}
		targets[i] = poolTarget{hash: r.hash, share: share, listed: r.listed, is4: r.is4}
	}
	for _, some := range served {
		slices.SortStableFunc(some, func(a, b servedTarget) int { return cmp.Compare(b.weight, a.weight) })
	}
	p := pool{targets: targets, served: served, ranks: kept, total: cmp.Or(total, 1)}
	p.sumJoint(ranked)
	p.findHeavy()
	return p
}

// sumJoint adds up the shares of targets with one first address.
func (l *pool) sumJoint(ranked ranking) {
	sums := make([]struct{ joint, searched float32 }, len(ranked))
	for i, at := range l.ranks {
		r, share := &ranked[at], l.targets[i].share
		if sums[r.first].joint += share; r.searched {
			sums[r.first].searched += share
		}
	}
	for i, at := range l.ranks {
		sum := sums[ranked[at].first]
		l.targets[i].joint, l.targets[i].searched = sum.joint, sum.searched
	}
}

func (l *pool) findHeavy() {
	for i, t := range l.targets {
		if t.share*float32(len(l.targets)) >= heavyFactor {
			l.heavy = append(l.heavy, int32(i))
		}
	}
	slices.SortFunc(l.heavy, l.heavierFirst)
	l.heavy = l.heavy[:min(len(l.heavy), maxHeavy)]
}

func (l *pool) heavierFirst(a, b int32) int {
	return cmp.Or(cmp.Compare(l.targets[b].share, l.targets[a].share), cmp.Compare(a, b))
}
