package server

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
)

func TestAListThatLooksLikeAMistakeChangesNothing(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.do(post(testBatch("ams", 1, 0)), nil)
	put := func(path, text string) (saved api.Saved, err error) {
		err = c.try(client.Request{Method: http.MethodPut, Path: api.PathSettings + path, Body: []byte(text)}, &saved)
		return saved, err
	}
	for name, format := range map[string]string{"targets": "10.0.%d.0/24\n", "forbidden": "10.1.%d.0/24\n", "networks": "10.0.%d.0/24 7\n", "names": "10.0.%d.1 r1\n"} {
		for _, step := range []struct {
			query          string
			lines, inForce int
		}{{"", 100, 100}, {"", 60, 100}, {"?allow-empty", 2, 100}, {"", 80, 80}, {"?allow-shrink", 11, 11}, {"", 1, 1}} {
			var text string
			for i := range step.lines {
				text += fmt.Sprintf(format, i)
			}
			_, err := put(name+step.query, text)
			var held []byte
			c.do(client.Request{Method: http.MethodGet, Path: api.PathSettings + name}, &held)
			if strings.Count(string(held), "\n") != step.inForce || (err == nil) != (step.lines == step.inForce) {
				t.Errorf("%s, %+v: %d bytes are in force: %v", name, step, len(held), err)
			}
		}
	}
	if _, err := put("targets", "prefix,site,weight\n10.0.0.0/24,AMS,5"); err == nil || !strings.Contains(err.Error(), `call "ams"`) {
		t.Error("a site in other letter case:", err)
	}
	saved, err := put("targets", "prefix,site,weight\n10.0.0.0/24,ams,5\n10.0.0.0/24,fra,5")
	if err != nil || !slices.Equal(saved.UnknownSites, []string{"fra"}) {
		t.Error("a site that has yet to start:", saved, err)
	}
}
