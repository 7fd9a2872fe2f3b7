package api

// Recovery is a node's answer once it serves after an order to recover.
type Recovery struct {
	// Needless says that it was serving already, so the order changed nothing.
	Needless bool `json:"needless,omitempty"`
}
