package report

import (
	"encoding/csv"
	"strings"
	"testing"

	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

func TestNoNameInAProvidersCSVIsAFormula(t *testing.T) {
	for _, name := range []string{"=1+1", " @SUM(A1)", "\t-2", `+cmd|"/c x",!A0`} {
		v := verdict.Verdict{ASNs: []uint32{1, 2}, Owners: []verdict.Owner{{ASN: 1, Name: name}, {ASN: 2, Name: name}}, Maintenance: name}
		var out strings.Builder
		if err := ProviderCSV(&out, &api.Report{ASN: 1, Network: name, Incidents: []api.Incident{{Verdict: v}}}); err != nil {
			t.Fatal(err)
		}
		rows, err := csv.NewReader(strings.NewReader(out.String())).ReadAll()
		if err != nil || strings.Count("\n"+strings.Join(rows[1], "\n"), "\n'"+name) != 3 {
			t.Errorf("%q, %v", rows, err)
		}
	}
}

func TestAReportMarksAStartThatIsUnknown(t *testing.T) {
	for _, unknown := range []bool{false, true} {
		r := &api.Report{Incidents: []api.Incident{{Verdict: verdict.Verdict{ID: "v-1", State: verdict.Named, SinceUnknown: unknown}}}}
		table, _, _ := strings.Cut(Provider(r, ForProvider), "====")
		var csv strings.Builder
		if err := ProviderCSV(&csv, r); err != nil || strings.Contains(table, "or earlier") != unknown || strings.HasSuffix(csv.String(), ",true\n") != unknown {
			t.Errorf("unknown is %v: %v\n%s%s", unknown, err, table, &csv)
		}
	}
}
