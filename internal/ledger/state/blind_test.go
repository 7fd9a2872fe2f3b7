package state

import (
	"slices"
	"testing"

	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
)

func TestASiteIsBlindWhileNoneOfItsAgentsCanMeasure(t *testing.T) {
	l := &timeline{State: New()}
	say := func(agent string, now float64, impaired evidence.Impairment, from api.Sender) {
		l.seq++
		b := agentBatch("ams", l.seq, 1, at(now))
		b.ID.Agent, b.Impaired = agent, impaired
		l.Apply(batchEntry(b, from, at(now)))
	}
	expect := func(now float64, why string) {
		t.Helper()
		l.solve(now)
		latest := l.Latest()
		want, behind := []api.BlindSite{{Site: "ams", Why: why}}, []string{"ams"}
		if why == "" {
			want, behind = nil, nil
		}
		if got := latest.Answer(at(now)).SitesBehind; !slices.Equal(latest.Blind, want) || !slices.Equal(got, behind) {
			t.Errorf("at %v s, %v are blind and %v behind", now, latest.Blind, got)
		}
	}
	say("a", 1, 0, api.Sender{})
	say("b", 1, evidence.NoIPv4Route, api.Sender{})
	expect(2, "")
	if agents := l.AgentList(); agents[0].Blind != "" || agents[1].Blind != evidence.NoIPv4Route.String() {
		t.Errorf("%+v", agents)
	}
	say("a", 3, evidence.Stalled, api.Sender{})
	say("a", 3, 0, api.Sender{Backlog: true})
	expect(4, (evidence.Stalled | evidence.NoIPv4Route).String())
	say("a", 5, 0, api.Sender{})
	expect(6, "")
	say("b", 70, evidence.NoIPv4Route, api.Sender{})
	expect(71, evidence.NoIPv4Route.String()) // the other agent has fallen silent
}
