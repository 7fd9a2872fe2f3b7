package web

import (
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"hopscope/internal/model/auth"
)

// submit sends the maintenance form, and follows its redirect. A node that a slow machine has held up refuses a command, so it tries again.
func (s *site) submit(as *auth.Credential, form string) (status int, body string) {
	browser := http.Client{Transport: &http.Transport{TLSClientConfig: s.reader.ClientTLS(), DisableKeepAlives: true}}
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		request := must(http.NewRequest(http.MethodPost, "https://"+s.addr+"/maintenance", strings.NewReader(form)))
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		request.SetBasicAuth("anyone", as.Token())
		response, err := browser.Do(request)
		if err != nil {
			s.Fatal(err)
		}
		status, body = response.StatusCode, string(must(io.ReadAll(response.Body)))
		_ = response.Body.Close()
		if status != http.StatusTooManyRequests && status != http.StatusServiceUnavailable || time.Now().After(deadline) {
			return status, body
		}
	}
}

func TestAnAdminAddsAndRemovesAWindowOnThePage(t *testing.T) {
	s := startSite(t)
	admin := must(s.secret.Issue(auth.Admin, "ops"))
	s.expect("/maintenance", http.StatusOK, "No work is planned")
	work := "asn=AS64500&site=ams&from=2100-01-09T02:00&for=4h&note=" + url.QueryEscape(hostile)
	if status, body := s.submit(s.reader, work); status != http.StatusForbidden || !strings.Contains(body, `value="AS64500"`) {
		t.Errorf("a reader gets %d, or loses what was typed:\n%s", status, body)
	}
	for form, want := range map[string]string{
		"for=4h":                                "a window is for one AS",
		"asn=x&for=4h":                          "an AS number",
		"asn=0&site=ams&for=4h":                 "an AS number",
		"asn=1&for=4":                           "how long",
		"asn=1&for=-4h":                         "an end after it",
		"asn=1&for=4h&from=soon":                "is not a time",
		"link=192.0.2.0,x&for=4h":               "two ends",
		"asn=1&link=192.0.2.0+192.0.2.1&for=4h": "a window is for one AS",
	} {
		if status, body := s.submit(admin, form); status != http.StatusBadRequest || !strings.Contains(body, want) {
			t.Errorf("%s gets %d, or not %q", form, status, want)
		}
	}
	s.expect("/maintenance", http.StatusOK, "No work is planned")

	_, body := s.submit(admin, work)
	if !strings.Contains(body, "AS64500 at site &#34;ams&#34;") || strings.Contains(body, hostile) {
		t.Fatalf("the page lacks the window, or does not escape its note:\n%s", body)
	}
	s.expect("/v1/maintenance", http.StatusOK, `"from":"2100-01-09T02:00:00Z","until":"2100-01-09T06:00:00Z","asn":64500,"site":"ams"`, `"by":"ops"`)
	remove := "remove=" + regexp.MustCompile(`name="remove" value="(.*?)"`).FindStringSubmatch(body)[1]
	if status, _ := s.submit(s.reader, remove); status != http.StatusForbidden {
		t.Errorf("a reader's removal gets %d", status)
	}
	if _, body = s.submit(admin, remove); strings.Contains(body, remove[len("remove="):]+"<td>") {
		t.Errorf("the window stays:\n%s", body)
	}

	s.submit(admin, "link=192.0.2.0,+192.0.2.1&for=1h")
	s.expect("/v1/maintenance", http.StatusOK, `"link":["192.0.2.0","192.0.2.1"],"segments":true`)
}
