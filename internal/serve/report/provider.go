package report

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strings"

	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

// Watched says how much of a report's period it can speak for.
func Watched(r *api.Report) string {
	return fmt.Sprintf("%.2f minutes, or %.2f%% of the period", r.WatchedMinutes, min(100*r.WatchedMinutes/r.To.Sub(r.From).Minutes(), 100))
}

// Sharers lists the other networks at an incident's border.
func Sharers(in api.Incident, asn uint32) string {
	var names []string
	for _, o := range Owners(&in.Verdict) {
		if o.ASN != asn {
			names = append(names, Network(o.ASN, o.Name))
		}
	}
	return strings.Join(names, ", ")
}

// Provider sets out a network's incidents, and then the evidence for each.
func Provider(r *api.Report, to Audience) string {
	var head, table sheet
	head.line("Harm placed in %s\n", Network(r.ASN, r.Network))
	head.line("Period:\t%s to %s", Time(r.From), Time(r.To))
	head.line("Watched:\t%s. Nothing is known of any other time.", Watched(r))
	head.line("Harm:\t%.2f minutes, in %s. Those that overlap count once.", r.Minutes, Plural(len(r.Incidents), "incident", "incidents"))
	if len(r.Incidents) == 0 {
		return head.aligned()
	}
	head.line("Of that:\t%.2f minutes wholly inside the network, and not at a border", r.InsideMinutes)
	head.line("\t%.2f minutes outside maintenance windows", r.UnplannedMinutes)
	traffic := func(cell string) string {
		if to == ForProvider {
			return ""
		}
		return cell + "\t"
	}
	table.line("\nINCIDENT\tFROM\tMINUTES\tEND\tHARM\t%sAT THE BORDER WITH", traffic("TRAFFIC"))
	var evidence strings.Builder
	for i, in := range r.Incidents {
		v := &in.Verdict
		table.line("%s\t%s\t%.2f\t%s\t%s\t%s%s", v.ID, Stamp(in.From)+orEarlier(v), in.Minutes, in.End, Symptom(v), traffic(Hurt(cmp.Or(v.Impact, new(verdict.Impact)))), Sharers(in, r.ASN))
		if !slices.ContainsFunc(r.Incidents[i+1:], func(later api.Incident) bool { return later.Verdict.ID == v.ID }) {
			fmt.Fprintf(&evidence, "\n==== The evidence for %s ====\n\n%s", v.ID, Ticket(&api.Found{Verdict: *v, Names: r.Names}, to))
		}
	}
	return head.aligned() + table.aligned() + evidence.String()
}

// orEarlier marks a start that is not known. The minutes then count only from when the fault had surely begun.
func orEarlier(v *verdict.Verdict) string {
	if v.SinceUnknown {
		return " or earlier"
	}
	return ""
}

// ProviderCSV writes a line for each incident.
func ProviderCSV(out io.Writer, r *api.Report) error {
	lines := [][]string{{
		"id", "asn", "network", "from", "to", "minutes", "end", "symptom", "loss", "added_delay_ms", "traffic_share", "sites", "prefixes",
		"place", "border_with", "maintenance", "probes_crossing", "probes_hurt", "from_unknown",
	}}
	for _, in := range r.Incidents {
		v := &in.Verdict
		hurt, probes := cmp.Or(v.Impact, new(verdict.Impact)), cmp.Or(v.Evidence, new(verdict.Evidence)).Crossing
		lines = append(lines, []string{
			v.ID, fmt.Sprint(r.ASN), inert(r.Network), Stamp(in.From), Stamp(in.To), fmt.Sprintf("%.2f", in.Minutes), in.End, string(v.Symptom),
			fmt.Sprintf("%.4f", v.Loss), fmt.Sprintf("%.1f", v.AddedDelayMs), fmt.Sprintf("%.6f", hurt.TrafficShare), fmt.Sprint(hurt.Sites), fmt.Sprint(hurt.Prefixes),
			r.Names.Annotate(Where(v)), inert(Sharers(in, r.ASN)), inert(v.Maintenance), fmt.Sprint(probes.Sent), fmt.Sprint(probes.Bad), fmt.Sprint(v.SinceUnknown),
		})
	}
	return csv.NewWriter(out).WriteAll(lines)
}

// inert keeps a spreadsheet from taking a name for a formula.
func inert(cell string) string {
	if strings.IndexAny(strings.TrimSpace(cell), "=+-@") == 0 {
		return "'" + cell
	}
	return cell
}
