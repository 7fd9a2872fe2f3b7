package api

// PathVantages answers with Vantages.
const PathVantages = "/v1/vantages"

// Vantages says which of the fleet's other ways to send can be used. It is a look-up, so unlike a Status it is not linearizable.
type Vantages struct {
	// Borrowing is absent if no agent may borrow sources.
	Borrowing      []Borrowing   `json:"borrowing,omitempty"`
	EgressesAstray []StrayEgress `json:"egresses_astray,omitempty"`
}

// Borrowing is what a site's own tests have shown of borrowed sources, in one IP version.
type Borrowing struct {
	Site      string `json:"site"`
	IPVersion int    `json:"ip_version"`
	// CanBorrow is about probes that it sends with another site's address, and CanListen about those sent with its own.
	CanBorrow Tested `json:"can_borrow"`
	CanListen Tested `json:"can_listen"`
}

// Tested is the outcome of such tests.
type Tested string

// The outcomes.
const (
	// NotOffered means that no agent of the site has the options for it.
	NotOffered Tested = "off"
	// Untested means that too few tests have ended yet, or that there is no third site to test with.
	Untested Tested = "untested"
	Able     Tested = "yes"
	Unable   Tested = "no"
)
