package state

import (
	"fmt"
	"strings"
	"testing"

	"hopscope/internal/model/api"
)

func TestAListThatWouldNowBeRefusedStillLoadsAndIsPointedOut(t *testing.T) {
	s, text := New(), []byte("198.19/16\n203.0.113.0 255.255.255.128\n")
	setUnder(version4, s, api.Forbidden, text)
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

func TestASoundListThatChangedItsMeaningIsTold(t *testing.T) {
	for _, c := range []struct {
		name api.Setting
		text string
		told bool
	}{
		{api.Targets, "prefix,customer,weight\n10.0.0.0/24,District #12,5", true},
		{api.Targets, "prefix,end,weight\n10.0.0.0,10.0.0.255,5", true},
		{api.Targets, "# prefix probe weight\n10.0.0.0/24 10.0.0.9 5", true},
		{api.Targets, "prefix,weight\n10.0.0.0/24,5 # busy", false},
		{api.Networks, "10.0.0.0 24 NA\n10.1.0.0/16 174", true},
		{api.Networks, "10.0.0.9 174 NA\n10.1.0.0/16 174 # a note", false},
	} {
		if err := InheritedDoubt(c.name, []byte(c.text)); (err != nil) != c.told || Doubt(c.name, []byte(c.text)) != nil {
			t.Errorf("%q: %v", c.text, err)
		}
	}
}

// setUnder sets a list by a command in a log of the given version.
func setUnder(version byte, s *State, name api.Setting, text []byte) {
	entry := Command{Subject: ListSubject(name), After: s.Commands}.Entry(NewUpload(uint64(version), name, text).Entry(Ticket(version), 0))
	entry[0] = version
	s.Apply(entry)
}

func TestASiteColumnThatAnEarlierReleaseIgnoredCountsOnlyOnceTheListIsSetAgain(t *testing.T) {
	s := New()
	for _, version := range []byte{version3, version4, entryVersion} {
		setUnder(version, s, api.Targets, []byte("prefix,Site Name,weight\n10.1.0.0/24,ams,7\n"))
		if got := must(s.Settings[api.Targets].Parse()).Targets[0]; got.Weight != 7 || (got.Sites != "") != (version == entryVersion) {
			t.Errorf("under version %d the target is %+v", version, got)
		}
		salvager := New()
		salvager.Apply(s.UploadOf(1, api.Targets, must(s.Setting(api.Targets).Text())).Entry(1, 0))
		if !salvager.Settings[api.Targets].Equal(s.Settings[api.Targets]) {
			t.Errorf("a salvage changes the meaning of a list of version %d", version)
		}
	}
}
