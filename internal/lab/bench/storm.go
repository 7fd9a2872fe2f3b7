package bench

import (
	"cmp"
	"fmt"
	"slices"

	"hopscope/internal/lab/desk"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/alert"
)

// A stormWatch keeps what a storm's score needs and a history lacks: the pages, and one answer with its evidence.
type stormWatch struct {
	desk   *desk.Desk
	shownS float64
	shown  []verdict.Verdict
	err    error
}

// watchStorm returns nil if the class is no storm.
func watchStorm(class gen.Class, sc *scenario.Scenario) *stormWatch {
	if !slices.ContainsFunc(gen.Storms, func(c gen.Class) bool { return c.Name == class.Name }) {
		return nil
	}
	return &stormWatch{desk: desk.New(), shownS: sc.Events[0].AtS + score.ShownByS}
}

func (w *stormWatch) hear(a verdict.Answer) {
	if w.err = cmp.Or(w.err, w.desk.Hear(a)); secondOf(a.Watermark) <= w.shownS {
		w.shown = a.Verdicts
	}
}

func (w *stormWatch) score(judge *score.Judge, report *score.Report) (*score.Storm, error) {
	paged := make([]string, len(w.desk.Pages))
	for i, p := range w.desk.Pages {
		if p.Name == alert.Fault {
			paged[i] = p.Subject
		}
	}
	return judge.Storm(report, w.shown, paged), w.err
}

// stormTable gives each class of storm its mean shares. It is empty if none has run.
func stormTable(results []*Result) string {
	rows := [][]any{{"class", "runs", "hurt traffic under a right name", "counted at each fault", "sites shown in 30 s", "prefixes shown in 30 s",
		"mean pages", "most pages", "unrelated fault named", "and paged"}}
	for _, class := range gen.Storms {
		var storms []*score.Storm
		for _, r := range results {
			if r.Class.Name == class.Name && r.Storm != nil {
				storms = append(storms, r.Storm)
			}
		}
		if len(storms) > 0 {
			rows = append(rows, stormRow(class.Name, storms))
		}
	}
	if len(rows) == 1 {
		return ""
	}
	return "\n" + table(rows)
}

func stormRow(class string, storms []*score.Storm) []any {
	var shares [4]float64
	var pages, most, named, paged int
	for _, s := range storms {
		for i, part := range [...]score.Part{s.Traffic, s.Crossings, s.Sites, s.Prefixes} {
			shares[i] += part.Share()
		}
		if pages, most = pages+s.Pages, max(most, s.Pages); s.UnrelatedNamed {
			named++
		}
		if s.UnrelatedPaged {
			paged++
		}
	}
	row, runs := []any{class, len(storms)}, float64(len(storms))
	for _, sum := range shares {
		row = append(row, fmt.Sprintf("%.1f%%", 100*sum/runs))
	}
	return append(row, fmt.Sprintf("%.1f", float64(pages)/runs), most, named, paged)
}
