package state

import (
	"testing"

	"hopscope/internal/model/api"
)

func TestTheFirstReleasesWeightsKeepTheirDecimalPoints(t *testing.T) {
	s := New()
	s.Settings[api.Targets] = Setting{Name: api.Targets, Packed: packer.EncodeAll([]byte("10.1.0.0/24 1,5\n10.2.0.0/24 1.500"), nil)}
	if lists, err := s.upgrade().Settings[api.Targets].Parse(); err != nil || lists.Targets[0].Weight != 1.5 || lists.Targets[1].Weight != 1.5 {
		t.Errorf("the targets are %+v, %v", lists, err)
	}
}
