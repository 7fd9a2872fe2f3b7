package listfile

import (
	"maps"
	"strings"
	"testing"

	"hopscope/internal/model/plan"
)

func TestAPrefixHasAWeightAtEachSiteThatServesIt(t *testing.T) {
	for _, text := range []string{
		"Site,Prefix,Weight\nams,10.1.0.0/24,2\n,10.2.0.0/24,7\nNew York,10.1.0.0/24,3\nams,10.1.0.0/24,2",
		"site_id,site,prefix,weight\n12,ams,10.1.0.0/24,2\n,,10.2.0.0/24,7\n13,New York,10.1.0.0/24,3",
		"prefix,site_id,site_name,weight\n10.1.0.0/24,12,ams,2\n10.2.0.0/24,,,7\n10.1.0.0/24,13,New York,3",
		"\ufeffprefix;traffic;Site name\r\n10.1.0.0/24;2,0;ams\r\n10.1.0.0/24;3;\"New York\"\r\n10.2.0.0/24;7;\r\n",
	} {
		got, err := Targets("f", strings.NewReader(text))
		if err != nil || len(got) != 2 || got[0].Weight != 5 || got[1].Weight != 7 || got[1].Sites != "" ||
			!maps.Equal(maps.Collect(got[0].Sites.All()), map[string]float64{"ams": 2, "New York": 3}) {
			t.Fatalf("%q gives %v, %v", text, got, err)
		}
		if ams, other := plan.ServedBy("ams", got), plan.ServedBy("fra", got); len(ams) != 2 || ams[0].Weight != 2 || len(other) != 1 || other[0] != got[1] {
			t.Errorf("ams serves %v, and another site %v", ams, other)
		}
	}
}

func TestWeightsAtSitesMustAgree(t *testing.T) {
	for rows, want := range map[string]string{
		"ams,10.1.0.0/24,2\nfra,10.1.0.0/24,2\nfra,10.1.0.0/24,3": "f:4: 10.1.0.0/24 has another weight or address on line 3",
		"ams,10.1.0.7/24,2\nfra,10.1.0.8/24,2":                    "f:3: 10.1.0.0/24 has another weight or address on line 2",
		"ams,10.1.0.0/24,2\n,10.1.0.0/24,2":                       "f:3: 10.1.0.0/24 is also on line 2, and only one",
	} {
		text := "site,prefix,weight\n" + rows
		if got := targets(text); !strings.HasPrefix(got, want) {
			t.Errorf("%q gives %s", rows, got)
		}
		if got, err := StoredTargets("f", strings.NewReader(text)); err != nil || len(got) != 1 {
			t.Errorf("stored, %q gives %v, %v", rows, got, err)
		}
	}
}

func TestWhatIsNoSiteIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"prefix,site,weight\n10.1.0.0/24,ams,1\n10.2.0.0/24,#N/A,5":   "f:3: #N/A is a spreadsheet's error",
		"prefix,site,weight\n10.1.0.0/24,\"#N/A\",5":                  "f:2: #N/A is a spreadsheet's error",
		"prefix,weight,site\n10.1.0.0/24,5,\"#REF!\"":                 "f:2: #REF! is a spreadsheet's error",
		"prefix;site;weight\n10.1.0.0/24;Err:502;5":                   "f:2: Err:502 is a spreadsheet's error",
		"prefix,note,weight\n10.1.0.0/24,x,1\n10.2.0.0/24,#NAME?,5":   "f:3: #NAME? is a spreadsheet's error",
		"prefix,weight,site\n10.1.0.0/24,1,500":                       "f:2: 1,500 may be one number",
		"prefix,weight,site\n10.1.0.0/24,0,25":                        "f:2: 0,25 may be one number",
		"prefix,weight,site\n10.1.0.0/24,1,\"500\"\n10.2.0.0/24,9,12": "[",
	} {
		if got := targets(text); !strings.HasPrefix(got, want) {
			t.Errorf("%q gives %q", text, got)
		}
		if got, err := StoredTargets("f", strings.NewReader(text)); err != nil || len(got) != strings.Count(text, "\n") {
			t.Errorf("stored, %q gives %v, %v", text, got, err)
		}
	}
}
