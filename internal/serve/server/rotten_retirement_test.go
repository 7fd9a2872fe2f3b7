package server

import (
	"net/http"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
)

func TestAnAgentStaysRetiredThoughDamageTookItsBatchesFromAStrayLog(t *testing.T) {
	own, stray := twoHistories(t)
	for _, name := range []string{"rotten", evidence.Vantage("rotten", "east"), "back"} {
		batch := testBatch(name, 1, 2*time.Minute)
		own.do(post(batch), nil)
		stray.do(post(batch), nil)
	}
	stray.settle()
	for _, name := range []string{"rotten", "back"} {
		stray.do(client.Request{Method: http.MethodDelete, Path: api.PathAgents + "/" + name}, nil)
	}
	own.do(post(testBatch("back", 2, time.Minute)), nil)
	own.settle()
	stray[0].rot("rotten")
	own[0].takeStray(stray[0])
	own.settle()
	var agents []api.Agent
	if own.do(get(api.PathAgents), &agents); len(agents) != 1 || agents[0].Name != "back" {
		t.Errorf("the agents are %+v", agents)
	}
}
