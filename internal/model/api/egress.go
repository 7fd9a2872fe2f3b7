package api

// StrayEgress is an egress whose probes take the same way out as those of others. Nothing is advised on its word.
type StrayEgress struct {
	Site     string   `json:"site"`
	Egress   string   `json:"egress"`
	LeavesBy []string `json:"leaves_by"`
}
