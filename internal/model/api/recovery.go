package api

// Recovery is a node's answer once it serves after an order to recover.
type Recovery struct {
	// Needless says that it was serving already, so the order changed nothing.
	Needless bool `json:"needless,omitempty"`
}

// StillOpening is the message of a node that refuses because it has yet to read its directory.
const StillOpening = "this node is still opening its data"
