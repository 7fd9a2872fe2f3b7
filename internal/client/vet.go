package client

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

const (
	// vetEvery is how long a revoked node can go on answering a client that already trusts it.
	vetEvery   = time.Minute
	vetTimeout = time.Second
)

// vetter keeps a client from a node whose credential has been revoked or has expired. Its
// certificate still looks good, and this host's clock may be wrong, so the other nodes are asked.
// If there are none, or none answers, this host's clock has to do.
type vetter struct {
	nodes []string
	// witnesses sends no token, and trusts any node's certificate.
	witnesses *http.Transport
	timeout   time.Duration
	flights   singleflight.Group
	standings sync.Map // by id
}

type standing struct {
	// witnessed says that some other node answered when they were last asked.
	revoked, witnessed bool
	asked              time.Time
}

func newVetter(nodes []string, credential *auth.Credential) *vetter {
	witnesses := &http.Transport{TLSClientConfig: credential.ClientTLS(), TLSHandshakeTimeout: dialTimeout, DisableKeepAlives: true}
	return &vetter{nodes: nodes, witnesses: witnesses, timeout: vetTimeout}
}

// check runs in each handshake, before a token is sent, and again on each answer.
func (v *vetter) check(connection tls.ConnectionState) error {
	node := auth.NodeAt(&connection)
	if node.ID == auth.SecretID {
		return nil
	}
	known, _ := v.standings.Load(node.ID)
	last, _ := known.(standing)
	if len(v.nodes) > 1 && time.Since(last.asked) > vetEvery {
		known, _, _ = v.flights.Do(node.ID, func() (any, error) {
			now := v.poll(node, last.revoked)
			v.standings.Store(node.ID, now)
			return now, nil
		})
		last = known.(standing)
	}
	if last.revoked {
		return fmt.Errorf("the other nodes say that the credential of %s is revoked, or has expired", node)
	}
	if !last.witnessed && node.ExpiredBy(time.Now()) {
		return fmt.Errorf("the credential of %s expired at %s, by this host's clock", node, node.Expires.Format(time.RFC3339))
	}
	return nil
}

// testimony has no witness if the node did not answer.
type testimony struct {
	witness string
	api.Revocation
}

// poll goes by most of the other nodes that answer, so one liar can neither
// clear a node nor, while a third is up, get one shunned.
func (v *vetter) poll(subject auth.Principal, before bool) standing {
	ctx, cancel := context.WithTimeout(context.Background(), v.timeout)
	defer cancel()
	testimonies := make(chan testimony, len(v.nodes))
	for _, node := range v.nodes {
		go func() { testimonies <- v.ask(ctx, node, subject) }()
	}
	var yes, no int
	for left, others := len(v.nodes), len(v.nodes)-1; left > 0 && 2*yes <= others && 2*no < others; left-- {
		switch t := <-testimonies; {
		case t.witness == "" || t.witness == subject.ID:
		case t.Revoked:
			yes++
		default:
			no++
		}
	}
	return standing{revoked: yes > no || yes == no && before, witnessed: yes+no > 0, asked: time.Now()}
}

func (v *vetter) ask(ctx context.Context, node string, subject auth.Principal) (t testimony) {
	target := url.URL{Scheme: "https", Host: node, Path: api.PathRevocations + "/" + subject.ID}
	if !subject.Expires.IsZero() {
		target.RawQuery = url.Values{"expires": {subject.Expires.Format(time.RFC3339)}}.Encode()
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.String(), nil)
	if err != nil {
		return t
	}
	response, err := v.witnesses.RoundTrip(request)
	if err != nil {
		return t
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK && json.NewDecoder(io.LimitReader(response.Body, 1<<10)).Decode(&t.Revocation) == nil {
		t.witness = auth.NodeAt(response.TLS).ID
	}
	return t
}
