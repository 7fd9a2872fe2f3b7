package auth

import (
	"bytes"
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"time"
)

const (
	// MinSecretBytes is the size of the shortest secret.
	MinSecretBytes = 32
	// SecretID is the id under which the secret itself acts. It cannot be revoked.
	SecretID = "secret"
	// nodeHostname is in every node's certificate, so clients need no list of addresses.
	nodeHostname = "node.hopscope.invalid"
	idLength     = 16
)

// DefaultLife is long enough that renewal is rare, and short enough that a lost or forgotten credential does not work for ever.
const DefaultLife = 730 * 24 * time.Hour

// RenewWithin is how long before an expiry a cluster starts to warn of it.
const RenewWithin = 30 * 24 * time.Hour

// The authority lasts as long as the secret. No certificate has a start, which only a slow clock could be before.
var (
	notBefore = time.Unix(0, 0)
	notAfter  = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

func fromSecret(secret []byte) (*Credential, error) {
	// A line ending gained or lost in copying must not change the key. Random
	// bytes can start or end like white space too, so some slack is allowed.
	trimmed := bytes.Trim(secret, " \t\r\n")
	if len(secret) < MinSecretBytes || len(trimmed) < MinSecretBytes*3/4 {
		return nil, fmt.Errorf("a secret needs %d or more random bytes, and this has %d; make one with: head -c 32 /dev/urandom", MinSecretBytes, len(trimmed))
	}
	seed, err := hkdf.Key(sha256.New, trimmed, nil, "hopscope authority 1", 32)
	if err != nil {
		return nil, err
	}
	c := &Credential{Principal: Principal{Role: Node, Name: SecretID, ID: SecretID}}
	// P-256, because browsers refuse Ed25519 certificates.
	if c.signer, err = ecdsa.ParseRawPrivateKey(elliptic.P256(), seed); err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "Hopscope cluster"},
		NotBefore: notBefore, NotAfter: notAfter,
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, c.signer.Public(), c.signer)
	if err != nil {
		return nil, err
	}
	if c.authority, err = x509.ParseCertificate(der); err != nil {
		return nil, err
	}
	c.certificate, err = c.certify(c.Principal, nil)
	return c, err
}

// Issue makes a narrower credential with a fresh id. A node's certificate is
// valid for its name as a host, which only other programs' clients check.
func (c *Credential) Issue(role Role, name string) (*Credential, error) {
	return c.IssueAt(role, name, "", time.Now().Add(DefaultLife))
}

// IssueAt is Issue with an expiry, and a site, which only an agent may have.
func (c *Credential) IssueAt(role Role, name, site string, expires time.Time) (*Credential, error) {
	if site != "" && role != Agent {
		return nil, errors.New("only an agent's credential has a site")
	}
	return c.issue(Principal{Role: role, Name: name, Site: site, Expires: expires}, Terms{})
}

func (c *Credential) issue(p Principal, terms Terms) (*Credential, error) {
	if c == nil || c.signer == nil {
		return nil, errors.New("only the cluster's secret can issue credentials")
	}
	p.ID, p.Expires = strings.ToLower(rand.Text()[:idLength]), p.Expires.UTC().Truncate(time.Second)
	issued := &Credential{Principal: p, authority: c.authority}
	var err error
	if p.Role == Node {
		issued.certificate, err = c.certify(p, []string{p.Name})
	} else {
		issued.token, err = c.sign(tokenClaims{p, terms})
	}
	return issued, err
}

// CheckRevocable says why an id cannot be that of an issued credential.
func CheckRevocable(id string) error {
	if id == SecretID {
		return errors.New("the secret cannot be revoked, only replaced on every node")
	}
	if len(id) != idLength || strings.Trim(id, "abcdefghijklmnopqrstuvwxyz234567") != "" {
		return fmt.Errorf("a credential's id is %d lower-case letters and digits", idLength)
	}
	return nil
}

// certify makes a node's key and certificate.
func (c *Credential) certify(p Principal, hosts []string) (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: p.Name, SerialNumber: p.ID},
		NotBefore: notBefore, NotAfter: cmp.Or(p.Expires, notAfter),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		DNSNames:    []string{nodeHostname},
	}
	for _, host := range hosts {
		if addr, err := netip.ParseAddr(host); err == nil {
			template.IPAddresses = append(template.IPAddresses, addr.AsSlice())
		} else if host != "" {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, c.authority, key.Public(), c.signer)
	if err != nil {
		return nil, err
	}
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, nil
}

// anyTime keeps TLS from judging expiry by this host's clock, which may be years off. The cluster's time judges it.
func anyTime() time.Time { return notBefore.Add(time.Second) }

func nodeOf(leaf *x509.Certificate) Principal {
	p := Principal{Role: Node, Name: leaf.Subject.CommonName, ID: leaf.Subject.SerialNumber}
	if leaf.NotAfter.Before(notAfter) {
		p.Expires = leaf.NotAfter
	}
	return p
}

// NodeAt returns the node that a client has dialled and verified.
func NodeAt(connection *tls.ConnectionState) Principal { return nodeOf(connection.PeerCertificates[0]) }
