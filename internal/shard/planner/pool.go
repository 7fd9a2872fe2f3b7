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
	// share is its fraction of all traffic, or 0 if that is given by site, and joint that of all targets with the same first address.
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
	moved := renumber(old.targets, c.pool.targets)
	for _, s := range c.sites {
		clear(s.holds)
	}
	for _, a := range c.Members {
		var kept []int32
		for _, t := range a.Targets {
			if to := moved[t]; to >= 0 {
				kept = append(kept, to)
				c.pool.watchers[to] += a.coverage()
				a.site.holds[to]++
			}
		}
		had := old.addrs(listed, a.Targets)
		a.Targets, a.Reassign, a.Retarget = kept, true, true
		c.redeal(a, had)
	}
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

// newPool returns the part of one that never changes.
func newPool(list []plan.Target, shunned []netip.Prefix) pool {
	var forbidden bart.Lite
	for _, prefix := range shunned {
		forbidden.Insert(prefix)
	}
	targets := make([]poolTarget, 0, len(list))
	var total float64
	var key []byte
	for i, t := range list {
		if forbidden.LookupPrefix(t.Prefix) || forbidden.Contains(t.Addr) {
			continue
		}
		key, _ = t.Prefix.AppendBinary(key[:0]) // Neither can fail.
		key, _ = t.Addr.AppendBinary(key)
		is4 := t.Prefix.Addr().Is4() || t.Addr.Is4()
		targets = append(targets, poolTarget{hash: hashOf(key), listed: int32(i), is4: is4})
		total += t.Weight
	}
	slices.SortFunc(targets, func(a, b poolTarget) int {
		return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(a.listed, b.listed))
	})
	targets = slices.CompactFunc(targets, func(a, b poolTarget) bool { return a.hash == b.hash })
	served := map[string][]servedTarget{}
	type sums struct{ joint, searched float32 }
	at := make(map[[16]byte]sums, len(targets))
	first := func(i int) [16]byte { return list[targets[i].listed].First().As16() }
	for i := range targets {
		targets[i].share = 1 / float32(len(targets))
		if total > 0 {
			targets[i].share = float32(list[targets[i].listed].Weight / total)
		}
		for site, weight := range list[targets[i].listed].Sites.All() {
			targets[i].share, served[site] = 0, append(served[site], servedTarget{int32(i), float32(weight / cmp.Or(total, 1))})
		}
		sum := at[first(i)]
		if sum.joint += targets[i].share; !list[targets[i].listed].Addr.IsValid() {
			sum.searched += targets[i].share
		}
		at[first(i)] = sum
	}
	for i := range targets {
		sum := at[first(i)]
		targets[i].joint, targets[i].searched = sum.joint, sum.searched
	}
	for _, some := range served {
		slices.SortStableFunc(some, func(a, b servedTarget) int { return cmp.Compare(b.weight, a.weight) })
	}
	p := pool{targets: targets, served: served, total: cmp.Or(total, 1)}
	p.findHeavy()
	return p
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
