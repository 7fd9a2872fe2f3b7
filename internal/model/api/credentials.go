package api

import (
	"cmp"
	"time"
)

const (
	// PathEnrolments takes a POST of an Enrolment, and answers with a Holder. The body proves who sends it.
	PathEnrolments = "/v1/enrolments"
	// PathCredentials answers with a list of Holder: all enrolled agents, and the issued credentials that this node has lately been shown.
	PathCredentials = "/v1/credentials"
)

// Enrolment asks that an agent be known by a new key. It is safe to repeat.
type Enrolment struct {
	// Key holds the agent's name.
	Key  string `json:"key"`
	Site string `json:"site"`
	// Old and ID are those of the credential that it has, if any.
	Old string `json:"old,omitempty"`
	ID  string `json:"id,omitempty"`
	// Voucher came with Old. It counts only if the cluster has lost that key, as in a restore.
	Voucher string `json:"voucher,omitempty"`
	// Token counts only where Old does not suffice.
	Token string `json:"token,omitempty"`
}

// Enrolled answers an Enrolment.
type Enrolled struct {
	Holder
	// Voucher is the node's signed record of it, for the agent to keep. It is of no use without the key.
	Voucher string `json:"voucher"`
}

// Holder describes a credential, and holds nothing secret.
type Holder struct {
	ID      string    `json:"id"`
	Role    string    `json:"role"`
	Name    string    `json:"name"`
	Site    string    `json:"site,omitempty"`
	State   string    `json:"state"`
	Expires time.Time `json:"expires,omitzero"`
	// The rest are set for an enrolled agent. Token is the id of the one that it enrolled with.
	Token    string    `json:"token,omitempty"`
	Enrolled time.Time `json:"enrolled,omitzero"`
	Renewed  time.Time `json:"renewed,omitzero"`
}

// CompareHolders gives the order of a list.
func CompareHolders(a, b Holder) int {
	return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID))
}

// The states of a Holder.
const (
	HolderValid   = "valid"
	HolderExpired = "expired"
	HolderRevoked = "revoked"
)
