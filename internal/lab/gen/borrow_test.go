package gen

import (
	"reflect"
	"testing"
)

func TestBorrowingChangesNeitherNetworkNorEvents(t *testing.T) {
	var nets [2]*Network
	for i := range nets {
		q := Realistic
		q.Borrow, q.NAT = float64(i), 0.3
		nets[i], _ = q.New("internet", "small", 3)
		if err := (Schedule{Faults: 2, GapS: 1, HoldS: 10}).Stage(nets[i], Options{WarmS: 10, Decoys: 2}); err != nil {
			t.Fatal(err)
		}
	}
	checks := 0
	for i := range nets[1].Links {
		if l := &nets[1].Links[i]; l.ChecksSource {
			l.ChecksSource, checks = false, checks+1
		}
	}
	for i := range nets[1].Sites {
		s := &nets[1].Sites[i]
		if s.BorrowSources == s.NAT.IsValid() {
			t.Errorf("%s: borrows is %v, with NAT %v", s.ID, s.BorrowSources, s.NAT)
		}
		s.BorrowSources = false
	}
	if checks == 0 || !reflect.DeepEqual(nets[0], nets[1]) {
		t.Errorf("%d links check sources; all else should be equal", checks)
	}
}
