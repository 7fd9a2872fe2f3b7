package server

import "testing"

func TestTrafficWhoseRepliesMayCrossAFaultIsAtRisk(t *testing.T) {
	m, v := diamond(t), lossy()
	// Site lon crosses the named link the other way. Site fra takes the other branch, but its replies need not.
	m.paths["lon"], m.paths["fra"] = []string{"0.5 12.1 2.0 5"}, []string{"0.3 13.1 3.0 6"}
	m.expect(ofTraffic(map[string]string{"prefix=10.0.5.0/24": "at_risk", "site=lon": "at_risk", "site=fra": "at_risk", "prefix=10.0.1.0/24": "faulty"}), v)
	if m.view(v).Reach(&v).Whole {
		t.Error("the list is whole without them")
	}
}
