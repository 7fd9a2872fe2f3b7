package server

import (
	"net/http"
	"testing"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

func TestALinkAcrossAnExchangeShowsItsFaultFromEitherSide(t *testing.T) {
	m, v := diamond(t), lossy()
	// Two routers peer across an exchange, at 100.10 and 100.77, and have a link of their own, 30.0/31.
	aliases := "100.64.21.1 100.64.100.10 100.64.30.0\n100.64.22.1 100.64.100.77 100.64.30.1\n"
	m.do(client.Request{Method: http.MethodPut, Path: api.PathSettings + string(api.Aliases), Body: []byte(aliases)}, nil)
	m.paths["lon"], m.paths["fra"] = []string{"0.5 22.1 100.10 5"}, []string{"0.3 21.1 100.77 6", "0.3 21.1 30.1 4"}
	v.Links = []verdict.Link{{Near: hopAt("22.1"), Far: hopAt("100.10")}}
	m.expect(ofLinks(map[string]string{"near=100.64.21.1&far=100.64.100.77": "faulty", "far=100.64.100.77": "at_risk", "near=100.64.21.1&far=100.64.30.1": "at_risk"}), v)
}

func TestALinkIsFoundByItsOwnTwoAddresses(t *testing.T) {
	m := diamond(t)
	m.expect(ofLinks(map[string]string{"near=100.64.3.0&far=100.64.3.1": "healthy"}))
	paths, err := m.view(lossy()).Paths(t.Context(), api.Query{Near: hopAt("2.0"), Far: hopAt("2.1"), Limit: 1})
	if err != nil || paths.Health != api.Faulty || paths.Sent == 0 || paths.Untraced != nil {
		t.Errorf("got %+v, %v", paths.Standing, err)
	}
}
