package clock

import "testing"

func TestDistantYearsKeepTheirOrder(t *testing.T) {
	var last Time
	for i, year := range []string{"1600", "1970", "2027", "9999"} {
		var at Time
		if err := at.UnmarshalText([]byte(year + "-01-01T00:00:00Z")); err != nil || i > 0 && at <= last {
			t.Errorf("%s is %v, %v", year, at.Std(), err)
		}
		last = at
	}
}
