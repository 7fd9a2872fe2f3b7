package auth

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"
)

// Role is what a credential may do.
type Role string

// The roles.
const (
	// Reader reads verdicts, status and settings.
	Reader Role = "reader"
	// Agent sends batches and takes plans, under its own name only.
	Agent Role = "agent"
	// Feed reads, and sets the targets and the networks.
	Feed Role = "feed"
	// Admin also imports, and changes settings and members.
	Admin Role = "admin"
	// Node also takes part in replication.
	Node Role = "node"
	// Enrol only gives agents credentials of their own.
	Enrol Role = "enrol"
)

// Principal is who a credential speaks for.
type Principal struct {
	Role Role   `json:"role"`
	Name string `json:"name"`
	// ID is what a revocation names.
	ID string `json:"id"`
	// Site, if set, is the only one that an agent may report for. Otherwise that is the first that it claims.
	Site string `json:"site,omitempty"`
	// Expires is zero for the secret, and for a credential that was issued before any expired.
	Expires time.Time `json:"expires,omitzero"`
}

func (p Principal) String() string {
	if p.Role == Enrol {
		p.Role = "enrolment token"
	}
	if p.Site != "" {
		return fmt.Sprintf("%s %q at site %q (id %s)", p.Role, p.Name, p.Site, p.ID)
	}
	return fmt.Sprintf("%s %q (id %s)", p.Role, p.Name, p.ID)
}

// ExpiredBy reports whether the credential has run out by then.
func (p Principal) ExpiredBy(now time.Time) bool { return !p.Expires.IsZero() && now.After(p.Expires) }

// May reports whether p may do what the given role may.
func (p Principal) May(role Role) bool {
	return p.Role == role || p.Role == Node || p.Role == Admin && role != Node || p.Role == Feed && role == Reader
}

// A token is this prefix, the principal, a dot, and a signature over the first
// two. No certificate starts with the prefix, so neither can pass for the other.
const tokenPrefix = "hs1."

var errBadToken = errors.New("the token is damaged, or is for another cluster")

// tokenClaims are what a token's signature covers.
type tokenClaims struct {
	Principal
	Terms
}

func (c *Credential) sign(claimed tokenClaims) (string, error) {
	claims, err := json.Marshal(claimed)
	if err != nil {
		return "", err
	}
	signed := tokenPrefix + base64.RawURLEncoding.EncodeToString(claims)
	sum := sha256.Sum256([]byte(signed))
	signature, err := ecdsa.SignASN1(rand.Reader, c.signer, sum[:])
	return signed + "." + base64.RawURLEncoding.EncodeToString(signature), err
}

func (c *Credential) verify(token string) (Principal, error) {
	claimed, err := c.claimsOf(token)
	return claimed.Principal, err
}

func (c *Credential) claimsOf(token string) (tokenClaims, error) {
	body, versioned := strings.CutPrefix(token, tokenPrefix)
	body, tail, _ := strings.Cut(body, ".")
	claims, claimsErr := base64.RawURLEncoding.DecodeString(body)
	signature, signatureErr := base64.RawURLEncoding.DecodeString(tail)
	var p tokenClaims
	if !versioned || claimsErr != nil || signatureErr != nil ||
		c.authority.CheckSignature(x509.ECDSAWithSHA256, []byte(tokenPrefix+body), signature) != nil ||
		json.Unmarshal(claims, &p) != nil {
		return tokenClaims{}, errBadToken
	}
	return p, nil
}
