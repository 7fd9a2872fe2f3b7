package verdict

import (
	"net/netip"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// RecordVersion is that of the records that this release writes. Fields may be added under one version.
const RecordVersion = 1

// A Record is what an open verdict rests on. With the verdict's other fields, it is all that must outlast a crash,
// a restore or an upgrade. It is never changed: a new one takes its place.
type Record struct {
	Version int `json:"version"`
	// Revised differs between the records of one verdict.
	Revised clock.Time `json:"revised"`
	Groups  []Group    `json:"groups"`
	// ProvedAt is when probes last showed the harm at the place that is named, or on the stretch that is placed. It may be some seconds behind.
	ProvedAt clock.Time `json:"proved_at,omitzero"`
	// PauseS is the longest calm, in seconds, after which the harm came back.
	PauseS float64 `json:"pause_s,omitempty"`
	// UnseenSince is set while no witness shows how the place is.
	UnseenSince clock.Time `json:"unseen_since,omitzero"`
	// Unlisted is when the verdict succeeded one that was closed, until its witnesses suffer. No answer lists it before.
	Unlisted clock.Time `json:"unlisted,omitzero"`
	// Cleared is the spell that had ended, while the verdict is open again for harm that has yet to be placed.
	Cleared *Spell `json:"cleared,omitempty"`
}

// A Group is the witnesses of one harm. A verdict clears only when all of its groups are well.
type Group struct {
	ID uint32 `json:"id"`
	// Placed is set if the harm was shown to lie in the witnesses' stretches.
	Placed bool `json:"placed,omitempty"`
	// Recorded is set if they come from a recording, and so take no orders.
	Recorded bool `json:"recorded,omitempty"`
	// Baseline is the share of probes that were lost, or late, in good times. Rate is what the fault added where it hurt.
	Baseline float64 `json:"baseline"`
	Rate     float64 `json:"rate"`
	// Share is the part of the flows across the stretch that it hurt.
	Share float64 `json:"share"`
	// AddedMs is the size of a delay.
	AddedMs float64 `json:"added_ms,omitempty"`
	// Unmoved is set once a delay has been seen on flows that kept their ways.
	Unmoved bool `json:"unmoved,omitempty"`
	// ShiftMs is what the sufferers' round trips gained as the harm ended, while that lasts. It shows a drain.
	ShiftMs float64 `json:"shift_ms,omitempty"`
	// Strong is when the harm was last at about its full size, as of the record.
	Strong    clock.Time `json:"strong,omitzero"`
	Witnesses []Witness  `json:"witnesses"`
}

// A Witness is a flow that shows how a fault's place is. One with no Agent only gives a stretch on which to find others.
type Witness struct {
	Agent string `json:"agent"`
	Site  string `json:"site"`
	Tuple Tuple  `json:"tuple"`
	// Echo is set if the flow is the way back of one between agents.
	Echo bool `json:"echo,omitempty"`
	// Path is the one that it had when it was taken on. The fault lies between the TTLs From and To, or anywhere if both are 0.
	Path      Hops       `json:"path"`
	PathSince clock.Time `json:"path_since"`
	From      int        `json:"from"`
	To        int        `json:"to"`
	// Suffered is set if the flow itself was shown to suffer. The others only cross the same stretch.
	Suffered bool `json:"suffered,omitempty"`
	// RTTMs is its round trip without the delay, which holds while replies travel Back hops. HopRTTsMs are those to the hops of Path, or 0.
	RTTMs     float64   `json:"rtt_ms,omitempty"`
	HopRTTsMs []float64 `json:"hop_rtts_ms,omitempty"`
	JitterMs  float64   `json:"jitter_ms,omitempty"`
	Back      uint8     `json:"back,omitempty"`
	// Estimated is set if RTTMs was not measured before the fault. Only a fall to it then shows anything.
	Estimated bool  `json:"estimated,omitempty"`
	Moves     Moves `json:"moves,omitzero"`
}

// Moves is what tells a drain from a repair, where a witness's trace does not.
type Moves struct {
	// UsualMs is its round trip on the ways on which it suffered, and JitterMs the mean deviation.
	UsualMs  float64 `json:"usual_ms,omitempty"`
	JitterMs float64 `json:"jitter_ms,omitempty"`
	// Left is when it was found to have left those, while it is away.
	Left clock.Time `json:"left,omitzero"`
	// Home is the witness as it was before it took other ways for its own.
	Home *Witness `json:"home,omitempty"`
}

// Tuple is an evidence.Flow as a record holds it. Proto is the IP protocol's number.
type Tuple struct {
	Src     netip.Addr     `json:"src"`
	Dst     netip.Addr     `json:"dst"`
	SrcPort uint16         `json:"sport"`
	DstPort uint16         `json:"dport"`
	Proto   evidence.Proto `json:"proto"`
	Class   uint8          `json:"class,omitempty"`
	Size    uint16         `json:"size,omitempty"`
	Label   uint32         `json:"label,omitempty"`
}
