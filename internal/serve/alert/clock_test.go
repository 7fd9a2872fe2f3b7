package alert

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"hopscope/internal/model/api"
)

func TestAWrongClockNeitherHidesNorProlongsAPageForNoQuorum(t *testing.T) {
	for _, wrong := range []time.Duration{-time.Hour, 8 * time.Hour} {
		s := newStory(t)
		s.Guessed = true
		s.wait(wrong).refuse(api.NoQuorum).expect("")
		firing := s.wait(patience).expect("NoQuorum/a:1 firing")
		body, err := json.Marshal(new(Config).forAlertmanager(firing, s.Now))
		if err != nil || strings.Contains(string(body), "sAt") {
			t.Errorf("a clock that is off by %v dates the page: %s, %v", wrong, body, err)
		}
		s.Guessed = false
		if ended := s.wait(-wrong).refuse("").expect("NoQuorum/a:1 ended cleared")[0]; ended.Ends != s.Now || ended.Starts > s.Now {
			t.Errorf("with a clock that is off by %v it runs from %v to %v from now", wrong, ended.Starts.Sub(s.Now), ended.Ends.Sub(s.Now))
		}
	}
}

func TestAGuessThatFallsPutsOffNoPage(t *testing.T) {
	s := newStory(t).refuse(api.NoQuorum)
	s.wait(time.Hour).expect("")
	s.wait(-time.Hour).expect("")
	s.wait(patience).expect("NoQuorum/a:1 firing")
}
