package plan

// An agent probes targets from the Ports that start at FirstPort, and refuses a pin on any other.
const (
	FirstPort = 61000
	Ports     = 4096
)
