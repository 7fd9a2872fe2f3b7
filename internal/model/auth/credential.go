// Package auth turns a cluster's secret into TLS keys and narrower credentials.
//
// The secret seeds one signing key, the authority. Nodes prove themselves with
// certificates that it signed, and everyone else with tokens that it signed. A
// narrower credential holds only the authority's public half, so it can
// recognise the cluster but cannot pose as a node. An agent may instead enrol,
// and is then known by a key of its own.
package auth

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
)

const (
	fileMagic    = "hopscope-credential "
	fileVersion  = "1"
	maxFileBytes = 1 << 20
)

// Credential is what one party holds. A nil *Credential stands for none, as on
// an all-loopback cluster, and Scheme, ClientTLS and Authorize accept it.
type Credential struct {
	Principal
	authority *x509.Certificate
	// signer is set only for the secret itself.
	signer *ecdsa.PrivateKey
	// A node has a certificate, and every other role a token.
	certificate *tls.Certificate
	token       string
}

// Load reads a secret or an issued credential. An empty path gives nil.
func Load(path string) (*Credential, error) {
	if path == "" {
		return nil, nil
	}
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	c, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// Parse reads the content of a secret or credential file.
func Parse(data []byte) (*Credential, error) {
	if len(data) > maxFileBytes {
		return nil, errors.New("over 1 MiB, so neither a secret nor a credential")
	}
	_, issued, ok := bytes.Cut(data, []byte(fileMagic))
	if !ok {
		return fromSecret(data)
	}
	// The fields are: version, "token", the token.
	fields := bytes.Fields(issued)
	block, rest := pem.Decode(issued)
	if block == nil || len(fields) < 3 {
		return nil, errors.New("the credential is cut short or damaged")
	}
	if string(fields[0]) != fileVersion {
		return nil, fmt.Errorf("this program reads credentials of version %s only", fileVersion)
	}
	authority, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("the credential is damaged: %w", err)
	}
	c := &Credential{authority: authority}
	if string(fields[1]) == "token" {
		c.token = string(fields[2])
		c.Principal, err = c.verify(c.token)
		return c, err
	}
	certificate, err := tls.X509KeyPair(rest, rest)
	if err != nil {
		return nil, fmt.Errorf("the credential is damaged: %w", err)
	}
	c.certificate, c.Principal = &certificate, nodeOf(certificate.Leaf)
	return c, nil
}

// Marshal returns an issued credential as a file. The authority's certificate
// comes first, so that curl can take the whole file as --cacert.
func (c *Credential) Marshal() ([]byte, error) {
	out := []byte(fileMagic + fileVersion + "\n")
	if c.token != "" {
		return append(fmt.Appendf(out, "token %s\n", c.token), c.AuthorityPEM()...), nil
	}
	key, err := x509.MarshalPKCS8PrivateKey(c.certificate.PrivateKey)
	if err != nil {
		return nil, err
	}
	return bytes.Join([][]byte{
		out,
		c.AuthorityPEM(),
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.certificate.Certificate[0]}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
	}, nil), nil
}

// AuthorityPEM returns the certificate that other programs trust to reach the cluster.
func (c *Credential) AuthorityPEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.authority.Raw})
}

// String names the credential and holds nothing secret, so it is safe to log.
func (c *Credential) String() string { return c.Principal.String() }

// Scheme is the URL scheme of the cluster that the credential is for.
func (c *Credential) Scheme() string {
	if c == nil {
		return "http"
	}
	return "https"
}

// ClientTLS returns the settings to dial any node with, or nil for plain HTTP.
func (c *Credential) ClientTLS() *tls.Config {
	if c == nil {
		return nil
	}
	config := &tls.Config{RootCAs: c.roots(), ServerName: nodeHostname, MinVersion: tls.VersionTLS13, Time: anyTime}
	if c.certificate != nil {
		config.Certificates = []tls.Certificate{*c.certificate}
	}
	return config
}

// Token returns the bearer token, or "" for a node, which has a certificate instead.
func (c *Credential) Token() string { return c.token }

// Authorize adds the credential's token, if it has one, to a request's headers.
func (c *Credential) Authorize(h http.Header) {
	if c != nil && c.token != "" {
		h.Set("Authorization", "Bearer "+c.token)
	}
}

func (c *Credential) roots() *x509.CertPool {
	pool := x509.NewCertPool()
	pool.AddCert(c.authority)
	return pool
}
