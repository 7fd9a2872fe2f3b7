package auth

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"
)

// Guard is a node's side of authentication.
type Guard struct {
	credential *Credential
	cluster    string
	revoked    func(id string) bool
	// Enrolled, if set, gives the agent that holds a key, or else no ID.
	Enrolled func(name string, key Digest) (_ Principal, revoked bool)
	// Now, if set, gives the time by which credentials expire. None does while it is unknown.
	Now func() (_ time.Time, known bool)
	// inUse holds a use for each id that has passed a check.
	inUse sync.Map
	// verified saves a signature check on each request. Only tokens that the
	// authority signed get in, so strangers cannot grow it.
	verified sync.Map
}

// NewGuard makes the guard of a node that holds the secret or a node's credential.
func NewGuard(c *Credential, revoked func(id string) bool) (*Guard, error) {
	if c.Role != Node {
		return nil, fmt.Errorf("a server needs the secret or a node's credential, not that of %s", c)
	}
	return &Guard{credential: c, cluster: c.Cluster(), revoked: revoked}, nil
}

// ServerTLS returns the settings to listen with. A node that holds the secret
// certifies itself for hosts.
func (g *Guard) ServerTLS(hosts ...string) (*tls.Config, error) {
	c := g.credential
	certificate := c.certificate
	if c.signer != nil {
		var err error
		if certificate, err = c.certify(c.Principal, hosts); err != nil {
			return nil, err
		}
	}
	return &tls.Config{
		Certificates: []tls.Certificate{*certificate},
		ClientAuth:   tls.VerifyClientCertIfGiven,
		ClientCAs:    c.roots(),
		MinVersion:   tls.VersionTLS13,
		Time:         anyTime,
	}, nil
}

// PeerTLS returns the settings to dial other nodes with. They refuse a revoked node.
func (g *Guard) PeerTLS() *tls.Config {
	config := g.credential.ClientTLS()
	config.VerifyConnection = func(s tls.ConnectionState) error {
		return g.Check(NodeAt(&s))
	}
	return config
}

// Identify says who sent a request. A token comes as a bearer token or, from a
// browser, as the password of basic authentication.
func (g *Guard) Identify(r *http.Request) (Principal, error) {
	if r.TLS != nil && len(r.TLS.VerifiedChains) > 0 {
		p := nodeOf(r.TLS.VerifiedChains[0][0])
		return p, g.Check(p)
	}
	token, ok := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	if !ok {
		if _, token, ok = r.BasicAuth(); !ok {
			return Principal{}, errors.New("this cluster needs a credential")
		}
	}
	if strings.HasPrefix(token, keyPrefix) {
		return g.identifyKey(Key(token))
	}
	if known, ok := g.verified.Load(token); ok {
		p := known.(Principal)
		return p, g.Check(p)
	}
	p, err := g.credential.verify(token)
	if err != nil {
		return p, err
	}
	g.verified.Store(token, p)
	return p, g.Check(p)
}

// Check refuses a principal that is revoked or has expired.
func (g *Guard) Check(p Principal) error { return g.judge(p, p.ID != SecretID && g.revoked(p.ID)) }

func (g *Guard) judge(p Principal, revoked bool) error {
	if revoked {
		return fmt.Errorf("the credential of %s is revoked", p)
	}
	if p.ID == "" || p.ID == SecretID || g.Now == nil {
		return nil
	}
	now, known := g.Now()
	if !known {
		return nil
	}
	g.noteUse(p, now)
	if p.ExpiredBy(now) {
		return fmt.Errorf("the credential of %s expired at %s; issue a new one", p, p.Expires.Format(time.RFC3339))
	}
	return nil
}

// noteUse passes over enrolment tokens, which are meant to run out.
func (g *Guard) noteUse(p Principal, now time.Time) {
	last, used := g.inUse.Load(p.ID)
	noted := used && now.Sub(last.(use).at).Abs() <= time.Minute && last.(use).Expires.Equal(p.Expires)
	if !noted && p.Role != Enrol {
		g.inUse.Store(p.ID, use{p, now})
	}
}

// Expired reports whether a credential that is in use at this node has expired.
func (g *Guard) Expired(id string) bool {
	last, used := g.inUse.Load(id)
	if !used {
		return false
	}
	now, _ := g.Now()
	return last.(use).ExpiredBy(now)
}

// A credential counts as in use for inUseFor after it was last shown.
const inUseFor = time.Hour

type use struct {
	Principal
	at time.Time
}

// InUse returns the node's own credential, and those that it has lately been shown.
// One that has expired stays in use for as long as its holder keeps trying.
func (g *Guard) InUse(now time.Time) []Principal {
	used := []Principal{g.credential.Principal}
	g.inUse.Range(func(id, last any) bool {
		u := last.(use)
		if now.Sub(u.at) > inUseFor || g.revoked(u.ID) {
			g.inUse.Delete(id)
		} else {
			used = append(used, u.Principal)
		}
		return true
	})
	return used
}

// FirstToExpire returns the credential in use that has the least time left. It has no expiry if none has.
func (g *Guard) FirstToExpire(now time.Time) Principal {
	first := g.credential.Principal
	for _, p := range g.InUse(now) {
		if !p.Expires.IsZero() && (first.Expires.IsZero() || p.Expires.Before(first.Expires)) {
			first = p
		}
	}
	return first
}
