package server

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

func (c cluster) readAs(credential *auth.Credential) error {
	one := must(client.New(c.addrs(), credential))
	defer one.Close()
	return one.Call(c[0].t.Context(), get(api.PathStatus), nil)
}

// One voter's clock is ten years fast.
func TestCredentialsExpireByTheVotersTime(t *testing.T) {
	secret := must(auth.Parse(bytes.Repeat([]byte{1}, 32)))
	c := newCluster(t, 3, Config{})
	for _, m := range c {
		m.settings.Credential = must(secret.Issue(auth.Node, "localhost"))
	}
	c[0].settings.Ledger.ClockSkew = 10 * 365 * 24 * time.Hour
	c.start()
	soon, gone := must(secret.IssueAt(auth.Reader, "soon", "", time.Now().Add(time.Hour))), must(secret.IssueAt(auth.Admin, "gone", "", time.Now().Add(-time.Minute)))
	for i, m := range c {
		eventually(t, "a read", func() bool { return c[i:i+1].readAs(soon) == nil })
		if first := m.FirstToExpire(); first.ID != soon.ID || !strings.Contains(c[i:i+1].settle().Expiring, soon.ID) {
			t.Errorf("%v is said to expire first", first)
		}
		if err := c[i : i+1].readAs(gone); codeOf(err) != api.Unauthorized || !strings.Contains(err.Error(), "expired") {
			t.Errorf("an expired credential gets %v", err)
		}
	}
}

func TestANodeWhoseCredentialHasExpiredIsShunned(t *testing.T) {
	secret := must(auth.Parse(bytes.Repeat([]byte{1}, 32)))
	c := startCluster(t, 3, Config{Credential: secret})
	c[2].stop()
	c[:2].settle()
	c[2].settings.Credential = must(secret.IssueAt(auth.Node, "localhost", "", time.Now().Add(-time.Minute)))
	c[2].start()
	one := must(client.NewOfOne(c[2].addr, c.addrs(), must(secret.Issue(auth.Reader, "ops"))))
	defer one.Close()
	if err := one.Call(t.Context(), get(api.PathReplica), nil); err == nil || !strings.Contains(err.Error(), "expired") {
		t.Errorf("a client gets %v", err)
	}
	if _, err := c[2].Read(t.Context()); err == nil {
		t.Error("it has a quorum")
	}
}

// The credential expires while the cluster is down, and the first node back has a slow clock. So nothing at that node shows it.
func TestOnlyACredentialThatTheVotersClearRecoversACluster(t *testing.T) {
	secret := must(auth.Parse(bytes.Repeat([]byte{1}, 32)))
	c := startCluster(t, 3, Config{Credential: secret})
	for _, m := range c {
		m.stop()
	}
	gone, good := must(secret.IssueAt(auth.Admin, "gone", "", time.Now().Add(time.Second))), must(secret.IssueAt(auth.Admin, "good", "", time.Now().Add(time.Hour)))
	eventually(t, "the expiry", func() bool { return gone.ExpiredBy(time.Now().Add(-time.Second)) })
	as := func(credential *auth.Credential, request client.Request) error {
		one := must(client.New(c[:1].addrs(), credential))
		defer one.Close()
		return one.Call(t.Context(), request, nil)
	}
	order := client.Request{Method: http.MethodPost, Path: api.PathRecover, Timeout: time.Minute}
	c[0].start()
	for _, path := range []string{"/metrics", "/debug/pprof/", api.PathReplica} {
		if refused, served := as(gone, get(path)), as(good, get(path)); refused == nil || served != nil {
			t.Errorf("%s gives the expired credential %v, and the good one %v", path, refused, served)
		}
	}
	c[0].stop()
	c[0].settings.Ledger.ClockSkew = -time.Hour
	c[0].start()
	ended := make(chan error)
	go func() { ended <- as(gone, order) }()
	time.Sleep(300 * time.Millisecond)
	c[1].start()
	if err := <-ended; err == nil {
		t.Fatal("an expired credential accepted the loss")
	}
	if _, err := c[0].Read(t.Context()); err == nil {
		t.Fatal("two voters of three serve")
	}
	eventually(t, "a good credential to recover", func() bool { return as(good, order) == nil })
}

func TestACommandThatWaitsEndsAsItsCredentialExpires(t *testing.T) {
	secret := must(auth.Parse(bytes.Repeat([]byte{1}, 32)))
	c := newCluster(t, 3, Config{Credential: secret})
	c[:2].start()
	one := must(client.New(c[:1].addrs(), must(secret.IssueAt(auth.Admin, "soon", "", time.Now().Add(2*time.Second)))))
	defer one.Close()
	add := client.Request{Method: http.MethodPost, Path: api.PathNodes, Body: fmt.Appendf(nil, `{"addr": %q}`, c[2].addr), Timeout: 20 * time.Second}
	eventually(t, "the command to be refused", func() bool {
		err := one.Call(t.Context(), add, nil)
		if code := codeOf(err); code != api.Unauthorized && code != api.NoQuorum {
			t.Fatalf("it ends in %v", err)
		}
		return codeOf(err) == api.Unauthorized
	})
}

func TestAClientWithOneServerShunsAnExpiredNode(t *testing.T) {
	secret := must(auth.Parse(bytes.Repeat([]byte{1}, 32)))
	c := newCluster(t, 1, Config{Credential: secret})
	c[0].settings.Credential = must(secret.IssueAt(auth.Node, "localhost", "", time.Now().Add(-time.Minute)))
	c[0].start()
	if err := c.readAs(must(secret.Issue(auth.Admin, "ops"))); err == nil || !strings.Contains(err.Error(), "by this host's clock") {
		t.Errorf("a client gets %v", err)
	}
}

// One of the two survivors comes back with a clock that is ten years off.
func TestOneWrongClockNeitherBlocksNorAllowsARecovery(t *testing.T) {
	const decade = 10 * 365 * 24 * time.Hour
	secret := must(auth.Parse(bytes.Repeat([]byte{1}, 32)))
	for asked, skew := range []time.Duration{decade, decade, -decade} {
		t.Run(fmt.Sprint(skew), func(t *testing.T) {
			c := startCluster(t, 3, Config{Credential: secret})
			for _, m := range c {
				eventually(t, "a cut", func() bool { return cluster{m}.settle().Watermark != 0 })
			}
			for _, m := range c {
				m.stop()
			}
			c[0].settings.Ledger.ClockSkew = skew
			c[0].start()
			c[1].start()
			recoverUntil := func(expires time.Time) error {
				one := must(client.New([]string{c[asked%2].addr}, must(secret.IssueAt(auth.Admin, "ops", "", expires))))
				defer one.Close()
				return one.Call(t.Context(), client.Request{Method: http.MethodPost, Path: api.PathRecover, Timeout: time.Minute}, nil)
			}
			if recoverUntil(time.Now().Add(-time.Minute)) == nil {
				t.Fatal("an expired credential accepted the loss")
			}
			eventually(t, "a good credential to recover", func() bool { return recoverUntil(time.Now().Add(time.Hour)) == nil })
		})
	}
}
