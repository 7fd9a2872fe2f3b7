package server

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

// handshake is all that curl or a browser checks before it sends its token.
func (m *member) handshake(config *tls.Config) error {
	conn, err := (&tls.Dialer{Config: config}).DialContext(m.t.Context(), "tcp", m.addr)
	if err != nil {
		return err
	}
	return conn.Close()
}

func TestAPlainTLSClientRefusesARevokedNode(t *testing.T) {
	secret := must(auth.Parse(bytes.Repeat([]byte{1}, 32)))
	c := newCluster(t, 3, Config{})
	for _, m := range c {
		m.settings.Credential = must(secret.Issue(auth.Node, "localhost"))
	}
	c.start()
	c[:1].do(client.Request{Method: http.MethodPut, Path: api.PathRevocations + "/" + c[2].settings.Credential.ID}, nil)
	c[:2].settle()
	plain := must(secret.Issue(auth.Reader, "ops")).ClientTLS()
	if err := c[0].handshake(plain); err != nil {
		t.Fatal(err)
	}
	var wrong error
	if c[2].handshake(plain) == nil {
		wrong = errors.New("the revoked node's certificate is trusted")
	}
	knownbug.Shows(t, `the revoked node's certificate is trusted`, wrong)
}

func TestCredentialsExpire(t *testing.T) {
	secret := must(auth.Parse(bytes.Repeat([]byte{1}, 32)))
	c := startCluster(t, 1, Config{Credential: must(secret.Issue(auth.Node, "localhost"))})
	later := must(secret.Issue(auth.Reader, "ops")).ClientTLS()
	later.Time = func() time.Time { return time.Now().AddDate(100, 0, 0) }
	var invalid x509.CertificateInvalidError
	if err := c[0].handshake(later); !errors.As(err, &invalid) || invalid.Reason != x509.Expired {
		t.Errorf("after 100 years a handshake gives %v", err)
	}
}
