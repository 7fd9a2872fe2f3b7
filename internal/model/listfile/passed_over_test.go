package listfile

import (
	"strings"
	"testing"
)

func TestNoWeightOrLengthIsPassedOver(t *testing.T) {
	for text, want := range map[string]string{
		"prefix,weight\n10.1.0.0/24,5\n10.2.0.0/24,########":      "t:3: ###",
		"prefix;weight;site\n10.1.0.0/24;####;ams":                "t:2: ###",
		"10.1.0.0/24 5\n10.2.0.0/24 ########":                     "t:2: ###",
		"weight,prefix\n########,10.1.0.0/24\n5,10.2.0.0/24":      "t:2: ###",
		"weight prefix\n######## 10.1.0.0/24\n5 10.2.0.0/24":      "t:2: ###",
		"# weight,prefix\n5,10.2.0.0/24\n########,10.1.0.0/24":    "t:3: ###",
		"weight prefix\n### was 10.1.0.0/24\n5 10.2.0.0/24":       "",
		"ip,sz,weight\n10.1.0.1,32,5\n10.2.0.0,24,7":              `t:3: the column "sz"`,
		"ip,sz,weight\n10.1.0.1,,5\n10.2.0.0,24,7":                `t:3: the column "sz"`,
		"ip,bis,weight\n10.1.0.1,10.1.0.1,5\n10.2.0.0,10.2.0.7,7": `t:3: the column "bis"`,
		"ip,rtt,weight\n10.1.0.1,17,5\n10.2.0.0,24,7":             "",
		"########\n10.1.0.0/24 ### core ###\n10.2.0.0/24 5 ###":   "",
	} {
		_, err := Targets("t", strings.NewReader(text))
		if (err == nil) != (want == "") || err != nil && !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q gives %v", text, err)
		}
		if stored, err := StoredTargets("t", strings.NewReader(text)); err != nil || len(stored) == 0 {
			t.Errorf("%q, once stored, gives %v, %v", text, stored, err)
		}
	}
}
