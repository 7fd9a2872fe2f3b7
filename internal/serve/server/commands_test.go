package server

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
)

const forbiddenPath = api.PathSettings + string(api.Forbidden)

func putForbidden(text string) client.Request {
	return client.Request{Method: http.MethodPut, Path: forbiddenPath, Body: []byte(text)}
}

func (c cluster) expectForbidden(want string) {
	c[0].t.Helper()
	var got []byte
	if c.do(get(forbiddenPath), &got); string(got) != want {
		c[0].t.Errorf("the list is %q, and not %q", got, want)
	}
}

// slowPut sends its body only after the node has asked for it and meanwhile has run.
// A stall can have it refused before it begins. It then waits that out and tries again, but only twice.
func (m *member) slowPut(as *auth.Credential, text string, meanwhile func()) (status int) {
	for tries, early := 0, true; tries < 3 && early; tries++ {
		eventually(m.t, "the end of a stall", func() bool { return !m.clocks.stalled(clock.Now()) })
		status, early = m.slowPutOnce(as, text, meanwhile)
	}
	return status
}

func (m *member) slowPutOnce(as *auth.Credential, text string, meanwhile func()) (status int, refusedEarly bool) {
	transport := &http.Transport{TLSClientConfig: as.ClientTLS(), ExpectContinueTimeout: time.Minute}
	defer transport.CloseIdleConnections()
	body, sender := io.Pipe()
	asked := make(chan bool, 1)
	go func() {
		_, err := io.WriteString(sender, text[:1])
		if asked <- err == nil; err != nil {
			return
		}
		meanwhile()
		_, _ = io.WriteString(sender, text[1:])
		sender.Close()
	}()
	request := must(http.NewRequest(http.MethodPut, "https://"+m.addr+forbiddenPath, body))
	request.ContentLength = int64(len(text))
	request.Header.Set("Expect", "100-continue")
	as.Authorize(request.Header)
	response, err := transport.RoundTrip(request)
	if err != nil {
		m.t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode, response.StatusCode == http.StatusServiceUnavailable && body.Close() == nil && !<-asked
}

func TestAnUploadThatIsHeldUpUndoesNothing(t *testing.T) {
	secret := must(auth.Parse(bytes.Repeat([]byte{1}, 32)))
	c := startCluster(t, 1, Config{Credential: secret})
	admin := must(secret.Issue(auth.Admin, "ops"))
	const first, late = "192.0.2.1\n", "192.0.2.2\n"
	if status := c[0].slowPut(admin, first, func() {}); status != http.StatusOK {
		t.Fatalf("an upload that is only slow: %d", status)
	}

	// The later command changes nothing, and still counts.
	if status := c[0].slowPut(admin, late, func() { c.do(putForbidden(first), nil) }); status != http.StatusTooManyRequests {
		t.Errorf("one that a later one overtook: %d", status)
	}
	revoke := func() { c.do(client.Request{Method: http.MethodPut, Path: api.PathRevocations + "/" + admin.ID}, nil) }
	if status := c[0].slowPut(admin, late, revoke); status != http.StatusUnauthorized {
		t.Errorf("one whose author was revoked: %d", status)
	}
	c.expectForbidden(first)
}

func TestACommandThatArrivesLateUndoesNothing(t *testing.T) {
	c := startCluster(t, 1, Config{})
	seen := c.settle().Commands
	late := putForbidden("192.0.2.1\n")
	c.do(putForbidden("192.0.2.2\n"), nil)

	c[0].clocks.woke.Store(int64(clock.Now().Add(time.Hour)))
	if err := c.try(late, nil); codeOf(err) != api.NoQuorum {
		t.Errorf("at a node that has just woken: %v", err)
	}
	late.Header = func(h http.Header) { h.Set(api.HeaderAfter, fmt.Sprint(seen)) }
	if err := c.try(late, nil); codeOf(err) != api.Throttled {
		t.Errorf("from a sender that says what it had seen: %v", err)
	}
	c.expectForbidden("192.0.2.2\n")

	seen = c.settle().Commands
	c.do(late, nil)
	c.expectForbidden("192.0.2.1\n")
}
