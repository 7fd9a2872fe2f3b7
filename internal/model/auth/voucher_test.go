package auth

import (
	"bytes"
	"strings"
	"testing"
)

func TestOnlyATrustedNodeOfTheClusterVouches(t *testing.T) {
	secret, stranger := must(Parse(bytes.Repeat([]byte{1}, 32))), must(Parse(bytes.Repeat([]byte{2}, 32)))
	node, stolen := must(secret.Issue(Node, "a")), must(secret.Issue(Node, "b"))
	guardOf := func(c *Credential) *Guard { return must(NewGuard(c, func(id string) bool { return id == stolen.ID })) }
	sound, other := must(guardOf(node).Vouch("ams-1")), must(guardOf(node).Vouch("fra-1"))
	for voucher, want := range map[string]string{
		sound:                                  "ams-1",
		must(guardOf(secret).Vouch("ams-1")):   "ams-1",
		must(guardOf(stolen).Vouch("ams-1")):   "",
		must(guardOf(stranger).Vouch("ams-1")): "",
		other[:strings.LastIndexByte(other, '.')] + sound[strings.LastIndexByte(sound, '.'):]: "",
		"hs3...": "", "hs3.a.b.c": "", "": "",
	} {
		var got string
		if err := guardOf(must(secret.Issue(Node, "c"))).CheckVoucher(voucher, &got); got != want || (err == nil) != (want != "") {
			t.Errorf("%.20s gives %q: %v", voucher, got, err)
		}
	}
}
