package gen

import (
	"fmt"
	"strconv"
	"strings"
)

// TwoProviders returns, as YAML, the routers, links and sites of a network whose three sites prefer provider a, and can reach every target by b too:
//
//	s0..s2 - a - w0..w1 - out - d0..d3
//	       \ b - b2 ----/
//
// Each link and site also gets the given fields, with its number in place of #.
func TwoProviders(linkFields, siteFields string) string {
	numbered := func(fields string, i int) string {
		return "- {" + strings.ReplaceAll(strings.TrimSuffix(fields, ", "), "#", strconv.Itoa(i)) + "}\n"
	}
	text := "routers:\n"
	for asn, ids := range []string{"s0 s1 s2", "a w0 w1", "b b2", "out d0 d1 d2 d3"} {
		for id := range strings.FieldsSeq(ids) {
			text += fmt.Sprintf("- {id: %s, asn: %d, transit: %v}\n", id, 64500+asn, asn > 0)
		}
	}
	text += "links:\n"
	for i, id := range strings.Fields("s0-a s0-b s1-a s1-b s2-a s2-b a-w0 a-w1 w0-out w1-out b-b2 b2-out out-d0 out-d1 out-d2 out-d3") {
		a, b, _ := strings.Cut(id, "-")
		text += numbered(fmt.Sprintf("id: %s, a: %s, b: %s, a_addr: 100.64.#.0, b_addr: 100.64.#.1, cost_ab: %d, cost_ba: %[4]d, ", id, a, b, 1+strings.Count(id, "b2"))+linkFields, i)
	}
	text += "sites:\n"
	for i := range 3 {
		text += numbered("id: s#, router: s#, gateway: 198.18.#.254, agents: [198.18.#.1], "+siteFields, i)
	}
	return text
}
