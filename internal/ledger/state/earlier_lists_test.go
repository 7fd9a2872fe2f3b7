package state

import (
	"fmt"
	"testing"

	"hopscope/internal/model/api"
)

// earlierHistory has the last release set a list for each letter. The digits that follow are today's commands.
func earlierHistory(lists string) *State {
	s := New()
	for _, c := range lists {
		if c < 'a' {
			s.forbid(Command{}, Ticket(c), byte(c))
			continue
		}
		entry := NewUpload(uint64(c), api.Forbidden, fmt.Append(nil, "192.0.2.", c)).Entry(Ticket(c), 0)
		entry[0] = version3 - 1
		s.Apply(entry)
	}
	return s
}

func TestListsOfAnEarlierReleaseAreJudgedByDescent(t *testing.T) {
	const many = "abcdefghijklmnopqrst"
	for _, c := range []struct {
		own, stray  string
		holds, told bool
	}{
		{"a", "ab", true, false},
		{"a", "abc1", true, false},
		{many, many + "u", true, false},
		{"a", "ab0123456789ABCDEFGHIJ", true, false},
		{"ab", "a", false, false},
		{"ab1", "a", false, false},
		{"ab", "ac", false, true},
		{"ab", "a1", false, true},
		{"a1", "ab", false, true},
		{"ab", "cbd", false, true},
		{"a", many, false, true},
	} {
		command, objection := earlierHistory(c.own).StrayList(earlierHistory(c.stray), api.Forbidden)
		if (command != nil) != c.holds || (objection != nil) != c.told {
			t.Errorf("%+v: %+v, %v", c, command, objection)
		}
	}
}
