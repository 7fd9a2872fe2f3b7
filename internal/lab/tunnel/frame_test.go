package tunnel

import (
	"reflect"
	"slices"
	"testing"

	"hopscope/internal/lab/emu"
)

func TestFramesKeepTheirWayOut(t *testing.T) {
	want := []frame{
		{agent: 2999, egress: 8, packet: []byte{1}},
		{agent: between, Flight: emu.Flight{Arc: 1_999_999, Borrowed: true}, packet: []byte{2}},
		{agent: between, Flight: emu.Flight{Arc: 0}, packet: []byte{3}},
	}
	var body []byte
	for i := range want {
		body = appendFrame(body, &want[i])
	}
	if got := slices.Collect(frames(body)); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}
