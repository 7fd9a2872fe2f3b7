package server

import (
	"testing"
	"time"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
)

func TestASiteWithRefusedFlowsIsNeverHealthy(t *testing.T) {
	now := clock.Time(0).Add(time.Hour)
	v := &View{Now: now}
	v.Cut = state.Cut{Time: now, Sites: 2, FreshUntil: now.Add(state.StaleAfter)}
	healthOf := func(site string) api.Health {
		s := subjectOf(api.Query{Site: site})
		x := unexposed(s, nil)
		x.Sites, x.Heard, x.Through = []string{site}, now, now
		return v.judge(s, x).Health
	}
	if network, ams := v.Network().Health, healthOf("ams"); network != api.Healthy || ams != api.Healthy {
		t.Errorf("with room, the network is %v and the site %v", network, ams)
	}
	v.Crowded = []string{"ams"}
	if network, ams, fra := v.Network().Health, healthOf("ams"), healthOf("fra"); network != api.Partial || ams != api.Partial || fra != api.Healthy {
		t.Errorf("the network is %v, the crowded site %v, and the other %v", network, ams, fra)
	}
}
