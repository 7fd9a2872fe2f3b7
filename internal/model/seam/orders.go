package seam

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// TrialID names a trial. Ids rise, and are never used again.
type TrialID uint64

// Orders are the solver's answer to one cut. A shard obeys those for its own flows.
type Orders struct {
	// Trials lists every open trial, most urgent first. A shard drops all that it holds for any other.
	Trials []Order
	// Pins lists every pinned flow, most urgent first. A shard lets go of any other.
	Pins []Pin
	// Borrows lists every borrow that is wanted, most urgent first. Any other stops.
	Borrows []Borrow
	// Policed lists every place that was found to forward only so many probes. Steady plans keep under it.
	Policed []Policed
	// Detour bounds the lasting delay that a flow may take for its usual round trip, where no trace shows a new route. 0 stands for SlightDetour.
	Detour time.Duration
}

// SlightDetour is what routes that no trace shows may add as a matter of course.
const SlightDetour = 20 * time.Millisecond

// AnyDetour holds after routes were seen to change, while no other delay has a verdict.
const AnyDetour time.Duration = math.MaxInt64

// Order is what has changed for one trial. The rest of its earlier orders stand.
type Order struct {
	Trial TrialID
	// Named is set while the trial keeps up the proof of a name. No firm limit holds it back.
	Named bool
	Draws []Draw
	// Probes come after Draws. The trial follows each flow that they name from then on.
	Probes   []Probe
	Traces   []Trace
	Siblings []Siblings
	// Census asks once for the Reach of the flows that cross any of these.
	Census []Match
	// CensusTo asks instead for that of the flows to a destination.
	CensusTo netip.Addr
}

// Match picks the steps from any of Near to any of Far. An empty list allows every address.
type Match struct {
	Near, Far []netip.Addr
	// Hidden allows only steps with a gap.
	Hidden bool
}

// Fits reports whether the step is one of those picked.
func (m *Match) Fits(s Step) bool {
	return (len(m.Near) == 0 || slices.Contains(m.Near, s.Near)) &&
		(len(m.Far) == 0 || slices.Contains(m.Far, s.Far)) && (!m.Hidden || s.Gap > 0)
}

// Crosses reports whether any step of the flow fits any of the matches.
func (f *Flow) Crosses(matches []Match) bool {
	for _, step := range f.Steps() {
		for i := range matches {
			if matches[i].Fits(step) {
				return true
			}
		}
	}
	return false
}

// Draw asks shards, once, for flows to follow. A shard spreads them over sites, agents and
// destinations, and pays no heed to what they have lost: the solver's tests rest on that.
// It may give flows that the trial follows already.
type Draw struct {
	Tag uint32
	// Shards has a bit for each shard that is asked, or none for all. Each gives up to Count flows.
	Shards uint64
	Count  int

	// A flow must meet each of these that is set.
	Through, Avoid []Match
	Site, Agent    string
	Dest           netip.Addr
	Peer           bool
	Only           evidence.Kind

	// Matched takes only flows that have kin which do not cross Through, and adds one such to each, as a group.
	// Kin are of one site, and go to one destination or to destinations that hang straight off one router.
	// Those with no hole where the flow crosses Through come first.
	Matched bool

	// Rate is a Probe, end to end, for each flow taken, unless the trial already has a higher one.
	Rate float32
	// Past also asks for the end-to-end counts of so long ago, as far as they are held and were made on today's path.
	Past time.Duration
}

// Probe sets the extra probes a second on a flow: end to end, or at a hop that has an address.
// A rate of 0 ends them. Where trials want the same probes, the highest rate serves all.
type Probe struct {
	Flow FlowID
	TTL  uint8
	Rate float32
}

// Trace asks, once, for the hop at TTL to be measured again, or for every hop if that is 0.
type Trace struct {
	Flow FlowID
	TTL  uint8
}

// Siblings asks a flow's agent for Count new flows to the same destination, on fresh ports.
// Each is reported once it is traced, all in one group, and gets Rate as in a Draw.
type Siblings struct {
	Tag   uint32
	Flow  FlowID
	Count uint8
	Rate  float32
}

// HushedFor is how long a flow is known to have been hushed: as long as a trial looks back on its past.
const HushedFor = 100 * time.Second

// Policed is a place that forwards at most PerSecond of the fleet's probes. With 0, steady probes go on as they are.
type Policed struct {
	Match
	PerSecond float32
	// Firm has shards hold all trials together to ForTrials probes a second. With none, it is a hush, and pins are held back too.
	Firm      bool
	ForTrials float32
	// Losing, if not 0, leaves out the flows that did not lose that share of their probes before Since.
	// Traces often fail to show a full policer, and its flows are then known only by their loss.
	Losing float32
	Since  clock.Time
	// Choked leaves out all but the choked flows that have had their paths since before Since.
	Choked bool
}
