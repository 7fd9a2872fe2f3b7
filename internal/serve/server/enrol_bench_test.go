package server

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
)

// BenchmarkIdentify is what each batch of a fleet of 3,000 pays for its credential.
func BenchmarkIdentify(b *testing.B) {
	secret := must(auth.Parse(bytes.Repeat([]byte{1}, 32)))
	n := &Node{state: state.New()}
	n.guard = must(auth.NewGuard(secret, n.revoked))
	n.guard.Enrolled, n.guard.Now = n.enrolled, func() (time.Time, bool) { return time.Now(), true }
	requests := map[string][]*http.Request{}
	for i := range 3000 {
		name := fmt.Sprint("agent-", i)
		key := auth.NewKey(name)
		n.state.Holders[name] = state.Holder{Name: name, ID: key.Digest().ID(), Cluster: secret.Cluster(), Key: key.Digest(), Renewed: clock.Now()}
		for kind, credential := range map[string]*auth.Credential{"issued": must(secret.Issue(auth.Agent, name)), "enrolled": secret.WithKey(key)} {
			r := &http.Request{Header: http.Header{}}
			credential.Authorize(r.Header)
			must(n.identify(r))
			requests[kind] = append(requests[kind], r)
		}
	}
	for kind, fleet := range requests {
		b.Run(kind, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				must(n.identify(fleet[i%len(fleet)]))
			}
		})
	}
}
