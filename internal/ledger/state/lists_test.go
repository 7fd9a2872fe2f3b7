package state

import (
	"fmt"
	"strings"
	"testing"

	"hopscope/internal/model/api"
)

func TestAListThatWouldNowBeRefusedStillLoadsAndIsPointedOut(t *testing.T) {
	s, text := New(), []byte("198.19/16\n203.0.113.0 255.255.255.128\n")
	s.Apply(NewUpload(1, api.Forbidden, text).Entry(1, 0))
	lists := must(s.Setting(api.Forbidden).Parse())
	if got := fmt.Sprint(lists.Forbidden); !strings.Contains(got, "198.19.0.0/16") || !strings.Contains(got, "203.0.113.0/25") {
		t.Errorf("it forbids %s", got)
	}
	if doubt := Doubt(api.Forbidden, text); len(s.InheritedSettings()) != 1 || !strings.Contains(fmt.Sprint(doubt), `forbidden:1: "198.19/16"`) {
		t.Errorf("%d lists are inherited, with the doubt: %v", len(s.InheritedSettings()), doubt)
	}
	if s.Apply(listCommand(s, "", 2, "198.19.0.0/16\n")); s.InheritedSettings() != nil {
		t.Error("a list that was set again is still doubted")
	}
}
