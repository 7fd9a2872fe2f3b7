package shard

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

const (
	// uplinkFlows is about how many flows of each site are read, which bounds the time that inference waits.
	uplinkFlows   = 400
	uplinkSeconds = 30
)

// uplinks measures each site's flows to destinations, by the network that they leave it through.
// A site is in one shard, so the lists of several can be joined.
func (s *Shard) uplinks(owners map[netip.Addr]uint32) (all []api.Uplink) {
	line, networkOf := s.tally.Timeline(), slices.Clone(s.nodes().networks)
	for addr, asn := range owners {
		for _, id := range s.topo.FindAddrs(nil, addr) {
			networkOf[id] = asn
		}
	}
	for site := range topo.SiteID(len(s.topo.Sites)) {
		flows, at := s.topo.SiteList(site), map[uint32]int{}
		sample := make([]topo.FlowID, min(len(flows), uplinkFlows))
		for i := range sample {
			sample[i] = flows[i*len(flows)/len(sample)]
		}
		s.warm(sample)
		providers := s.providers(sample, networkOf)
		for i, id := range sample {
			f, counts := &s.topo.Flows[id], &s.tally.Flows[id]
			var sent, lost float64
			for bin := line.Bin(line.Now - uplinkSeconds); bin < line.Len(); bin++ {
				c := line.Cell(counts, bin)
				sent, lost = sent+float64(c.Sent), lost+float64(c.Lost)
			}
			if sent == 0 || f.Traced == 0 || counts.Peer || !s.tally.Usable(id) {
				continue
			}
			asn := providers[i]
			if _, listed := at[asn]; !listed {
				at[asn], all = len(all), append(all, api.Uplink{Site: s.topo.Sites[site].Name, ASN: asn})
			}
			// Each flow counts alike, since suspicion sends more probes down the worst.
			u, weight := &all[at[asn]], float64(len(flows))/float64(len(sample))
			u.Flows, u.Loss = u.Flows+weight, u.Loss+weight*lost/sent
			if counts.Delay.Known() && lost < sent {
				u.Timed, u.RTTMs = u.Timed+weight, u.RTTMs+weight*roundTrip(&counts.Delay)
			}
		}
	}
	return all
}

func roundTrip(d *tally.Delay) float64 {
	if d.Run >= tally.SteadyRun {
		return float64(d.Usual + d.Excess)
	}
	return float64(d.Usual)
}

func (s *Shard) answered() (dests []netip.Addr) {
	for i := range s.topo.Dests {
		if d := &s.topo.Dests[i]; d.Answers {
			dests = append(dests, d.IP.Addr())
		}
	}
	return dests
}
