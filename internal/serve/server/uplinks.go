package server

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"hopscope/internal/engine"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
)

// These bound the series. A site's smaller providers are summed as "other", and so are the sites past the limit.
const maxProviders, maxMeteredSites = 8, 500

var (
	uplinkLabels = []string{"site", "provider"}
	uplinkLoss   = prometheus.NewDesc("hopscope_path_loss_ratio", "Mean round-trip loss of a site's flows through a provider, over 30 s.", uplinkLabels, nil)
	uplinkRTT    = prometheus.NewDesc("hopscope_path_rtt_seconds", "Mean round trip of a site's flows through a provider.", uplinkLabels, nil)
	uplinkFlows  = prometheus.NewDesc("hopscope_path_flows", "Flows that the loss stands for. Weigh by it to sum over sites or providers.", uplinkLabels, nil)
)

// uplinkMetrics gives loss and delay by site and provider. What is not being measured has no series, so that it never reads as 0.
type uplinkMetrics struct {
	node    *Node
	uplinks scraped[[]api.Uplink]
}

func (*uplinkMetrics) Describe(out chan<- *prometheus.Desc) {
	out <- uplinkLoss
	out <- uplinkRTT
	out <- uplinkFlows
}

func (m *uplinkMetrics) Collect(out chan<- prometheus.Metric) {
	v := &View{node: m.node}
	m.node.inspect(func(s *state.State) { v.Record = s.Record() })
	if v.Now, _ = m.node.clocks.now(); v.Fresh() != nil {
		return
	}
	for labels, u := range boundUplinks(m.uplinks.recent(v, engine.Lookup.Uplinks)) {
		gauge := func(desc *prometheus.Desc, value float64) {
			out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, labels[:]...)
		}
		gauge(uplinkFlows, u.Flows)
		gauge(uplinkLoss, u.Loss/u.Flows)
		if u.Timed > 0 {
			gauge(uplinkRTT, u.RTTMs/u.Timed/1000)
		}
	}
}

// boundUplinks sums the uplinks by their labels.
func boundUplinks(uplinks []api.Uplink) map[[2]string]api.Uplink {
	bySite := map[string][]api.Uplink{}
	for _, u := range uplinks {
		site := strings.ToValidUTF8(u.Site, "?")
		bySite[site] = append(bySite[site], u)
	}
	sums := map[[2]string]api.Uplink{}
	for i, site := range slices.Sorted(maps.Keys(bySite)) {
		slices.SortFunc(bySite[site], func(a, b api.Uplink) int { return cmp.Or(cmp.Compare(b.Flows, a.Flows), cmp.Compare(a.ASN, b.ASN)) })
		for rank, u := range bySite[site] {
			labels := [2]string{site, fmt.Sprint(u.ASN)}
			switch {
			case i >= maxMeteredSites:
				labels = [2]string{"other", "other"}
			case rank >= maxProviders:
				labels[1] = "other"
			case u.ASN == 0:
				labels[1] = "unknown"
			}
			s := sums[labels]
			sums[labels] = api.Uplink{Flows: s.Flows + u.Flows, Loss: s.Loss + u.Loss, Timed: s.Timed + u.Timed, RTTMs: s.RTTMs + u.RTTMs}
		}
	}
	return sums
}
