package auth

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"
)

// An enrolled agent's credential is not issued, since no node can issue. The agent draws a key, and the log keeps its digest.

const (
	// KeyLife is how long an agent may be switched off, and still come back with no new token.
	KeyLife = 90 * 24 * time.Hour
	// KeyRenewal is how often an agent replaces its key, and so how long a copy of one is of use.
	KeyRenewal = 24 * time.Hour
	// KeyOverlap lets an agent go on with its last key while the answer to a renewal is lost.
	KeyOverlap = 10 * time.Minute
)

// Terms are what an enrolment token allows, beside its site and expiry.
type Terms struct {
	// Agents is the most names that it may enrol.
	Agents int `json:"agents,omitempty"`
	// TakeOver lets it enrol the names of agents that have reported with an issued credential.
	TakeOver bool `json:"take_over,omitempty"`
}

// IssueToken makes an enrolment token. With a site, it enrols only agents of that site.
func (c *Credential) IssueToken(name, site string, expires time.Time, terms Terms) (*Credential, error) {
	return c.issue(Principal{Role: Enrol, Name: name, Site: site, Expires: expires}, terms)
}

// Cluster tells one secret's credentials from another's. It is public.
func (c *Credential) Cluster() string {
	sum := sha256.Sum256(c.authority.RawSubjectPublicKeyInfo)
	return hex.EncodeToString(sum[:8])
}

// WithKey returns the credential of an agent that has enrolled with c's cluster.
func (c *Credential) WithKey(key Key) *Credential {
	return &Credential{Principal: Principal{Role: Agent, Name: key.Name()}, authority: c.authority, token: string(key)}
}

// A Key is keyPrefix, random letters, a dot and the agent's name. It is sent as a token is.
type Key string

const (
	keyPrefix = "hs2."
	// keyLetters hold 130 bits.
	keyLetters = 26
)

// ErrUnknownKey may only mean that a node is behind the others.
var ErrUnknownKey = errors.New("no agent is enrolled with this key")

// NewKey draws a key for an agent.
func NewKey(name string) Key {
	return Key(keyPrefix + rand.Text()[:keyLetters] + "." + url.PathEscape(name))
}

// Name returns the agent's, or "" if this is no key.
func (k Key) Name() string {
	rest, prefixed := strings.CutPrefix(string(k), keyPrefix)
	letters, escaped, _ := strings.Cut(rest, ".")
	name, err := url.PathUnescape(escaped)
	if !prefixed || len(letters) != keyLetters || err != nil {
		return ""
	}
	return name
}

// Digest recognises a key, and does not give it away.
type Digest [sha256.Size]byte

// Digest returns the key's.
func (k Key) Digest() Digest {
	var room [128]byte // It spares each batch an allocation.
	return sha256.Sum256(append(room[:0], k...))
}

// ID is that of a credential whose first key had this digest. So no agent can choose the id of another's.
func (d Digest) ID() string {
	return strings.ToLower(base32.StdEncoding.EncodeToString(d[:])[:idLength])
}

// EnrolledBy is the id that stands for all of a token's agents. Its revocation keeps out those that a restore has forgotten.
func EnrolledBy(token string) string {
	return Digest(sha256.Sum256([]byte("enrolled by " + token))).ID()
}

// Cluster is that of the node's own credential.
func (g *Guard) Cluster() string { return g.cluster }

// CheckToken returns an enrolment token's claims, unless it is revoked or has expired.
func (g *Guard) CheckToken(token string) (Principal, Terms, error) {
	claimed, err := g.credential.claimsOf(token)
	if err != nil {
		return Principal{}, Terms{}, err
	}
	if claimed.Role != Enrol {
		return Principal{}, Terms{}, fmt.Errorf("the credential of %s is no enrolment token", claimed.Principal)
	}
	return claimed.Principal, claimed.Terms, g.Check(claimed.Principal)
}

func (g *Guard) identifyKey(key Key) (Principal, error) {
	if g.Enrolled == nil {
		return Principal{}, ErrUnknownKey
	}
	p, revoked := g.Enrolled(key.Name(), key.Digest())
	if p.ID == "" {
		return p, ErrUnknownKey
	}
	return p, g.judge(p, revoked)
}
