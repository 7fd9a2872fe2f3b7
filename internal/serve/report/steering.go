package report

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"strconv"
	"strings"

	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
)

// AffectedCSV writes a line for each alternative of each row, and one for a row that has none.
func AffectedCSV(out io.Writer, rows []affected.Advice, header bool) error {
	var lines [][]string
	if header {
		lines = append(lines, []string{"site", "prefix", "egress", "measured", "alternative", "loss", "rtt_ms", "crosses_fault", "basis", "in_use"})
	}
	number := func(x *float64, places int) string {
		if x == nil {
			return ""
		}
		return strconv.FormatFloat(*x, 'f', places, 64)
	}
	for _, r := range rows {
		row := []string{r.Site, string(r.Prefix.AppendTo(nil)), r.Egress, strconv.FormatBool(r.Measured)}
		if len(r.Alternatives) == 0 {
			lines = append(lines, append(row, "", "", "", "", "", ""))
		}
		for _, a := range r.Alternatives {
			crosses := ""
			if a.CrossesFault != nil {
				crosses = strconv.FormatBool(*a.CrossesFault)
			}
			lines = append(lines, append(row, a.Egress, number(a.Loss, 4), number(a.RTTMs, 1), crosses, string(a.Basis), strconv.FormatBool(a.InUse)))
		}
	}
	return csv.NewWriter(out).WriteAll(lines)
}

// Affected gives a table of rows, with the best way to move each.
func Affected(page *api.AffectedPage) string {
	var w sheet
	w.line("In all: %s.\n", Reach(&page.Reach))
	w.line("PREFIX\tSITE\tEGRESS\tKNOWN BY\tMOVE TO\tOTHER WAYS OUT")
	for i := range page.Rows {
		r := &page.Rows[i]
		prefix, known, to := "other sites", "the map", "-"
		if r.Prefix.IsValid() {
			prefix = r.Prefix.String()
		}
		if r.Measured {
			known = "probes"
		}
		if best := r.Best(); best != nil {
			to = best.Egress
		}
		var ways []string
		for _, a := range r.Alternatives {
			ways = append(ways, a.Egress+" "+Alternative(a))
		}
		w.line("%s\t%s\t%s\t%s\t%s\t%s", prefix, r.Site, cmp.Or(r.Egress, "-"), known, to, cmp.Or(strings.Join(ways, "; "), "-"))
	}
	return w.String()
}

// Alternative says how another way out is, in words that follow its name.
func Alternative(a affected.Alternative) string {
	text := "goes round the fault"
	switch {
	case a.Basis == affected.Astray:
		return "is not believed, since its probes share another's way"
	case a.Loss == nil:
		text = "is not traced to there"
	case a.CrossesFault == nil:
		text = "may cross the fault"
	case *a.CrossesFault:
		text = "crosses the fault"
	}
	if a.Loss != nil {
		text += fmt.Sprintf(", %.1f%% loss", 100**a.Loss)
	}
	if a.RTTMs != nil {
		text += fmt.Sprintf(", %.1f ms", *a.RTTMs)
	}
	if a.InUse {
		text += ", in use"
	}
	return text
}

// StrayEgress says why an egress is not believed.
func StrayEgress(e api.StrayEgress) string {
	return fmt.Sprintf("%s at %s takes the same way out as %s; check its policy routing", e.Egress, e.Site, List(e.LeavesBy))
}
